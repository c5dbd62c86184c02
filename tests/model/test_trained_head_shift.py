"""A run of negatives leaves the sensitivity of a client whose head trains."""

import pytest
import torch

from cutlayer.model.losses import MultilabelLoss

SEED = 0
DELAY_MARK = pytest.mark.xfail(
    reason="the head gets full gradients until the run is significant",
    raises=AssertionError,
    strict=True,
)


@pytest.mark.parametrize("positive_count", [3, pytest.param(0, marks=DELAY_MARK)])
def test_trained_head_keeps_its_sensitivity(positive_count):
    """The head is a bias, and the tail is the identity. Earlier batches have 3 positives."""
    generator = torch.Generator().manual_seed(SEED)
    loss = MultilabelLoss(balance_labels=True, finding_offsets=True)
    bias = torch.zeros(1, requires_grad=True)
    optimizer = torch.optim.SGD([bias], lr=1.5)
    counts = recent_counts = offsets = ()

    def draw_inputs(labels):
        """Each label's rows have a fixed mean, so that sampling noise hardly moves the head."""
        noise = torch.randn(labels.shape, generator=generator)
        for label in labels.unique():
            noise[labels == label] -= noise[labels == label].mean()
        return labels - 0.5 + noise

    positives, sensitivities = draw_inputs(torch.ones(4096, 1)), []
    for batch_count, batch_positive_count in [(100, 3), (30, positive_count)]:
        labels = (torch.arange(32)[:, None] < batch_positive_count).float()
        for _ in range(batch_count):
            counts = loss.add_label_counts(counts, labels)
            recent_counts = loss.add_recent_counts(recent_counts, labels, counts)
            outputs = draw_inputs(labels) + bias
            logits = loss.add_fitted_offsets(outputs, offsets)
            recent_counts = loss.reset_mispredicted_windows(logits, labels, recent_counts, counts)
            logits = loss.add_label_shifts(logits, labels, recent_counts, counts)
            optimizer.zero_grad()
            loss.compute(logits, labels, torch.tensor(counts).float()).backward()
            optimizer.step()
            offsets = loss.fit_offsets(offsets, outputs.detach(), labels, counts, recent_counts)
        predictions = loss.adjust_predictions(positives + bias, counts, offsets)
        sensitivities.append((predictions > 0).float().mean().item())
    initial, final = sensitivities
    assert final > initial - 0.05, f"the sensitivity fell from {initial:.3f} to {final:.3f}"
