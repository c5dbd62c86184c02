import numpy as np
import pytest

from cutlayer.model.orthogonalization import orthogonalize


def iterate_newton_schulz(matrix):
    """The textbook iteration, in float64."""
    result = matrix.astype(np.float64) / np.linalg.norm(matrix)
    for _ in range(5):
        gram = result @ result.T
        result = 3.4445 * result + (-4.775 * gram + 2.0315 * gram @ gram) @ result
    return result * 0.2 * np.sqrt(max(matrix.shape))


@pytest.mark.parametrize("shape", [(1, 1), (1, 9), (64, 576), (300, 20), (96, 96), (70, 4000)])
@pytest.mark.parametrize("rank", [1, 8, 100])
def test_gram_form_matches_the_textbook_iteration(shape, rank):
    generator = np.random.default_rng(0)
    left = generator.normal(size=(shape[0], rank)) * np.logspace(0, -4, rank)
    matrix = (left @ generator.normal(size=(rank, shape[1]))).astype(np.float32)
    expected = iterate_newton_schulz(matrix)
    assert np.linalg.norm(orthogonalize(matrix) - expected) < 0.01 * np.linalg.norm(expected)


def test_zero_matrix_gives_no_step():
    assert not orthogonalize(np.zeros((4, 7), np.float32)).any()
