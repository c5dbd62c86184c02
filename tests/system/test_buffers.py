import random

import msgspec
from hypothesis import given, settings
from hypothesis import strategies as st

from cutlayer.commit.messages import Contribution, Transfer
from cutlayer.state.registry import RestoreTail
from cutlayer.state.version import create_first_version
from cutlayer.system.buffers import MIN_PART_BYTES, encode_parts, join_parts, slice_parts

LARGE = random.Random(0).randbytes(MIN_PART_BYTES)


def test_large_buffers_are_encoded_and_decoded_without_a_copy():
    tensors = {"weights": LARGE, "step_count": bytes(8)}
    contribution = Contribution(1, 1, (), (RestoreTail(tensors, 1, 1),), LARGE, 1)
    for message in (contribution, Transfer(create_first_version("", tensors, ()), (b"", LARGE))):
        parts = encode_parts(message)
        assert sum(part is LARGE for part in parts) == 2
        encoded = bytes(join_parts(parts))
        assert encoded == msgspec.msgpack.encode(message)
        decoded = msgspec.msgpack.decode(encoded, type=type(message))
        assert decoded == message
    assert decoded.snapshot.tensors["weights"].obj is encoded


@settings(deadline=None, derandomize=True)
@given(st.lists(st.binary(min_size=1), min_size=1), st.data())
def test_slice_of_parts_is_that_of_their_concatenation(parts, data):
    joined = b"".join(parts)
    start = data.draw(st.integers(0, len(joined) - 1))
    stop = data.draw(st.integers(start, len(joined)))
    assert slice_parts(parts, start, stop) == joined[start:stop]
