"""What absent clients lose while joiners with 3 of the 10 classes train, and stability."""

from collections.abc import Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from statistics import fmean

import numpy as np
import safetensors.torch
import torch

from experiments.learning.harness import PEAK_MERGE_RATE, Overrides, Snapshot, start_harness
from experiments.learning.learner import Learner, create_learners
from experiments.learning.results import Result, create_command
from experiments.learning.sequential import SequentialTail


@dataclass(frozen=True)
class WaveScenario:
    """Early clients train, then waves of joiners alone, then the last wave and the early clients.

    Step counts are per client. Evaluations in a wave start `min_interval` seconds apart.
    With a `foreign_batch_size`, joiners hold all classes of Fashion-MNIST, in batches of that size.
    """

    early_count: int
    early_step_count: int
    wave_count: int
    wave_size: int
    wave_step_count: int
    return_step_count: int
    test_count: int
    min_interval: float
    server_count: int
    worker_count: int
    overrides: Overrides
    foreign_batch_size: int = 0


_BATCH_NORM: Overrides = {"task.tail": "batch_norm_model:build_tail"}

SCENARIOS = {
    "quiet": WaveScenario(24, 400, 4, 8, 600, 120, 1000, 0.3, 3, 2, {}),
    "peak": WaveScenario(150, 200, 1, 150, 150, 25, 600, 1.5, 3, 8, PEAK_MERGE_RATE),
    "third_absent": WaveScenario(24, 400, 1, 48, 300, 20, 1000, 1.5, 1, 4, PEAK_MERGE_RATE),
    "long": WaveScenario(24, 400, 17, 32, 600, 120, 600, 60.0, 1, 4, {}),
    "short": WaveScenario(24, 200, 1, 8, 200, 20, 600, 1e6, 1, 4, PEAK_MERGE_RATE),
    "few_steps": WaveScenario(16, 300, 3, 4, 30, 20, 600, 1e6, 1, 3, {}),
    "small": WaveScenario(4, 400, 1, 1, 1200, 40, 1000, 1.0, 1, 1, {}),
    "small_batch_norm": WaveScenario(4, 400, 1, 1, 1200, 40, 1000, 1.0, 1, 1, _BATCH_NORM),
    "three_batch_norm": WaveScenario(3, 400, 1, 3, 400, 40, 1000, 0.5, 1, 2, _BATCH_NORM),
    "foreign": WaveScenario(8, 400, 1, 1, 1024, 4, 1000, 1.0, 1, 2, {}, 32),
    "foreign_large_batch": WaveScenario(8, 400, 1, 1, 64, 4, 1000, 1.0, 1, 2, {}, 512),
}


def create_joiners(
    scenario: WaveScenario, dataset: str, seed: int, wave_index: int
) -> list[Learner]:
    first_index = scenario.early_count + wave_index * scenario.wave_size
    indices = range(first_index, first_index + scenario.wave_size)
    if not scenario.foreign_batch_size:
        return create_learners(dataset, seed, indices, is_joiner=True)
    joiners = create_learners("fashion", seed, indices)
    for joiner in joiners:
        joiner.batch_size = scenario.foreign_batch_size
    return joiners


def run_sequentially(scenario: WaveScenario, dataset: str, seed: int) -> Result:
    """Return the joiners' scores with one Adam tail, without replay or a decay of its rate."""
    early = create_learners(dataset, seed, range(scenario.early_count))
    batch_count = scenario.early_count * scenario.early_step_count
    batch_count += scenario.wave_count * scenario.wave_size * scenario.wave_step_count
    tail, scores = SequentialTail(seed, 3e-4, 2 * batch_count), []
    tail.train(early, scenario.early_step_count)
    for wave_index in range(scenario.wave_count):
        joiners = create_joiners(scenario, dataset, seed, wave_index)
        tail.train(joiners, scenario.wave_step_count)
        scores.append(
            fmean(each.score_tails([tail.module], 2 * scenario.test_count)[0] for each in joiners)
        )
    return {"summary": {"joiners": fmean(scores)}, "joiners": scores}


def run_experiment(variant: str, seed: int, scale: float, settings: Overrides) -> Result:
    """Measure the early clients' loss at every evaluation, and each wave's score at its end."""
    scenario_name, dataset, method = variant.split("-")
    scenario = SCENARIOS[scenario_name]
    if method == "sequential":
        return run_sequentially(scenario, dataset, seed)
    overrides = {**scenario.overrides, **settings}
    if method == "no_replay":
        overrides["replay.ratio"] = 0
    if dataset == "multilabel":
        overrides["task.loss"] = "multilabel"

    def scale_steps(step_count: int) -> int:
        return max(1, round(step_count * scale))

    early = create_learners(dataset, seed, range(scenario.early_count))
    curve: list[dict[str, float]] = []
    joiner_scores: list[float] = []
    with (
        start_harness(
            overrides, server_count=scenario.server_count, worker_count=scenario.worker_count
        ) as harness,
        ExitStack() as polling,
    ):
        polling.enter_context(harness.detection.poll_status())
        snapshots = harness.train(early, scale_steps(scenario.early_step_count))
        [before] = harness.score(early, snapshots, scenario.test_count)

        def record_losses(snapshots: Sequence[Snapshot]) -> dict[str, float]:
            scores = harness.score(early, snapshots, scenario.test_count)
            for snapshot, losses in zip(snapshots, np.subtract(before, scores), strict=True):
                harness.detection.losses[snapshot.taken_at] = {
                    str(each.seed): float(loss) for each, loss in zip(early, losses, strict=True)
                }
                tensors = safetensors.torch.load(snapshot.content).values()
                weights = filter(torch.is_floating_point, tensors)
                curve.append(
                    {
                        "samples": snapshot.sample_count,
                        "mean": float(losses.mean()),
                        "worst": float(losses.max()),
                        "norm": torch.nn.utils.get_total_norm(weights).item(),
                    }
                )
            print(variant, curve[-1], flush=True)
            return curve[-1]

        record_losses(snapshots)
        for wave_index in range(scenario.wave_count):
            joiners = create_joiners(scenario, dataset, seed, wave_index)
            snapshots = harness.train(
                joiners, scale_steps(scenario.wave_step_count), min_interval=scenario.min_interval
            )
            end = record_losses(snapshots)
            [scores] = harness.score(joiners, snapshots[-1:], 2 * scenario.test_count)
            joiner_scores.append(fmean(scores))
        polling.close()
        summary = {
            "before": fmean(before),
            "end_mean": end["mean"],
            "end_worst": end["worst"],
            "max_mean": max(point["mean"] for point in curve),
            "max_worst": max(point["worst"] for point in curve),
            "joiners": fmean(joiner_scores),
            "evaluation_count": len(curve) - 1,
            "batches_per_merge": harness.batches_per_merge,
            "detection": harness.detection.summarize(),
        }
        for _ in range(4):
            step_count = scale_steps(scenario.return_step_count // 4)
            snapshots = harness.train(early + joiners, step_count)
            summary["returned_mean"] = record_losses(snapshots)["mean"]
    return {"summary": summary, "curve": curve, "joiners": joiner_scores}


command = create_command(
    "forgetting",
    [
        *(
            f"{scenario}-{dataset}-{method}"
            for scenario in SCENARIOS
            if scenario != "long"
            for dataset in ("synthetic", "fashion", "multilabel")
            for method in ("replay", "no_replay")
            if (scenario, dataset) != ("peak", "multilabel")  # Too short to forget without replay.
            if dataset == "synthetic" or not SCENARIOS[scenario].foreign_batch_size
        ),
        "few_steps-synthetic-sequential",
        "long-synthetic-replay",
    ],
    run_experiment,
)
