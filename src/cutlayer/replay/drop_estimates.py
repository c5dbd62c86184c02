"""Estimates each client's true loss from paired counts, by empirical Bayes. No I/O.

One client's few labels cannot tell 10 points from noise, but forgetting strikes many clients at
once. So each client's prior is the other clients' distribution of losses. If they have lost
nothing, it takes strong evidence to flag a client, however many clients there are.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from cutlayer.protocol.scores import CacheScore, PairedCounts

MIN_DROP = 0.05
"""A client is forgotten if it has lost more than this with probability MIN_PROBABILITY."""
MIN_PROBABILITY = 0.9

_DROPS = np.arange(-0.99, 1, 0.02)
# The prior of a client that is alone. It weighs as much as two other clients.
_BASE_PRIOR = np.exp(-0.5 * (_DROPS / 0.02) ** 2) + 0.05 * np.exp(-np.abs(_DROPS) / 0.2)
_BASE_PRIOR *= 2 / _BASE_PRIOR.sum()
_ITERATION_COUNT = 30


class DropEstimate(NamedTuple):
    score: CacheScore
    is_forgotten: bool


def estimate_drops(
    counts: Sequence[PairedCounts], min_drop: float = MIN_DROP
) -> list[DropEstimate]:
    """Return an estimate for each of `counts`, which hold one metric of different clients."""
    likelihoods = _compute_likelihoods(counts)
    posteriors = np.zeros_like(likelihoods)
    for _ in range(_ITERATION_COUNT):
        posteriors = likelihoods * (_BASE_PRIOR + (posteriors.sum(axis=0) - posteriors))
        posteriors /= posteriors.sum(axis=1, keepdims=True)
    cumulative = posteriors.cumsum(axis=1)
    lows, highs = (_DROPS[(cumulative >= level).argmax(axis=1)] for level in (0.05, 0.95))
    drops = np.stack([posteriors @ _DROPS, lows, highs], axis=1).round(3).tolist()
    probabilities = (posteriors @ (_DROPS.round(2) > min_drop)).tolist()
    estimates = []
    for each, (drop, low, high), probability in zip(counts, drops, probabilities, strict=True):
        correct_count = each.baseline_count - each.lost_count + each.gained_count
        score, baseline = correct_count / each.label_count, each.baseline_count / each.label_count
        cache_score = CacheScore(score, baseline, drop, low, high, each.label_count)
        estimates.append(DropEstimate(cache_score, probability >= MIN_PROBABILITY))
    return estimates


def _compute_likelihoods(counts: Sequence[PairedCounts]) -> np.ndarray:
    """Return the relative multinomial likelihood of each client's counts for each of _DROPS.

    Besides the drop, labels are lost and gained at one equal rate, which is pooled over clients.
    """
    table = np.array([(each.label_count, each.lost_count, each.gained_count) for each in counts])
    total, lost, gained = table.T[..., None]
    churn = (np.minimum(lost, gained).sum() + 1) / (total.sum() + 50) * (1 - np.abs(_DROPS))
    logarithms = (
        lost * np.log(churn + _DROPS.clip(min=0))
        + gained * np.log(churn - _DROPS.clip(max=0))
        + (total - lost - gained) * np.log(1 - np.abs(_DROPS) - 2 * churn)
    )
    likelihoods: np.ndarray = np.exp(logarithms - logarithms.max(axis=1, keepdims=True))
    return likelihoods
