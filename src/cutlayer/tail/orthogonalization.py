"""Muon's Newton-Schulz iteration."""

import math

import torch
from torch import Tensor

from cutlayer.tail.kernels import codegen, layers, operations
from cutlayer.tail.model import FlatArray

COEFFICIENTS = (3.4445, -4.775, 2.0315)
ITERATION_COUNT = 5
ROOT_MEAN_SQUARE = 0.2


def orthogonalize(matrix: FlatArray) -> FlatArray:
    """Return `matrix` with all singular values about equal, scaled like a step of Adam.

    Each iteration X = P(X X^T) X multiplies X from the left. The factors are therefore
    accumulated on the small Gram matrix, and only two products involve the wide one.
    """
    if matrix.shape[0] > matrix.shape[1]:
        return orthogonalize(matrix.T).T
    linear, cubic, quintic = COEFFICIENTS
    wide = torch.from_numpy(matrix)
    gram = _multiply(wide, wide.T)
    norm = math.sqrt(gram.trace().item()) + 1e-12
    gram /= norm * norm
    transform = torch.eye(len(gram)) * (ROOT_MEAN_SQUARE * math.sqrt(matrix.shape[1]) / norm)
    for iteration in range(ITERATION_COUNT):
        factor = _multiply(gram, gram).mul_(quintic).add_(gram, alpha=cubic)
        factor.diagonal().add_(linear)
        transform = _multiply(factor, transform)
        if iteration < ITERATION_COUNT - 1:
            gram = _multiply(_multiply(factor, gram), factor)
    return _multiply(transform, wide).numpy()


def _multiply(left: Tensor, right: Tensor) -> Tensor:
    if codegen.is_supported() and right.nbytes <= layers.MAX_WEIGHT_BYTES:
        return operations.multiply_matrices(left, right)
    return left @ right
