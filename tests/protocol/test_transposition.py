import numpy as np
import pytest

from cutlayer.protocol.transposition import make_contiguous


@pytest.mark.parametrize("dtype", [np.uint8, np.uint16, np.float32])
@pytest.mark.parametrize("shape", [(2, 64, 256), (3, 196, 8), (1, 7, 5), (2, 4, 1), (2, 32, 3)])
def test_result_is_contiguous_and_equal_for_any_strides(dtype, shape):
    values = np.random.default_rng(0).integers(256, size=shape).astype(dtype)
    for view in (values, values.mT, values.mT.copy().mT, values[:, ::2], values[::-1].mT):
        result = make_contiguous(view)
        assert result.flags.c_contiguous
        np.testing.assert_array_equal(result, view, strict=True)


def test_contiguous_values_are_not_copied():
    values = np.zeros((2, 3, 4), np.float32)
    assert make_contiguous(values) is values
