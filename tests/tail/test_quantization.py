import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from cutlayer.tail.quantization import BLOCK_LENGTH, SPAN_LENGTH, VectorFormat


def decode_vector(vector_format, data):
    return np.concatenate([vector_format.decode_span(data, span) for span in vector_format.spans])


@settings(deadline=None, derandomize=True)
@given(st.integers(0, 400), st.integers(0, 200), st.integers(-20, 20))
def test_error_is_half_a_level_of_each_block_and_zero_for_the_rest(count, rest_count, exponent):
    generator = np.random.default_rng(0)
    vector = (generator.standard_cauchy(count + rest_count) * 10.0**exponent).astype(np.float32)
    vector_format = VectorFormat(count, len(vector))
    decoded = decode_vector(vector_format, vector_format.encode(vector))
    assert np.array_equal(decoded[count:], vector[count:])
    for start in range(0, count, BLOCK_LENGTH):
        block = slice(start, min(start + BLOCK_LENGTH, count))
        assert np.abs(decoded - vector)[block].max() <= np.abs(vector[block]).max() * 0.501 / 127


def test_quantized_values_take_about_one_byte_each():
    assert len(VectorFormat(12_800, 12_800).encode(np.ones(12_800, np.float32))) == 13_200


def test_vector_of_several_spans_has_the_stored_layout_and_adds_up():
    block_count = 2 * SPAN_LENGTH // BLOCK_LENGTH + 1
    count, generator = block_count * BLOCK_LENGTH - 5, np.random.default_rng(0)
    integers = generator.integers(-127, 128, (block_count, BLOCK_LENGTH), np.int8)
    integers[:, 0], integers[-1, -5:] = 127, 0
    scales = 2 ** generator.integers(0, 8, (block_count, 1)).astype(np.float32)
    rest = np.array([0.5, -3], np.float32)
    vector = np.concatenate([(integers * scales).ravel()[:count], rest])
    stored = scales.tobytes() + rest.tobytes() + integers.tobytes()

    vector_format, total = VectorFormat(count, len(vector)), np.ones_like(vector)
    assert vector_format.encode(vector) == stored
    assert np.array_equal(decode_vector(vector_format, stored), vector)
    vector_format.add_to(total, [stored] * 3)
    assert np.array_equal(total, 1 + 3 * vector)
