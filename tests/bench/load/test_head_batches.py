from pathlib import Path

import pytest
import torch

from cutlayer.bench.load.head_batches import HEAD_COUNT, HeadBatchSource
from cutlayer.protocol.task import REFERENCE_TASK_FILE, load_task
from cutlayer.protocol.tensors import decode_batch, encode_batch

RESNET_TASK_FILE = Path(__file__).parents[2] / "examples" / "release_0_3_0" / "task.toml"


@pytest.mark.parametrize("task_file", [REFERENCE_TASK_FILE, RESNET_TASK_FILE])
def test_batches_are_valid_distinct_and_request_masked_gradients(task_file):
    task = load_task(task_file).task
    source, activation_bytes = HeadBatchSource(task, seed=0), set()
    for number in range(10 * HEAD_COUNT):
        _, activations, labels = source.make_batch(number, number, 8)
        batch = decode_batch(encode_batch(activations, labels, "sparse"), task, labeled=True)
        assert 0.15 < batch.gradient_mask.mean() < 0.65
        activation_bytes.add(batch.activations.numpy().tobytes())
    assert len(activation_bytes) == 10 * HEAD_COUNT


def test_processes_share_no_sample():
    sources = [HeadBatchSource(load_task().task, seed) for seed in range(2)]
    samples = torch.cat([source.make_batch(0, 0, 256).activations for source in sources])
    assert len({sample.numpy(force=True).tobytes() for sample in samples}) == 512


def test_a_public_head_replaces_the_reference_heads_and_keeps_its_negative_values():
    task = load_task().task
    head = torch.nn.Conv2d(1, task.activation_shape[0], 4, 4).requires_grad_(False)
    head.weight.zero_()
    head.bias.fill_(-2)
    _, activations, _ = HeadBatchSource(task, 0, head).make_batch(3, 0, 64)
    assert torch.equal(activations, torch.full((64, *task.activation_shape), -2.0))
