"""What a small clinic gains from the network, on the synthetic images."""

from dataclasses import replace

from experiments.learning.harness import Overrides, start_harness
from experiments.learning.learner import create_learners
from experiments.learning.results import Result, create_command
from experiments.learning.sequential import SequentialTail

CLIENT_COUNT = 16
SMALL_SCAN_COUNTS = (500, 5000)
STEP_COUNT = 1000
ALONE_STEP_COUNT = 3000
TEST_COUNT = 3000


def run_experiment(variant: str, seed: int, scale: float, settings: Overrides) -> Result:
    """Score clinics of 500 and 5,000 scans, each with its own tail or among 14 larger clinics."""
    learners = create_learners("synthetic", seed, range(CLIENT_COUNT))
    small = learners[: len(SMALL_SCAN_COUNTS)]
    for learner, scan_count in zip(small, SMALL_SCAN_COUNTS, strict=True):
        learner.data = replace(learner.data, indices=learner.data.indices[:scan_count])
        learner.batch_size = 32
    if variant == "network":
        with start_harness(settings, server_count=1, worker_count=4) as harness:
            snapshots = harness.train(learners, max(1, round(STEP_COUNT * scale)))
            [scores] = harness.score(small, snapshots, TEST_COUNT)
    else:
        step_count = max(1, round(ALONE_STEP_COUNT * scale))
        scores = []
        for learner in small:
            tail = SequentialTail(seed, 1e-3, step_count)
            tail.train([learner], step_count)
            scores += learner.score_tails([tail.module], TEST_COUNT)
    return {"summary": {f"{len(x)}_scans": score for x, score in zip(small, scores, strict=True)}}


command = create_command("small-clinics", ["alone", "network"], run_experiment)
