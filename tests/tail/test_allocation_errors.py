"""Which errors of a device are attributed to the batch."""

import pytest
import torch

from cutlayer.tail.allocation import is_caused_by_input


@pytest.mark.parametrize(
    ("message", "expected"),
    [
        ("device-side assert triggered", True),
        ("an illegal memory access was encountered", True),
        ("invalid configuration argument", True),
        ("uncorrectable ECC error encountered", False),
        ("unspecified launch failure", False),
        ("unknown error", False),
    ],
)
def test_only_an_error_that_every_device_repeats_is_caused_by_the_input(message, expected):
    advice = "Compile with `TORCH_USE_CUDA_DSA` to enable device-side assertions."
    error = torch.AcceleratorError(f"CUDA error: {message}\n{advice}")
    assert is_caused_by_input(error) == expected
