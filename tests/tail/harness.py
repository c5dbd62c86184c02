"""One replica and one merge rule, wired together without a server."""

from pathlib import Path

import numpy as np
import torch

from cutlayer.model.layout import build_tail
from cutlayer.protocol.task import MergeSettings, Task, TaskSettings
from cutlayer.protocol.tensors import Batch
from cutlayer.tail.merge import create_merge_rule
from cutlayer.tail.replay_loss import ReplayBatch
from cutlayer.tail.replica import Replica
from tests.tail.sample_tails import ACTIVATION_SHAPE, CLASS_COUNT

TASK_DIRECTORY = Path(__file__).parent


def create_task(tail="build_plain", loss="cross_entropy", balance_labels=False, **merge_settings):
    settings = TaskSettings(
        f"sample_tails:{tail}", ACTIVATION_SHAPE, CLASS_COUNT, loss, balance_labels=balance_labels
    )
    return Task(settings, merge=MergeSettings(**merge_settings))


def create_batch(row_count=8, seed=0, scale=1.0, labels=None):
    """Return a batch whose class is visible in its activations."""
    generator = torch.Generator().manual_seed(seed)
    classes = torch.randint(CLASS_COUNT, (row_count,), generator=generator)
    activations = torch.randn(row_count, *ACTIVATION_SHAPE, generator=generator)
    activations[torch.arange(row_count), classes] += 0.5
    return Batch(activations * scale, classes if labels is None else labels, "float32", b"")


def create_replay_batch(row_count=8, scale=1.0, weight=0.1, count_length=CLASS_COUNT):
    """The stored outputs fit the targets best, so that they are distilled."""
    outputs = torch.randn(row_count, CLASS_COUNT, generator=torch.Generator().manual_seed(1))
    return ReplayBatch(
        create_batch(row_count, seed=99, scale=scale).activations,
        outputs,
        outputs.softmax(dim=1),
        torch.ones(row_count, count_length),
        torch.full((row_count,), weight),
    )


class Harness:
    def __init__(self, task, device="cpu"):
        torch.manual_seed(5)
        self.task = task
        self.module = build_tail(task, TASK_DIRECTORY)
        self.replica = Replica(task, TASK_DIRECTORY, device)
        self.layout = self.replica.layout
        self.rule = create_merge_rule(task, self.layout)
        self.state = self.rule.create_state(self.layout.flatten_state(self.module.state_dict()))
        self.batch_count = 0
        self.rebase()

    def rebase(self, unmerged_slots=()):
        self.replica.rebase(self.rule.get_training_weights(self.state), unmerged_slots, 0)
        self.replica.load_committed(self.rule.get_weights(self.state))

    def train(self, batch, replay=None, label_counts=()):
        slot = np.full(self.layout.size, np.nan, np.float32)
        output = self.replica.train(batch, label_counts, slot)
        if replay is not None:
            self.replica.train_group([], replay, slot, accumulate=True)
        self.replica.flush_slot()
        return output, slot

    def compute_update(self, slots, replica_count=1, merged_sample_count=0):
        return self.rule.compute_update(
            self.state,
            [self.rule.encode_sum(slot) for slot in slots],
            batch_count=len(slots),
            replica_count=replica_count,
            merged_sample_count=merged_sample_count,
        )

    def merge(self, slots, replica_count=1):
        self.state = self.rule.apply_update(self.state, self.compute_update(slots, replica_count))
        self.batch_count += len(slots)
        self.rebase()

    def run_round(self, *batches):
        self.merge([self.train(batch)[1] for batch in batches])

    def export(self):
        return self.layout.build_state_dict(self.rule.get_weights(self.state), self.batch_count)
