import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from cutlayer.system.buffers import allocate_buffer
from cutlayer.tail.merge.quantization import BLOCK_LENGTH, SPAN_LENGTH, VectorFormat, split_span


def create_format(quantized_count, length, bit_count=8):
    return VectorFormat(split_span(slice(0, quantized_count), SPAN_LENGTH), length, bit_count)


def encode_vector(vector_format, vector):
    # The tensors of a message have any alignment.
    data = allocate_buffer(vector_format.byte_count + 1)[1:]
    for span in vector_format.spans:
        vector_format.encode_span(vector[span], span, data)
    return data.toreadonly()


def sum_vectors(vector_format, *vectors):
    return np.concatenate([vector_format.sum_span(vectors, span) for span in vector_format.spans])


@pytest.mark.parametrize(("bit_count", "max_level"), [(8, 127), (4, 7)])
@settings(deadline=None, derandomize=True)
@given(st.integers(0, 400), st.integers(1, 200), st.integers(-20, 20))
def test_error_is_half_a_level_of_each_block_and_zero_for_the_rest(
    bit_count, max_level, count, rest_count, exponent
):
    generator = np.random.default_rng(0)
    vector = (generator.standard_cauchy(count + rest_count) * 10.0**exponent).astype(np.float32)
    vector_format = create_format(count, len(vector), bit_count)
    decoded = sum_vectors(vector_format, encode_vector(vector_format, vector))
    assert np.array_equal(decoded[count:], vector[count:])
    for block in split_span(slice(0, count), BLOCK_LENGTH):
        level = np.abs(vector[block]).max() / max_level
        assert np.abs(decoded - vector)[block].max() <= 0.501 * level


@pytest.mark.parametrize(("bit_count", "expected"), [(8, 13_200), (4, 6_800)])
def test_quantized_values_take_their_bits_and_one_scale_per_block(bit_count, expected):
    assert create_format(12_800, 12_800, bit_count).byte_count == expected


@pytest.mark.parametrize(("bit_count", "max_level"), [(8, 127), (4, 7)])
def test_vector_of_several_spans_has_the_stored_layout_and_adds_up(bit_count, max_level):
    block_count = 2 * SPAN_LENGTH // BLOCK_LENGTH + 1
    count, generator = block_count * BLOCK_LENGTH - 5, np.random.default_rng(0)
    integers = generator.integers(-max_level, max_level + 1, (block_count, BLOCK_LENGTH), np.int8)
    integers[:, 0], integers[-1, -5:] = max_level, 0
    scales = 2 ** generator.integers(0, 8, (block_count, 1)).astype(np.float32)
    rest = np.array([0.5, -3], np.float32)
    vector = np.concatenate([(integers * scales).ravel()[:count], rest])
    codes = integers if bit_count == 8 else (integers[:, :64] & 15) | (integers[:, 64:] << 4)
    stored = scales.tobytes() + rest.tobytes() + codes.tobytes()

    vector_format = create_format(count, len(vector), bit_count)
    assert encode_vector(vector_format, vector) == stored
    assert np.array_equal(sum_vectors(vector_format, stored), vector)
    assert np.array_equal(sum_vectors(vector_format, *[stored] * 3), 3 * vector)


def test_truncated_vector_is_refused():
    with pytest.raises(ValueError, match="has 136 bytes, not 264"):
        sum_vectors(create_format(256, 256), bytes(136))
