"""The step stream, as a client in another language would use it."""

import http.client
import json
import ssl
import struct

import pytest
import safetensors.torch


class RawStream:
    def __init__(self, client, timeout=60):
        context = ssl.create_default_context(cafile=client.state_directory / "server-ca.pem")
        context.load_cert_chain(client.state_directory / "identity.pem")
        address = client.get_session().routes[0].address
        connection = http.client.HTTPSConnection(
            address.host, address.port, context=context, timeout=timeout
        )
        connection.putrequest("POST", "/v1/step-stream")
        connection.putheader("Transfer-Encoding", "chunked")
        connection.endheaders()
        self._socket = connection.sock
        self._response = connection.getresponse()

    def send_bytes(self, content):
        self._socket.sendall(b"%x\r\n%b\r\n" % (len(content), content))

    def send_step(self, step_id, activations, labels):
        body = safetensors.torch.save({"activations": activations, "labels": labels})
        self.send_bytes(struct.pack(">cIQ", b"S", 8 + len(body), step_id) + body)

    def read_frames(self):
        frames = []
        while header := self._response.read(5):
            kind, size = struct.unpack(">cI", header)
            payload = self._response.read(size)
            if kind != b"P":
                decode = safetensors.torch.load if kind == b"T" else json.loads
                frames.append((kind.decode(), decode(payload)))
        return frames


def test_each_gradient_precedes_its_acknowledgement_and_resends_are_duplicates(client, make_batch):
    batches = [make_batch(row_count) for row_count in (1, 2, 3, 1, 2)]
    client.train_step(*batches[0])
    stream = RawStream(client)
    for step_id, batch in enumerate(batches, 1):
        stream.send_step(step_id, *batch)
    stream.send_bytes(b"")
    frames = stream.read_frames()
    order = [(kind, content.get("step_id")) for kind, content in frames]
    for step_id, (activations, _) in enumerate(batches, 1):
        index = order.index(("G", step_id))
        assert frames[index + 1][1]["gradient"].shape == activations.shape
        assert index < order.index(("R", step_id))
    results = [(each["step_id"], each["duplicate"]) for kind, each in frames if kind == "R"]
    assert results == [(1, True), (2, False), (3, False), (4, False), (5, False)]
    versions = [content["version"] for kind, content in frames if kind != "T"]
    assert versions == sorted(versions)
    session = client.get_session()
    assert (session.last_step_id, session.sample_count, sum(session.label_counts)) == (5, 9, 9)
    assert len(bytes.fromhex(session.recent_digests)) == 5 * 8


@pytest.mark.parametrize(
    ("step_id", "label", "code"), [(2, 99, "invalid_batch"), (3, 0, "invalid_request")]
)
def test_error_follows_the_earlier_acknowledgements_and_ends_the_stream(
    client, make_batch, step_id, label, code
):
    stream, (activations, labels) = RawStream(client), make_batch(1)
    stream.send_step(1, activations, labels)
    stream.send_step(step_id, activations, labels * 0 + label)
    stream.send_step(2, activations, labels)
    frames = stream.read_frames()
    assert [kind for kind, _ in frames] == ["G", "T", "R", "E"]
    assert (frames[-1][1]["code"], client.get_session().last_step_id) == (code, 1)


@pytest.mark.parametrize(
    ("header", "code"),
    [
        ((b"X", 8, 1), "invalid_request"),
        ((b"S", 7, 1), "invalid_request"),
        ((b"S", 8, 0), "invalid_request"),
        ((b"S", 8, 2**64 - 1), "invalid_request"),
        ((b"S", 8, 1), "invalid_batch"),
        ((b"S", 2**32 - 1, 1), "batch_too_large"),
    ],
)
def test_malformed_frame_is_refused(client, header, code):
    stream = RawStream(client)
    stream.send_bytes(struct.pack(">cIQ", *header))
    assert [(kind, content["code"]) for kind, content in stream.read_frames()] == [("E", code)]
