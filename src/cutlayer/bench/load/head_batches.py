"""The default load: activations of trained heads."""

import math
import time
from pathlib import Path

import numpy as np
import torch
from safetensors.torch import load, load_file
from torch import Tensor, nn

from cutlayer.bench.load.workload import BUSY_BATCH_SIZES, NumberedBatch
from cutlayer.client.async_client import AsyncClient
from cutlayer.model.graph import build_graph_module
from cutlayer.protocol.api import SessionReply
from cutlayer.protocol.task import TaskSettings
from cutlayer.reference.images import SyntheticClinic
from cutlayer.reference.model import build_head

HEADS_FILE = Path(__file__).with_name("heads.safetensors")
"""Written by experiments/train_load_heads.py. Head number N trained on `SyntheticClinic(N)`."""

HEAD_COUNT = 8
_SAMPLES_PER_HEAD = 256
_MAX_POOL_SECONDS = 5.0
"""After this long, a pool that holds the largest batch stops growing."""
# Without fresh label noise the tail memorizes the pool, and its loss falls to zero.
_LABEL_NOISE_PROBABILITY = 0.03


class HeadBatchSource:
    """Batches for all clients of one process, each a new random selection from one head's pool.

    Every `seed` has its own images. Without a `public_head` the reference heads are used, and for
    another activation shape their values are truncated or repeated.
    """

    def __init__(self, task: TaskSettings, seed: int, public_head: nn.Module | None = None) -> None:
        self.task = task
        self._generator = np.random.default_rng(seed)
        heads = [public_head] if public_head else _load_reference_heads()
        self._pools = [self._compute_pool(index, head) for index, head in enumerate(heads)]
        self._ends_with_relu = all(pool.min() >= 0 for pool, _ in self._pools)

    def make_batch(self, row: int, number: int, sample_count: int) -> NumberedBatch:
        """Return batch `number` of client number `row`."""
        task, generator = self.task, self._generator
        pool, pool_labels = self._pools[row % len(self._pools)]
        sample_count = min(sample_count, task.max_batch_size)
        indices = generator.choice(len(pool), sample_count, replace=False)
        classes = np.where(
            generator.random(sample_count) < _LABEL_NOISE_PROBABILITY,
            generator.integers(task.class_count, size=sample_count),
            pool_labels.numpy()[indices],
        )
        labels = torch.from_numpy(classes)
        if task.is_multilabel:
            labels = nn.functional.one_hot(labels, task.class_count).float()
        # The library masks the gradient if it finds a ReLU in the autograd graph, as with a head.
        activations = pool.index_select(0, torch.from_numpy(indices))
        activations = activations.relu_() if self._ends_with_relu else activations
        return NumberedBatch(number, activations, labels)

    def _compute_pool(self, index: int, head: nn.Module) -> tuple[Tensor, Tensor]:
        indices = self._generator.integers(1 << 32, size=_SAMPLES_PER_HEAD)
        images, labels = SyntheticClinic(index).generate_samples(indices)
        chunks, deadline = [], time.monotonic() + _MAX_POOL_SECONDS
        for chunk in torch.split(images, max(BUSY_BATCH_SIZES)):
            chunks.append(head(chunk).flatten(1))
            if time.monotonic() > deadline:
                break
        values, shape = torch.cat(chunks), self.task.activation_shape
        size = math.prod(shape)
        values = values.repeat(1, math.ceil(size / values.shape[1]))[:, :size].contiguous()
        return values.view(-1, *shape).requires_grad_(), labels % self.task.class_count


async def fetch_public_head(client: AsyncClient, session: SessionReply) -> nn.Module | None:
    """Return the pretrained head of a task from `cutlayer split`, for synthetic images."""
    files = session.public_files
    if not (files.head and files.head_weights):
        return None
    head = build_graph_module(await client.download_file(files.head))
    head.load_state_dict(load(await client.download_file(files.head_weights)))
    resizing = nn.Upsample(session.clinic.image_size, mode="bilinear")
    return nn.Sequential(resizing, head).eval().requires_grad_(False)


def _load_reference_heads() -> list[nn.Module]:
    heads = nn.ModuleList(build_head() for _ in range(HEAD_COUNT)).requires_grad_(False)
    heads.load_state_dict(load_file(HEADS_FILE))
    return list(heads)
