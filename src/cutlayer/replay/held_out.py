"""Which cached rows are scored instead of replayed.

A held-out row is its own partner in every view, so its stored outputs are those of the unmixed
row. Blocks of releases 0.3.0 and 0.4.0 have no such row: all their rows are replayed.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

HELD_OUT_STRIDE = 4


def find_held_out_rows(row_count: int) -> NDArray[np.bool_]:
    """Return a mask. The stride gives every prefix of a block the same fraction."""
    return np.equal(np.arange(1, row_count + 1) % HELD_OUT_STRIDE, 0)


def is_held_out(index: int, partners: Sequence[int]) -> bool:
    return (index + 1) % HELD_OUT_STRIDE == 0 and set(partners) == {index}
