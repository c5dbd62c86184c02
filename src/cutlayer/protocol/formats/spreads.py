"""The statistics that bound the error of the lossy encodings.

A slice of a three-dimensional array is all values with one index on one axis. Each result has one
float64 for each slice: those of axis 0, the rows, and then those of axes 1 and 2.
"""

import math

import numpy as np

from cutlayer.protocol.formats import adaptive_kernels as kernels
from cutlayer.protocol.tensor_body import Array

REFERENCE_ROW_SIZE = 16384


def measure_distances(values: Array, others: Array, row_shift: int = 0) -> Array:
    """Return each slice's mean absolute difference from `others`, rotated by `row_shift` rows."""
    sums = np.zeros(sum(values.shape))
    kernels.sum_distances(values, others, row_shift, sums)
    sums *= np.array([size / values.size for size in values.shape]).repeat(values.shape)
    return sums


def measure_magnitudes(values: Array) -> Array:
    """Return each slice's mean absolute value."""
    return measure_distances(values, np.zeros_like(values[:1]))


def measure_spreads(values: Array) -> Array:
    """Return the magnitudes, limited on axes 1 and 2 to the mean difference of adjacent rows.

    What all rows share, such as a bias or a position embedding, says nothing about a sample.
    """
    spreads = measure_magnitudes(values)
    if (row_count := len(values)) > 1:
        differences = measure_distances(values, values, row_shift=1)
        spreads[row_count:] = np.minimum(spreads, differences)[row_count:]
    return spreads


def get_size_factor(values: Array) -> float:
    """Smaller rows get smaller scales: fewer errors average out, and their bytes cost little."""
    return math.sqrt(min(1, values.size / len(values) / REFERENCE_ROW_SIZE))
