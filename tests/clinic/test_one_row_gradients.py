"""One row gets the gradient of two copies, whatever memory format reaches a normalization."""

import pytest
import torch
from torch import nn
from torch.utils.data import TensorDataset

from cutlayer import Trainer
from cutlayer.clinic.classifier import run_head
from cutlayer.clinic.offline_model import finetune_head
from tests.clinic.test_classifier import describe_task
from tests.clinic.test_trainer import LedgerClient, train
from tests.tail.test_comparison import build_batch_norm_before_tokens


def test_head_gets_the_right_gradient_from_tokens():
    torch.manual_seed(0)
    head, image = build_batch_norm_before_tokens()[:3], torch.randn(1, 4, 6, 6)
    gradient = torch.randn(1, 16, 8)
    actual, expected = (
        torch.autograd.grad(run_head(head, rows), head[0].weight, each)
        for rows, each in [
            (image, gradient),
            (image.repeat(2, 1, 1, 1), gradient.repeat(2, 1, 1) / 2),
        ]
    )
    torch.testing.assert_close(actual, expected)


def test_finetuning_gets_the_right_gradient_from_the_tail():
    def compute_gradient(row_count):
        torch.manual_seed(0)
        head, tail, gradients = nn.Conv2d(1, 4, 1), build_batch_norm_before_tokens(), []
        head.weight.register_hook(lambda gradient: gradients.append(gradient.clone()))
        images = torch.randn(1, 1, 6, 6).repeat(row_count, 1, 1, 1)
        dataset = TensorDataset(images, torch.zeros(row_count, dtype=torch.int64))
        finetune_head(description, head, tail, dataset, epochs=1)
        return gradients[0]

    description = describe_task(
        activation_shape=(4, 6, 6), class_count=3, class_names=(), balance_labels=False
    )
    torch.testing.assert_close(compute_gradient(1), compute_gradient(2))


@pytest.mark.parametrize("overlap_steps", [False, True])
@pytest.mark.parametrize(("batch_size", "row_counts"), [(2, [2, 2, 2, 2, 1]), (4, [4, 3, 2])])
def test_head_with_batch_statistics_trains_a_last_batch_of_one_image(
    tmp_path, overlap_steps, batch_size, row_counts
):
    ledger = LedgerClient(tmp_path, overlap_steps)
    trainer = Trainer(ledger, nn.Sequential(nn.Linear(1, 2), nn.BatchNorm1d(2)))
    summary = train(ledger, range(9), batch_size=batch_size, trainer=trainer)
    assert (summary.completed_epochs, summary.trained_samples) == (2, 18)
    assert list(map(len, ledger.batches)) == 2 * row_counts
    samples = ledger.list_samples()
    assert sorted(samples[:9]) == sorted(samples[9:]) == list(range(9))


@pytest.mark.parametrize("image_count", [2, 33])
def test_finetuning_with_batch_statistics_counts_and_trains_any_number_of_images(image_count):
    torch.manual_seed(0)
    description = describe_task(activation_shape=(4,), class_count=3, class_names=())
    assert description.default_batch_size == 32
    head = nn.Sequential(nn.Linear(1, 4), nn.BatchNorm1d(4))
    dataset = TensorDataset(torch.randn(image_count, 1), torch.arange(image_count) % 3)
    assert sum(finetune_head(description, head, nn.Linear(4, 3), dataset, epochs=2)) == image_count
    assert head[1].num_batches_tracked == 2
