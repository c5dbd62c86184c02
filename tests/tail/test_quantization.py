import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from cutlayer.tail.quantization import BLOCK_LENGTH, decode_vector, encode_vector


@settings(deadline=None, derandomize=True)
@given(st.integers(0, 400), st.integers(0, 200), st.integers(-20, 20))
def test_error_is_half_a_level_of_each_block_and_zero_for_the_rest(count, rest_count, exponent):
    generator = np.random.default_rng(0)
    vector = (generator.standard_cauchy(count + rest_count) * 10.0**exponent).astype(np.float32)
    decoded = decode_vector(encode_vector(vector, count), count, len(vector))
    assert np.array_equal(decoded[count:], vector[count:])
    for start in range(0, count, BLOCK_LENGTH):
        block = slice(start, min(start + BLOCK_LENGTH, count))
        assert np.abs(decoded - vector)[block].max() <= np.abs(vector[block]).max() * 0.501 / 127


def test_quantized_values_take_about_one_byte_each():
    assert len(encode_vector(np.ones(12_800, np.float32), 12_800)) == 13_200
