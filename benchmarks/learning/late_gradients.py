"""The accuracy of heads whose gradients come one update late, as Trainer's do on a slow link."""

from collections import deque
from statistics import fmean

import numpy as np

from benchmarks.learning.harness import Overrides, start_harness
from benchmarks.learning.learner import Learner, create_learners
from benchmarks.learning.results import Result, create_command
from cutlayer.client.classifier import run_head
from cutlayer.client.head_rules import step_head_optimizer

FOUNDER_COUNT, JOINER_COUNT = 32, 16
FOUNDER_STEP_COUNT, JOINER_STEP_COUNT = 200, 150
TEST_COUNT = 500


class PendingLearner(Learner):
    """It sends pending steps, and applies each gradient `delay` updates late."""

    delay = 0

    async def train(self, connection, step_count: int) -> None:
        generator = np.random.default_rng([self.seed, self.step_count])
        unapplied = deque()
        self.head.train()
        for remaining_count in reversed(range(step_count)):
            indices = generator.choice(self.data.indices, self.batch_size, replace=False)
            images, labels = self.data.source.generate_samples(indices)
            activations = run_head(self.head, images, copies_weights=True)
            unapplied.append((activations, await connection.submit_step(activations, labels)))
            while len(unapplied) > min(self.delay, remaining_count):
                activations, step = unapplied.popleft()
                activations.backward(step.gradient)
                self.step_count += 1
                step_head_optimizer(self.optimizer, self.step_count)


def run_experiment(variant: str, seed: int, scale: float, settings: Overrides) -> Result:
    """Train 32 clients on a new tail, and then with 16 joiners."""
    dataset, wire_format, timing = variant.split("-")
    learners = [
        PendingLearner(each.seed, each.data, each.head)
        for each in create_learners(dataset, seed, range(FOUNDER_COUNT + JOINER_COUNT))
    ]
    for learner in learners:
        learner.delay = int(timing == "late")
    overrides = {"clinic.wire_format": wire_format, **settings}
    with start_harness(overrides, server_count=1, worker_count=6) as harness:
        harness.train(learners[:FOUNDER_COUNT], max(1, round(scale * FOUNDER_STEP_COUNT)))
        snapshots = harness.train(learners, max(1, round(scale * JOINER_STEP_COUNT)))
        [scores] = harness.score(learners, snapshots, TEST_COUNT)
        summary = {
            "founders": fmean(scores[:FOUNDER_COUNT]),
            "joiners": fmean(scores[FOUNDER_COUNT:]),
            "batches_per_merge": harness.batches_per_merge,
        }
    return {"summary": summary}


command = create_command(
    "late-gradients",
    [
        f"{dataset}-{method}"
        for dataset in ("synthetic", "fashion")
        for method in ("float32-prompt", "int4-prompt", "int4-late")
    ],
    run_experiment,
)
