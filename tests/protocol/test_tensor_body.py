"""The zero-copy codec, compared with the safetensors package."""

import json

import pytest
import safetensors
import safetensors.torch
import torch
from hypothesis import given, settings
from hypothesis import strategies as st

from cutlayer.protocol.errors import InvalidBatchError
from cutlayer.protocol.tensor_body import parse_tensors, serialize_tensors

TENSORS = {
    "a": torch.arange(3, dtype=torch.int8),
    "b": torch.arange(6.0).view(2, 3),
    "c": torch.arange(5.0).bfloat16(),
    "d": torch.arange(4).view(4, 1),
    "e": torch.arange(4.0)[::2][:1],
}
ENTRY = {"dtype": "F32", "shape": [2], "data_offsets": [0, 8]}


def create_body(header, data):
    text = header if isinstance(header, bytes) else json.dumps(header).encode()
    return bytearray(len(text).to_bytes(8, "little") + text + data)


def load_tensors(body):
    return {name: entry.tensor for name, entry in parse_tensors(body).items()}


def test_package_reads_what_is_written():
    body = b"".join(serialize_tensors(TENSORS))
    torch.testing.assert_close(safetensors.torch.load(body), TENSORS)


@pytest.mark.parametrize("body_type", [bytes, bytearray])
def test_body_of_the_package_is_read(body_type):
    copies = {name: tensor + 0 for name, tensor in TENSORS.items()}
    body = body_type(safetensors.torch.save(copies, {"note": "ignored"}))
    torch.testing.assert_close(load_tensors(body), TENSORS)


def test_data_is_not_copied():
    tensor = torch.zeros(4)
    parts = serialize_tensors({"a": tensor})
    tensor += 1
    body = bytearray().join(parts)
    parsed = load_tensors(body)["a"]
    assert parsed.tolist() == [1] * 4
    body[-16:] = bytes(16)
    assert parsed.tolist() == [0] * 4


@pytest.mark.parametrize("padding", range(8))
def test_tensors_are_aligned_whatever_the_header_size(padding):
    header = json.dumps({"a": ENTRY}).encode() + b" " * padding
    tensor = load_tensors(create_body(header, torch.tensor([1.0, 2.0]).numpy().tobytes()))["a"]
    assert tensor.tolist() == [1, 2]
    assert tensor.data_ptr() % 4 == 0


@pytest.mark.parametrize(
    "header",
    [
        [],
        {"a": ENTRY, "b": ENTRY},
        {"a": ENTRY | {"data_offsets": [-8, 0]}},
        {"a": ENTRY | {"data_offsets": [4, 8], "shape": [1]}},
        {"a": ENTRY | {"shape": [-1, -2]}},
        {"a": ENTRY | {"shape": [2.0]}},
        {"a": ENTRY | {"shape": [1 << 63, 1 << 63]}},
        {"a": ENTRY, "__metadata__": {"a": 1}},
        b'{"a":' + b"[" * 2000 + b"]" * 2000 + b"}",
        b'{"\xff":1}',
    ],
    ids=range(10),
)
def test_invalid_header_is_refused(header):
    with pytest.raises(InvalidBatchError, match="not valid safetensors"):
        parse_tensors(create_body(header, bytes(8)))


@settings(derandomize=True, max_examples=500, deadline=None)
@given(st.lists(st.tuples(st.integers(0, 300), st.sampled_from(b'0123458-,[] "F')), max_size=2))
def test_whatever_is_accepted_is_read_alike_by_the_package(changes):
    body = bytearray().join(serialize_tensors(TENSORS))
    for index, value in changes:
        body[index] = value
    try:
        tensors = load_tensors(body)
    except InvalidBatchError:
        assert changes
    else:
        torch.testing.assert_close(tensors, safetensors.torch.load(bytes(body)), equal_nan=True)
