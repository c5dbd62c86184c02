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
    Leading axes hold separate matrices.
    """
    if matrix.shape[-2] > matrix.shape[-1]:
        return orthogonalize(matrix.mT, iteration_count).mT
    linear, cubic, quintic = COEFFICIENTS
    gram = matrix @ matrix.mT
    size = gram.shape[-1]
    norm = gram.diagonal(0, -2, -1).sum(-1)[..., None, None] ** 0.5 + 1e-12
    gram /= norm * norm
    factors = []
    for iteration in range(iteration_count):
        factor = gram @ gram.mT  # NumPy computes only one triangle of this product.
        factor *= quintic
        factor += cubic * gram
        factor.reshape(-1, size * size)[:, :: size + 1] += linear
        factors.append(factor)
        if iteration < iteration_count - 1:
            gram = factor @ gram @ factor
    transform: Matrix = functools.reduce(operator.matmul, reversed(factors))
    transform *= ROOT_MEAN_SQUARE * math.sqrt(matrix.shape[-1]) / norm
    return transform @ matrix
