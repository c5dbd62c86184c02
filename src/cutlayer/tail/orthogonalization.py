"""Muon's Newton-Schulz iteration."""

import math

import torch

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
    gram = wide @ wide.T
    norm = math.sqrt(gram.trace().item()) + 1e-12
    gram /= norm * norm
    transform = torch.eye(len(gram)) * (ROOT_MEAN_SQUARE * math.sqrt(matrix.shape[1]) / norm)
    for iteration in range(ITERATION_COUNT):
        factor = torch.addmm(gram, gram, gram, beta=cubic, alpha=quintic)
        factor.diagonal().add_(linear)
        transform = factor @ transform
        if iteration < ITERATION_COUNT - 1:
            gram = factor @ gram @ factor
    return (transform @ wide).numpy()
