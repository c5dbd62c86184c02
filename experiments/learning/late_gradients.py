"""The accuracy of heads whose gradients come one update late, as Trainer's do on a slow link."""

import asyncio
import math
from collections import deque
from statistics import fmean

import numpy as np

from cutlayer.clinic.classifier import run_head
from cutlayer.clinic.head_rules import step_head_optimizer
from cutlayer.clinic.step_pipeline import WeightPredictor
from experiments.learning.harness import Overrides
from experiments.learning.learner import Learner, TailConnection, create_learners
from experiments.learning.results import Result, create_command
from experiments.learning.sequential import SequentialTail

INITIAL_CLIENT_COUNT, JOINER_COUNT = 4, 2
STAGE_STEP_COUNT = 150
TEST_COUNT = 1000

_FIRST_LATE_STEPS = {
    "prompt": math.inf,
    "late": 0,
    "predicted": 0,
    "after_20": 20,
    "after_100": 100,
}


class DelayedLearner(Learner):
    """From `first_late_step` on, it applies each gradient one update late."""

    first_late_step = 0.0
    predicts_weights = False

    async def train(self, connection: TailConnection, step_count: int) -> None:
        generator = np.random.default_rng([self.seed, self.step_count])
        unapplied, predictor = deque(), WeightPredictor(self.head)
        self.head.train()
        for remaining_count in reversed(range(step_count)):
            indices = generator.choice(self.data.indices, self.batch_size, replace=False)
            images, labels = self.data.source.generate_samples(indices)
            if not self.predicts_weights:
                predictor = WeightPredictor(self.head)  # Its first prediction is a plain copy.
            activations = run_head(self.head, images, predictor.predict_weights())
            unapplied.append((activations, await connection.train_step(activations, labels)))
            while len(unapplied) > min(self.step_count >= self.first_late_step, remaining_count):
                activations, reply = unapplied.popleft()
                activations.backward(reply.gradient)
                self.step_count += 1
                step_head_optimizer(self.optimizer, self.step_count)
            await asyncio.sleep(0)


def run_experiment(variant: str, seed: int, scale: float, settings: Overrides) -> Result:
    """Train 4 clients, and then 2 joiners with them, on one sequential tail.

    Both variants of a seed have the same initial weights and batches.
    """
    dataset, timing = variant.split("-")
    learners = [
        DelayedLearner(each.seed, each.data, each.head)
        for each in create_learners(dataset, seed, range(INITIAL_CLIENT_COUNT + JOINER_COUNT))
    ]
    for learner in learners:
        learner.first_late_step = _FIRST_LATE_STEPS[timing]
        learner.predicts_weights = timing != "late"
    step_count = max(1, round(scale * STAGE_STEP_COUNT))
    tail = SequentialTail(seed, 1e-3, step_count * (INITIAL_CLIENT_COUNT + len(learners)))
    tail.train(learners[:INITIAL_CLIENT_COUNT], step_count)
    tail.train(learners, step_count)
    scores = [learner.score_tails([tail.module], TEST_COUNT)[0] for learner in learners]
    founders, joiners = fmean(scores[:INITIAL_CLIENT_COUNT]), fmean(scores[INITIAL_CLIENT_COUNT:])
    return {"summary": {"founders": founders, "joiners": joiners}}


command = create_command(
    "late-gradients",
    [f"{name}-{timing}" for name in ("synthetic", "fashion") for timing in _FIRST_LATE_STEPS],
    run_experiment,
)

if __name__ == "__main__":
    command()
