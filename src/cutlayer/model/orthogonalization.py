"""Muon's Newton-Schulz iteration."""

import functools
import math
import operator
from typing import TypeVar

from torch import Tensor

from cutlayer.model.layout import FlatArray

COEFFICIENTS = (3.4445, -4.775, 2.0315)
ITERATION_COUNT = 5
ROOT_MEAN_SQUARE = 0.2

Matrix = TypeVar("Matrix", FlatArray, Tensor)


def orthogonalize(matrix: Matrix, iteration_count: int = ITERATION_COUNT) -> Matrix:
    """Return `matrix` with all singular values about equal, scaled like a step of Adam.

    Each iteration X = P(X X^T) X multiplies X from the left. The factors are therefore
    accumulated on the small Gram matrix, and only two products involve the wide one.
    """
    if matrix.shape[0] > matrix.shape[1]:
        return orthogonalize(matrix.T, iteration_count).T
    linear, cubic, quintic = COEFFICIENTS
    gram = matrix @ matrix.T
    norm = math.sqrt(gram.trace()) + 1e-12
    gram /= norm * norm
    factors = []
    for iteration in range(iteration_count):
        factor = gram @ gram.T  # NumPy computes only one triangle of this product.
        factor *= quintic
        factor += cubic * gram
        factor.reshape(-1)[:: len(factor) + 1] += linear
        factors.append(factor)
        if iteration < iteration_count - 1:
            gram = factor @ gram @ factor
    transform: Matrix = functools.reduce(operator.matmul, reversed(factors))
    transform *= ROOT_MEAN_SQUARE * math.sqrt(matrix.shape[1]) / norm
    return transform @ matrix
