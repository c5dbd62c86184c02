"""Bad requests get a named error and change nothing (P13), on a real cluster."""

import contextlib
import gzip
import json
import math
import select

import pytest
import safetensors.torch
import torch

from cutlayer import InvalidBatchError
from cutlayer.protocol.task import load_task
from cutlayer.protocol.tensors import encode_batch, get_max_body_size
from cutlayer.server.worker.http.flow_control import MAX_BATCHES_PER_CLIENT
from tests.server.raw_http import open_connection, read_reply, send_request, start_upload

ACTIVATIONS = torch.rand(2, 64, 16, 16, generator=torch.Generator().manual_seed(0))
LABELS = torch.tensor([0, 9])
BODY = encode_batch(ACTIVATIONS, LABELS, "float32")
MAX_BODY_SIZE = get_max_body_size(load_task().task)


def replace_last_value(value):
    activations = ACTIVATIONS.clone()
    activations[-1, -1, -1, -1] = value
    return activations


INVALID_BATCHES = [
    (ACTIVATIONS[:, :, :8].contiguous(), LABELS, "shape"),
    (ACTIVATIONS[0], LABELS, "shape"),
    (ACTIVATIONS[:0], LABELS[:0], "at least one row"),
    (ACTIVATIONS.double(), LABELS, "dtype"),
    (ACTIVATIONS.half(), LABELS, "dtype"),
    (replace_last_value(math.nan), LABELS, "NaN"),
    (replace_last_value(-math.inf), LABELS, "infinity"),
    (replace_last_value(3e38), LABELS, "max_activation"),
    (ACTIVATIONS, torch.tensor([0, 10]), "labels contains 10"),
    (ACTIVATIONS, torch.tensor([0, -100]), "labels contains -100"),
    (ACTIVATIONS, LABELS[:1], "labels has shape"),
    (ACTIVATIONS, LABELS.float(), "labels has dtype"),
]


@pytest.fixture(autouse=True)
def check_nothing_changed(cluster, client):
    weights = safetensors.torch.load(cluster.admin.export())
    yield
    torch.testing.assert_close(
        safetensors.torch.load(cluster.admin.export()), weights, rtol=0, atol=0
    )
    result = client.train_step(ACTIVATIONS, LABELS, step_id=1, timeout=60)
    assert not result.duplicate


def test_invalid_batches_through_the_library(client):
    for activations, labels, expected_message in INVALID_BATCHES:
        with pytest.raises(InvalidBatchError, match=expected_message):
            client.train_step(activations, labels)
        if labels is LABELS:
            with pytest.raises(InvalidBatchError, match=expected_message):
                client.predict(activations)


def test_invalid_bodies_over_http(cluster, state_directory):
    cases = [
        (safetensors.torch.save({"activations": activations, "labels": labels}), message)
        for activations, labels, message in INVALID_BATCHES
    ]
    cases += [
        (b"", "safetensors"),
        (BODY[:-1], "safetensors"),
        (BODY + b"\0", "safetensors"),
        (b"\xff" * 64, "header"),
        (encode_batch(ACTIVATIONS, None, "float32"), "labels"),
    ]
    with open_connection(cluster, state_directory) as connection:
        for body, expected_message in cases:
            connection.request("POST", "/v1/steps/1", body)
            status, error = read_reply(connection)
            assert (status, error["code"]) == (400, "invalid_batch")
            assert expected_message in error["message"]


def test_invalid_step_ids(cluster, client, state_directory):
    for step_id in ("0", "-1", "1.0", "x", "", "9" * 5000):
        status, error = send_request(cluster, state_directory, "POST", f"/v1/steps/{step_id}", BODY)
        assert (status, "step_id" in error["message"]) == (400, True)
    status, error = send_request(cluster, state_directory, "POST", "/v1/steps/2", BODY)
    assert (status, error["code"]) == (409, "step_gap")
    with pytest.raises(InvalidBatchError):
        client.train_step(ACTIVATIONS, LABELS, step_id=10**17)


@pytest.mark.parametrize(
    ("path", "content_length", "expected_status"),
    [
        ("/v1/steps/1", MAX_BODY_SIZE + 1, 413),
        ("/v1/steps/1", 2**50, 413),
        ("/v1/join", 2**20, 400),
    ],
)
def test_oversized_body_is_refused_before_it_is_sent(
    cluster, state_directory, path, content_length, expected_status
):
    with open_connection(cluster, state_directory) as connection:
        start_upload(connection, path, content_length)
        status, error = read_reply(connection)
    assert (status, "at most" in error["message"]) == (expected_status, True)


def test_caller_that_expects_100_continue_gets_both_replies(cluster, state_directory):
    with open_connection(cluster, state_directory) as connection:
        headers = {"Expect": "100-continue", "Content-Length": "1"}
        connection.request("POST", "/v1/steps/1", headers=headers)
        assert connection.sock.recv(1024) == b"HTTP/1.1 100 Continue\r\n\r\n"
        connection.send(b"x")
        assert read_reply(connection)[0] == 400


def test_body_of_unknown_length_is_refused(cluster, state_directory):
    status, error = send_request(cluster, state_directory, "POST", "/v1/steps/1", iter([b"x"]))
    assert (status, "Content-Length" in error["message"]) == (400, True)


def test_compressed_body_is_not_expanded(cluster, state_directory):
    headers = {"Content-Encoding": "gzip"}
    body = gzip.compress(BODY)
    assert send_request(cluster, state_directory, "POST", "/v1/steps/1", body, headers)[0] == 400


def test_interrupted_uploads_release_their_reservations(cluster, state_directory):
    for _ in range(MAX_BATCHES_PER_CLIENT + 1):
        with open_connection(cluster, state_directory) as connection:
            start_upload(connection, "/v1/steps/1", len(BODY), BODY[:-1])


def test_invalid_control_requests(cluster):
    admin = cluster.admin_directory
    invite = '{"secret_digests": {"%s": "00"}, "lifetime_seconds": %s}'
    for directory, method, path, body in [
        (None, "POST", "/v1/join", "{"),
        (None, "POST", "/v1/join", b'{"secret": "\xff", "certificate_request": ""}'),
        (None, "POST", "/v1/join", '{"secret": "", "certificate_request": "x"}'),
        (None, "GET", "/v1/missing", None),
        (None, "GET", "/v2/health", None),
        (None, "GET", "/v1/steps/1", None),
        (admin, "POST", "/v1/admin/invite", invite % ("a" * 65, 60)),
        (admin, "POST", "/v1/admin/invite", invite % ("a\\n", 60)),
        (admin, "POST", "/v1/admin/invite", invite % ("a", 1e300)),
    ]:
        assert send_request(cluster, directory, method, path, body)[0] == 400, (path, body)


@pytest.mark.parametrize(
    ("address", "seen_version", "expected_message"),
    [
        ({"host": "127.0.0..1", "port": 7000}, 0, "invalid host"),
        ({"host": "127.0.0.1", "port": 65535}, 0, "has port 65535"),
        ({"host": "127.0.0.1", "port": 7000}, 2**70, "seen_version"),
    ],
)
def test_values_that_nodes_cannot_use_are_not_committed(
    cluster, address, seen_version, expected_message
):
    body = json.dumps({"index": 0, "address": address, "seen_version": seen_version})
    path = "/v1/admin/server-address"
    status, error = send_request(cluster, cluster.admin_directory, "POST", path, body)
    assert (status, expected_message in error["message"]) == (400, True)


def read_first_refusal(connections):
    readable, _, _ = select.select([connection.sock for connection in connections], [], [], 15)
    return read_reply(next(each for each in connections if each.sock is readable[0]))


def test_one_client_cannot_hold_unlimited_uploads(cluster, client_name):
    (directory,) = cluster.join_clients([f"{client_name} stalled"])
    with contextlib.ExitStack() as stack:
        connections = [
            stack.enter_context(open_connection(cluster, directory))
            for _ in range(MAX_BATCHES_PER_CLIENT + 1)
        ]
        for connection in connections:
            start_upload(connection, "/v1/steps/1", len(BODY), BODY[:100])
        status, error = read_first_refusal(connections)
    assert (status, "in progress" in error["message"]) == (503, True)
