"""The default load: activations of trained reference heads."""

import math
from pathlib import Path

import numpy as np
import torch
from safetensors.torch import load_file
from torch import Tensor, nn

from cutlayer.bench.load.workload import NumberedBatch
from cutlayer.protocol.task import TaskSettings
from cutlayer.reference.images import SyntheticClinic
from cutlayer.reference.model import build_head

HEADS_FILE = Path(__file__).with_name("heads.safetensors")
"""Written by experiments/train_load_heads.py. Head number N trained on `SyntheticClinic(N)`."""

HEAD_COUNT = 8
_SAMPLES_PER_HEAD = 256
# Without fresh label noise the tail memorizes the pool, and its loss falls to zero.
_LABEL_NOISE_PROBABILITY = 0.03


class HeadBatchSource:
    """Batches for all clients of one process, each a new random selection from one head's pool.

    Every `seed` has its own images. For a task with another activation shape, each sample's values
    are truncated or repeated, which preserves their distribution.
    """

    def __init__(self, task: TaskSettings, seed: int) -> None:
        self.task = task
        self._generator = np.random.default_rng(seed)
        heads = nn.ModuleList(build_head() for _ in range(HEAD_COUNT)).requires_grad_(False)
        heads.load_state_dict(load_file(HEADS_FILE))
        self._pools = [self._compute_pool(index, head) for index, head in enumerate(heads)]

    def make_batch(self, row: int, number: int, sample_count: int) -> NumberedBatch:
        """Return batch `number` of client number `row`."""
        task, generator = self.task, self._generator
        pool, pool_labels = self._pools[row % HEAD_COUNT]
        sample_count = min(sample_count, task.max_batch_size)
        indices = generator.choice(_SAMPLES_PER_HEAD, sample_count, replace=False)
        classes = np.where(
            generator.random(sample_count) < _LABEL_NOISE_PROBABILITY,
            generator.integers(task.class_count, size=sample_count),
            pool_labels.numpy()[indices],
        )
        labels = torch.from_numpy(classes)
        if task.is_multilabel:
            labels = nn.functional.one_hot(labels, task.class_count).float()
        # The library masks the gradient if it finds a ReLU in the autograd graph, as with a head.
        activations = pool.index_select(0, torch.from_numpy(indices)).relu_()
        return NumberedBatch(number, activations, labels)

    def _compute_pool(self, index: int, head: nn.Module) -> tuple[Tensor, Tensor]:
        indices = self._generator.integers(1 << 32, size=_SAMPLES_PER_HEAD)
        images, labels = SyntheticClinic(index).generate_samples(indices)
        values, shape = head(images).flatten(1), self.task.activation_shape
        size = math.prod(shape)
        values = values.repeat(1, math.ceil(size / values.shape[1]))[:, :size].contiguous()
        return values.view(-1, *shape).requires_grad_(), labels % self.task.class_count
