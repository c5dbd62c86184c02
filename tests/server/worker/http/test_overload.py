"""Running servers with more batches than they can hold (P12, P14)."""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch

from cutlayer import Client
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.bench.cluster.processes import has_exited
from cutlayer.protocol import api
from cutlayer.protocol.tensors import encode_batch
from cutlayer.server.worker.http.flow_control import POOL_BYTES
from tests.import_path import create_import_prefix
from tests.server.process_roles import list_processes
from tests.server.raw_http import open_connection, read_reply, start_upload
from tests.server.worker.http.test_step_stream import RawStream

ROW_SIZE = 200_000
TASK_SOURCE = f"""
task = {{tail = "delayed_tail:Tail", activation_shape = [{ROW_SIZE}], class_count = 2}}
replay = {{ratio = 0}}
"""
TAIL_SOURCE = """
import os, time, torch

class Tail(torch.nn.Linear):
    def __init__(self):
        super().__init__(4, 2)

    def forward(self, inputs):
        if os.path.exists({delay_file!r}):
            time.sleep(0.5)
        return super().forward(inputs[:, :4])
"""
DELAYED_MERGE_SOURCE = """
import asyncio, os, sys
if "server" in sys.orig_argv:
    from cutlayer.server.node.replication.commit_driver import CommitDriver

    async def delay_merge(self, action, merge=CommitDriver._run_merge):
        while os.path.exists(os.path.join(os.path.dirname(__file__), "no-merge")):
            await asyncio.sleep(0.1)
        await merge(self, action)

    CommitDriver._run_merge = delay_merge
    from cutlayer.commit import timeouts
    timeouts._BYTES_PER_SIZE_FACTOR = 0.1  # No commit times out.
"""
SHORT_TIMEOUTS_SOURCE = """
import sys
if "server" in sys.orig_argv:
    from cutlayer.server.node.supervision import worker_pool
    from cutlayer.server.worker import process as worker
    worker.MAX_NODE_SILENCE_SECONDS = 8
    worker_pool.RETIREMENT_TIMEOUT_SECONDS = 20
    worker_pool.ERASURE_TIMEOUT_SECONDS = 35
"""


def create_batch(row_count=32):
    return torch.ones(row_count, ROW_SIZE), torch.zeros(row_count, dtype=torch.int64)


def create_cluster(directory, server_count=1):
    """Each pass takes 0.5 s while the file `delay` exists in `directory`."""
    (directory / "task").mkdir()
    (directory / "task/task.toml").write_text(TASK_SOURCE)
    source = TAIL_SOURCE.format(delay_file=os.fspath(directory / "delay"))
    (directory / "task/delayed_tail.py").write_text(source)
    prefixes = {0: create_import_prefix(directory)}
    return LocalCluster(
        directory, server_count, directory / "task/task.toml", command_prefixes=prefixes
    )


def measure_worker_size(cluster):
    (worker,) = list_processes(cluster, "worker")
    return worker.memory_info().rss


def read_frame_kinds(connection, path, body):
    connection.request("POST", path, body, {"Accept": api.STREAM_CONTENT_TYPE})
    response = connection.getresponse()
    assert response.status == 200, response.read()
    while header := response.read(api.FRAME_HEADER.size):
        kind, size = api.FRAME_HEADER.unpack(header)
        response.read(size)
        yield chr(kind)


def send_once(cluster, directory, path, body):
    """Return the kinds of the reply's frames. No retry hides a refusal."""
    with open_connection(cluster, directory) as connection:
        connection.timeout = 120
        return list(read_frame_kinds(connection, path, body))


def test_batches_beyond_the_memory_wait_at_their_clients_and_none_is_refused(tmp_path):
    activations, labels = create_batch()
    requests = [
        ("/v1/steps/1", encode_batch(activations, labels, "float32")),
        ("/v1/predictions", encode_batch(activations, None, "float32")),
    ]
    with create_cluster(tmp_path) as cluster, ThreadPoolExecutor(40) as executor:
        initial_size = measure_worker_size(cluster)
        (tmp_path / "delay").touch()
        futures = [
            executor.submit(send_once, cluster, directory, *requests[index % 2])
            for index, directory in enumerate(cluster.join_clients(map(str, range(40))))
        ]
        wait_until(lambda: any("saturated" in w for w in cluster.admin.get_status().warnings))
        assert measure_worker_size(cluster) < initial_size + 4 * POOL_BYTES
        (tmp_path / "delay").unlink()
        assert [future.result()[-1] for future in futures] == ["R"] * 40
        assert measure_worker_size(cluster) < initial_size + 4 * POOL_BYTES
        wait_until(lambda: not cluster.admin.get_status().warnings)


@pytest.mark.parametrize("path", ["/v1/steps/1", "/v1/step-stream"])
def test_pending_steps_are_not_charged_for_freed_memory(tmp_path, path):
    body = encode_batch(*create_batch(), "float32")
    if path == "/v1/step-stream":
        body = api.STEP_FRAME_HEADER.pack(1) + body
        body = api.FRAME_HEADER.pack(api.FrameKind.STEP, len(body)) + body
    (tmp_path / "sitecustomize.py").write_text(DELAYED_MERGE_SOURCE)
    with create_cluster(tmp_path) as cluster, contextlib.ExitStack() as stack:
        directories = cluster.join_clients(map(str, range(12)))
        (tmp_path / "no-merge").touch()
        for directory in directories:
            connection = stack.enter_context(open_connection(cluster, directory))
            assert "T" in read_frame_kinds(connection, path, body)
        assert cluster.admin.get_status().batch_count == 0


def test_reported_latency_includes_the_wait_for_memory(tmp_path):
    body = encode_batch(*create_batch(64), "float32")
    with create_cluster(tmp_path) as cluster, contextlib.ExitStack() as stack:
        *uploading, waiting = [
            stack.enter_context(open_connection(cluster, directory))
            for directory in cluster.join_clients("abc")
        ]
        for connection in uploading:
            start_upload(connection, "/v1/steps/1", len(body), body[: len(body) // 2])
        start_upload(waiting, "/v1/steps/1", len(body))
        for _ in range(20):
            for connection in uploading:
                connection.send(b"\0")
            time.sleep(0.1)
        for connection in uploading:
            connection.close()
        waiting.send(body)
        assert read_reply(waiting)[0] == 200
        assert cluster.admin.get_status().servers[0].report.latency_sum > 1


def test_waiting_batches_are_refused_without_a_majority(tmp_path):
    body = encode_batch(*create_batch(64), "float32")
    with create_cluster(tmp_path, 3) as cluster, contextlib.ExitStack() as stack:
        *uploading, waiting = [
            stack.enter_context(open_connection(cluster, directory))
            for directory in cluster.join_clients("abc")
        ]

        def advance_uploads():
            while not refusal.done():
                for connection in uploading:
                    connection.send(b"\0")
                time.sleep(0.1)

        for connection in uploading:
            start_upload(connection, "/v1/steps/1", len(body), body[: len(body) // 2])
        start_upload(waiting, "/v1/steps/1", len(body))
        executor = stack.enter_context(ThreadPoolExecutor())
        refusal = executor.submit(read_reply, waiting)
        executor.submit(advance_uploads)
        assert cluster.admin.get_status().can_commit and not refusal.done()
        cluster.kill(1)
        cluster.kill(2)
        status, error = refusal.result()
        assert (status, error["message"][:11]) == (503, "not applied")


def test_memory_grows_neither_with_connections_nor_with_unread_replies(tmp_path):
    with create_cluster(tmp_path) as cluster, contextlib.ExitStack() as stack:
        initial_size, batch = measure_worker_size(cluster), create_batch()
        for directory in cluster.join_clients(map(str, range(40))):
            client = stack.enter_context(Client(directory, wire_format="bfloat16"))
            client.submit_step(*batch).wait()
        stream = RawStream(client, timeout=3)
        with pytest.raises(TimeoutError):
            for step_id in range(2, 8):
                stream.send_step(step_id, *batch)
        assert measure_worker_size(cluster) < initial_size + 4 * POOL_BYTES


@pytest.fixture
def short_timeout_cluster(tmp_path):
    (tmp_path / "sitecustomize.py").write_text(SHORT_TIMEOUTS_SOURCE)
    with LocalCluster(tmp_path, command_prefixes={0: create_import_prefix(tmp_path)}) as cluster:
        yield cluster


def test_slow_step_outlasts_a_leave_until_the_erasure_deadline(short_timeout_cluster, make_batch):
    cluster, body = short_timeout_cluster, encode_batch(*make_batch(), "float32")
    leaving, *others = cluster.join_clients(["leaves", "slow", "endless"])
    (worker,), remainder = list_processes(cluster, "worker"), bytearray(body)
    with (
        open_connection(cluster, others[0]) as slow,
        open_connection(cluster, others[1]) as endless,
    ):
        for connection in (slow, endless):
            start_upload(connection, "/v1/steps/1", len(body))
        with Client(leaving) as client:
            client.leave()
        finish_at = time.monotonic() + 23
        while time.monotonic() < finish_at:
            slow.send(bytes([remainder.pop(0)]))
            endless.send(b"\0")
            time.sleep(0.2)
        slow.send(remainder)
        assert read_reply(slow)[0] == 200
        with pytest.raises(OSError):
            for _ in range(300):
                endless.send(b"\0")
                time.sleep(0.2)
    wait_until(lambda: has_exited(worker))


def test_worker_of_a_hung_node_exits_and_is_restarted(short_timeout_cluster, make_batch):
    cluster = short_timeout_cluster
    (node,), (worker,) = list_processes(cluster, "node"), list_processes(cluster, "worker")
    with Client(*cluster.join_clients("a")) as client:
        node.suspend()
        wait_until(lambda: has_exited(worker))
        node.resume()
        assert client.train_step(*make_batch(), timeout=60).step_id == 1
