"""Whether the weight norm levels off: many merges of a tiny tail, in one process."""

from pathlib import Path

import numpy as np
import torch
from torch import nn

from cutlayer.protocol.settings import change_settings, format_value
from cutlayer.protocol.task import convert_task
from cutlayer.protocol.tensors import Batch
from cutlayer.tail.merge import create_merge_rule
from cutlayer.tail.replica import Replica
from experiments.learning.results import Result, create_command

WIDTH = 32
CLASS_COUNT = 10
MERGE_COUNT = 200_000
LEARNING_RATE = 0.011
"""Three times the rate of a merge of 150 batches at the default floor."""


def build_tail() -> nn.Module:
    return nn.Sequential(
        *(nn.Linear(WIDTH, WIDTH), nn.GroupNorm(2, WIDTH), nn.ReLU()),
        *(nn.Linear(WIDTH, WIDTH), nn.ReLU(), nn.Linear(WIDTH, CLASS_COUNT)),
    )


def run_experiment(variant: str, seed: int, scale: float, settings: dict[str, float]) -> Result:
    """Merge 200,000 fresh batches one by one, and record each tensor's root mean square."""
    torch.manual_seed(seed)
    tables = {
        "task": {
            "tail": f"{__name__}:build_tail",
            "activation_shape": [WIDTH],
            "class_count": CLASS_COUNT,
            "balance_labels": False,
        },
        "merge": {"rule": variant, "learning_rate": LEARNING_RATE, "min_decay_factor": 1},
    }
    changes = {key: format_value(value) for key, value in settings.items()}
    task = convert_task(change_settings(tables, changes))
    replica = Replica(task, Path())
    layout, teacher = replica.layout, torch.randn(WIDTH, CLASS_COUNT)
    rule, slot = create_merge_rule(task, layout), np.zeros(layout.size, np.float32)
    state = rule.create_state(layout.flatten_state(build_tail().state_dict()))
    history: dict[str, list[float]] = {entry.names[0]: [] for entry in layout.parameters}
    for _ in range(20):
        losses = []
        for _ in range(max(1, round(MERGE_COUNT * scale / 20))):
            activations = torch.randn(32, WIDTH)
            labels = (activations @ teacher).softmax(dim=1).multinomial(1).flatten()
            replica.rebase(rule.get_weights(state), [], 0)
            losses.append(replica.train(Batch(activations, labels, "float32", b""), (), slot).loss)
            update = rule.compute_update(
                state,
                [rule.encode_sum(slot)],
                batch_count=1,
                replica_count=1,
                merged_sample_count=0,
            )
            if update is None:
                raise OverflowError(f"a merge is not finite after {history}")
            state = rule.apply_update(state, update)
        history.setdefault("loss", []).append(float(np.mean(losses)))
        for name, values in layout.build_state_dict(rule.get_weights(state), 0).items():
            history[name].append(values.square().mean().sqrt().item())
    return {"summary": {name: values[4::5] for name, values in history.items()}, "history": history}


command = create_command("weight-norm", ["muon", "adamw"], run_experiment)
