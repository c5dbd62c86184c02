"""Accuracy with 200 clients training at once, against one sequential tail."""

from collections.abc import Iterator
from statistics import fmean

from experiments.learning.harness import PEAK_MERGE_RATE, Overrides, start_harness
from experiments.learning.learner import Learner, create_learners
from experiments.learning.results import Result, create_command
from experiments.learning.sequential import SequentialTail

CLIENT_COUNT = 200
STAGE_STEP_COUNTS = (25, 25, 50, 50, 50)
TEST_COUNT = 300

_CLUSTER_SETTINGS: dict[str, Overrides] = {
    "default": {},
    "bfloat16": {"clinic.wire_format": "bfloat16"},
    "int8": {"clinic.wire_format": "int8"},
    "no_replay": {"replay.ratio": 0},
    "mean": {"replay.ratio": 0, "merge.rule": "mean"},
}
_SEQUENTIAL_LEARNING_RATES = {
    "adam_1e-4": 1e-4,
    "adam_3e-4": 3e-4,
    "adam_1e-3": 1e-3,
    "adam_2e-3": 2e-3,
}


def run_experiment(variant: str, seed: int, scale: float, settings: Overrides) -> Result:
    """Train 200 clients for 200 steps each, on 24 replicas or on one sequential Adam tail."""
    dataset, method = variant.split("-", 1)
    learners = create_learners(dataset, seed, range(CLIENT_COUNT))
    step_counts = [max(1, round(count * scale)) for count in STAGE_STEP_COUNTS]
    if method in _CLUSTER_SETTINGS:
        stages = _train_on_cluster(learners, step_counts, method, settings)
    else:
        stages = _train_sequentially(learners, step_counts, method, seed)
    curve = []
    for batches_per_merge, scores in stages:
        sample_count = sum(learner.step_count * learner.batch_size for learner in learners)
        curve.append((sample_count, fmean(scores)))
        summary = {
            "accuracy": fmean(scores),
            "worst_client": min(scores),
            "batches_per_merge": batches_per_merge,
        }
        print(variant, sample_count, summary, flush=True)
    return {"summary": summary, "curve": curve}


def _train_on_cluster(
    learners: list[Learner], step_counts: list[int], method: str, settings: Overrides
) -> Iterator[tuple[float, list[float]]]:
    with start_harness(
        {**PEAK_MERGE_RATE, **_CLUSTER_SETTINGS[method], **settings},
        server_count=3,
        worker_count=8,
    ) as harness:
        for step_count in step_counts:
            [snapshot] = harness.train(learners, step_count)
            yield harness.batches_per_merge, harness.score(learners, [snapshot], TEST_COUNT)[0]


def _train_sequentially(
    learners: list[Learner], step_counts: list[int], method: str, seed: int
) -> Iterator[tuple[float, list[float]]]:
    learning_rate = _SEQUENTIAL_LEARNING_RATES[method]
    tail = SequentialTail(seed, learning_rate, len(learners) * sum(step_counts))
    for step_count in step_counts:
        tail.train(learners, step_count)
        scores = [learner.score_tails([tail.module], TEST_COUNT)[0] for learner in learners]
        yield 1.0, scores


command = create_command(
    "concurrency",
    [
        f"{dataset}-{method}"
        for dataset in ("synthetic", "fashion")
        for method in (*_CLUSTER_SETTINGS, *_SEQUENTIAL_LEARNING_RATES)
    ],
    run_experiment,
)
