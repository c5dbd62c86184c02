"""Training explains a change of a client's prevalence without the tail or a fitted offset."""

import math

import pytest
import torch

from cutlayer.model.losses import CrossEntropyLoss, MultilabelLoss


class TrackedClient:
    """The ledger's state of a client with one finding, under either built-in loss."""

    def __init__(self, is_softmax):
        self.is_softmax, self.generator = is_softmax, torch.Generator().manual_seed(0)
        self.loss = CrossEntropyLoss(2, True) if is_softmax else MultilabelLoss(True, (), True)
        self.label_counts = self.recent_counts = self.offsets = ()

    def train_rows(self, row_count, prevalence, batch_size=32, logit_error=0.0):
        """Return each batch's shift. The tail's logit is the true one plus `logit_error`."""
        loss, shifts = self.loss, []
        for _ in range(row_count // batch_size):
            labels = (torch.rand(batch_size, 1, generator=self.generator) < prevalence).float()
            noise = torch.randn(batch_size, 1, generator=self.generator)
            outputs = 4 * labels - 2 + 2 * noise + logit_error
            if self.is_softmax:
                outputs, labels = torch.cat([0 * outputs, outputs], dim=1), labels[:, 0].long()
            counts = self.label_counts = loss.add_label_counts(self.label_counts, labels)
            recent = loss.add_recent_counts(self.recent_counts, labels, counts)
            outputs_with_offsets = loss.add_fitted_offsets(outputs, self.offsets)
            recent = self.recent_counts = loss.reset_mispredicted_windows(
                outputs_with_offsets, labels, recent, counts
            )
            shifted = loss.add_label_shifts(outputs_with_offsets, labels, recent, counts)
            shifts.append(get_logit((shifted - outputs_with_offsets)[0].tolist()))
            self.offsets = loss.fit_offsets(self.offsets, outputs, labels, counts, recent)
        return torch.tensor(shifts)


def get_logit(outputs):
    return outputs[-1] - sum(outputs[:-1])


@pytest.fixture(params=[False, True], ids=["multilabel", "cross_entropy"])
def client(request):
    return TrackedClient(request.param)


@pytest.mark.parametrize("batch_size", [4, 32, 256])
@pytest.mark.parametrize(("before", "after"), [(0.01, 0.27), (0.36, 0.01), (0.08, 0), (0.08, 1)])
def test_change_of_prevalence_does_not_move_the_offset(client, before, after, batch_size):
    client.train_rows(6144, before)
    client.train_rows(1024, after, batch_size)
    assert get_logit(client.offsets) == pytest.approx(0, abs=0.3)


@pytest.mark.parametrize("batch_size", [1, 32, 512])
@pytest.mark.parametrize("prevalence", [0, 0.01, 0.5, 1])
def test_shuffled_rows_are_rarely_shifted(client, prevalence, batch_size):
    assert client.train_rows(300 * batch_size, prevalence, batch_size).count_nonzero() <= 3


def test_shift_is_the_difference_of_the_log_odds(client):
    client.train_rows(9728, 0.1, batch_size=512)
    shift = client.train_rows(512, 0.5)[-1]
    assert shift == pytest.approx(-math.log(0.12 / 0.88), abs=0.3)


DELAY_MARK = pytest.mark.xfail(reason="chance explains the first batch of one label", strict=True)


@pytest.mark.parametrize("batch_index", [pytest.param(0, marks=DELAY_MARK), 3])
def test_supplement_of_negatives_is_shifted_early(client, batch_index):
    client.train_rows(6144, 0.1)
    assert client.train_rows(128, 0)[batch_index] < -1


def test_supplement_of_false_positives_keeps_its_gradient(client):
    client.train_rows(6144, 0.1)
    assert not client.train_rows(256, 0, logit_error=4).any()


def test_offset_cancels_a_constant_error_during_a_shift(client):
    client.train_rows(4096, 0.05)
    client.train_rows(4096, 0.5, logit_error=2)
    assert get_logit(client.offsets) == pytest.approx(-2, abs=0.3)
