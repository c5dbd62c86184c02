import pytest
import torch
from torch.nn import functional

from cutlayer.model.losses import MultilabelLoss, create_builtin_loss, create_loss
from cutlayer.protocol.task import TaskSettings
from cutlayer.replay.shares import MAX_WEIGHT
from cutlayer.tail.replay_loss import ReplayBatch, compute_replay_losses
from tests.tail.harness import (
    TASK_DIRECTORY,
    Harness,
    create_batch,
    create_replay_batch,
    create_task,
)


def create_balanced_loss(name):
    return create_loss(create_task(loss=name, balance_labels=True), TASK_DIRECTORY)


def test_cross_entropy_adds_the_clients_log_label_frequencies():
    harness = Harness(create_task(balance_labels=True))
    batch = create_batch(2, labels=torch.tensor([0, 2]))
    output, _ = harness.train(batch, label_counts=(88, 0, 7))
    logits = harness.module(batch.activations) + torch.tensor([0.9, 0.01, 0.09]).log()
    assert output.label_counts == (89, 0, 8)
    assert output.loss == pytest.approx(functional.cross_entropy(logits, batch.labels).item())


def test_multilabel_counts_positives_then_negatives():
    labels = torch.tensor([[1.0, 0, -1], [1, -1, -1]])
    assert create_balanced_loss("multilabel").add_label_counts((), labels) == (2, 0, 0, 0, 1, 0)


def test_multilabel_masks_unknown_labels_and_favors_rare_positives():
    outputs = torch.zeros(3, 3, requires_grad=True)
    labels = torch.tensor([[1.0, 1, 1], [0, 0, 0], [-1, -1, -1]])
    counts = torch.tensor([500.0, 99, 500, 500, 899, 500])
    create_balanced_loss("multilabel").compute(outputs, labels, counts).backward()
    positive, negative, unknown = outputs.grad
    assert not unknown.any()
    assert positive[0] == pytest.approx(-negative[0])
    assert positive[1] < -2 * negative[1] < 0


def test_multilabel_batch_without_known_labels_has_zero_loss():
    harness = Harness(create_task(loss="multilabel", balance_labels=True))
    output, _ = harness.train(create_batch(labels=torch.full((8, 3), -1.0)))
    assert output.loss == 0
    assert not output.gradient.any()


def test_custom_loss_is_used_as_it_is():
    harness = Harness(create_task(loss="sample_tails:compute_squared_error", balance_labels=True))
    batch = create_batch(labels=torch.ones(8, 3))
    expected_loss = (harness.module(batch.activations) - 1).square().sum().item()
    assert harness.train(batch)[0].loss == pytest.approx(expected_loss)


@pytest.mark.parametrize("name", ["cross_entropy", "multilabel", "torch:dist"])
def test_distillation_is_minimal_at_the_teachers_outputs(name):
    loss, teacher = create_balanced_loss(name), create_replay_batch().teacher_outputs
    outputs = teacher.clone().requires_grad_()
    targets = teacher.softmax(dim=1) if name == "cross_entropy" else (teacher > 0).float()
    counts = torch.ones(8, 6 if name == "multilabel" else 3)
    minimum = loss.compute_distillation(outputs, teacher, targets, counts)
    minimum.sum().backward()
    assert outputs.grad.abs().max() < 1e-5
    assert (loss.compute_distillation(-teacher, teacher, targets, counts) > minimum).all()


@pytest.mark.parametrize(
    ("name", "count_length"), [("cross_entropy", 3), ("multilabel", 6), ("torch:dist", 0)]
)
def test_replay_weights_multiply_each_rows_loss(name, count_length):
    task = create_task(loss=name, balance_labels=True, max_gradient_norm=torch.inf)
    batch = create_batch(labels=None if name == "cross_entropy" else torch.eye(8, 3))
    replay = create_replay_batch(2, count_length=count_length)

    def compute_gradient(*weights):
        replay.weights.copy_(torch.tensor(weights))
        return Harness(task).train(batch, replay)[1] - Harness(task).train(batch)[1]

    first, second = compute_gradient(1, 0), compute_gradient(0, 1)
    assert min(abs(first).max(), abs(second).max(), abs(first - second).max()) > 0.01
    torch.testing.assert_close(compute_gradient(3, 2), 3 * first + 2 * second)


def create_offset_loss(name):
    return create_builtin_loss(TaskSettings("", (1,), 3, name, finding_offsets=True))


def test_finding_that_a_client_never_labels_has_almost_no_gradient():
    loss, outputs = create_offset_loss("multilabel"), torch.full((32, 3), 9.0, requires_grad=True)
    labels = torch.tensor([[0.0, 1, 0], [0, 1, 1]]).repeat(16, 1)
    loss.compute(outputs, labels, torch.tensor(loss.add_label_counts((), labels))).backward()
    never, always, sometimes = outputs.grad.abs().sum(dim=0)
    assert max(never, always) < 0.01 * sometimes


@pytest.mark.parametrize(
    ("positive_count", "expected_shift"), [(5, -2.3), (48, 0), (200, 0), (500, 0), (700, 0.85)]
)
def test_turning_offsets_on_shifts_only_rare_and_very_common_findings(
    positive_count, expected_shift
):
    outputs, counts = torch.zeros(1, 1), (positive_count, 1000 - positive_count)
    before, after = (
        MultilabelLoss(True, (), has_offsets).adjust_predictions(outputs, counts)
        for has_offsets in (False, True)
    )
    assert (after - before).item() == pytest.approx(expected_shift, abs=0.03)


@pytest.mark.parametrize("finding_offsets", [False, True])
def test_predicted_odds_are_inflated_by_the_positive_weight(finding_offsets):
    loss, labels = MultilabelLoss(True, [3.0], finding_offsets), torch.eye(100, 1)
    counts, logit = torch.tensor([10.0, 990]), torch.zeros(1, 1, requires_grad=True)
    optimizer = torch.optim.Rprop([logit])
    for _ in range(100):
        optimizer.zero_grad()
        loss.compute(logit.expand(100, 1), labels, counts).backward()
        optimizer.step()
    odds = loss.adjust_predictions(logit, (10, 990)).exp() / loss.compute_positive_weights(counts)
    assert odds.item() == pytest.approx(1 / 99, rel=1e-3)


@pytest.mark.parametrize(
    ("name", "counts"),
    [("cross_entropy", [0, 500, 500]), ("multilabel", [0, 500, 500, 1000, 500, 500])],
)
def test_replay_does_not_hold_the_logit_of_a_class_that_the_owner_lacks(name, counts):
    outputs, targets = torch.eye(2, 3, requires_grad=True), torch.tensor([[0, 0.5, 0.5]] * 2)
    replay = ReplayBatch(None, torch.zeros(2, 3), targets, torch.tensor([counts] * 2).float(), None)
    compute_replay_losses(create_offset_loss(name), outputs, replay).sum().backward()
    lacked, held = outputs.grad.diagonal()
    assert lacked == 0 < held


BUILTIN_SETTINGS = [
    TaskSettings("", (1,), 3, name, balance_labels=is_balanced, finding_offsets=has_offsets)
    for name, is_balanced, has_offsets in [
        ("cross_entropy", True, False),
        ("cross_entropy", False, False),
        ("multilabel", True, True),
        ("multilabel", True, False),
        ("multilabel", False, False),
    ]
]


def compute_replay_gradient(settings, outputs, teacher_outputs, targets, counts):
    """Return the gradient of one row's `outputs`. `counts` has positives and then negatives."""
    counts = counts if settings.is_multilabel else counts[:3]
    outputs, *columns = (
        torch.tensor([each], dtype=torch.float32)
        for each in (outputs, teacher_outputs, targets, counts)
    )
    replay = ReplayBatch(None, *columns, None)
    compute_replay_losses(
        create_builtin_loss(settings), outputs.requires_grad_(), replay
    ).backward()
    return outputs.grad[0]


@pytest.mark.parametrize("settings", BUILTIN_SETTINGS)
def test_stored_output_of_a_class_that_the_owner_lacks_has_no_effect(settings):
    first, second = (
        compute_replay_gradient(
            settings, [-3, 0, 0], [stored, 1, -1], [0, 1, 0], [0, 5, 5, 10, 5, 5]
        )
        for stored in (-9, 9)
    )
    torch.testing.assert_close(first, second, atol=0, rtol=0)
    assert first[1] < 0


@pytest.mark.parametrize("settings", BUILTIN_SETTINGS[1::2] + BUILTIN_SETTINGS[-1:])
def test_without_offsets_a_row_is_not_given_a_class_that_its_owner_lacks(settings):
    counts = [0, 5, 5, 10, 5, 5]
    assert compute_replay_gradient(settings, [5, 1, 0], [0, 1, 0], [0, 1, 0], counts)[0] > 0.05
    assert compute_replay_gradient(settings, [-1, 1, 0], [0, 1, 0], [0, 1, 0], counts)[0] == 0


@pytest.mark.parametrize("settings", BUILTIN_SETTINGS[2:])
def test_output_of_a_mix_with_a_positive_does_not_fall_to_the_mixed_label(settings):
    assert compute_replay_gradient(settings, [0, 0, 0], [3, 0, 0], [0.5, 0, 0], [5] * 6)[0] < -0.1


@pytest.mark.parametrize("settings", BUILTIN_SETTINGS[2:])
@pytest.mark.parametrize("label_count", [0, 6])
def test_replay_does_not_hold_a_finding_whose_label_is_unknown(settings, label_count):
    counts = [label_count, 200, 200] * 2
    gradient = compute_replay_gradient(settings, [4, 0, 0], [0, 2, 0], [-1, 1, 0], counts)
    assert gradient[0] == 0
    assert gradient[1] < 0


@pytest.mark.parametrize("settings", BUILTIN_SETTINGS)
def test_replay_restores_a_better_stored_output_but_not_a_worse_one(settings):
    def compute_gradient(outputs, teacher_outputs):
        return compute_replay_gradient(settings, outputs, teacher_outputs, [1, 0, 0], [5] * 6)

    untrained, trained = [0, 0, 0], [3, -3, -3]
    improved = compute_gradient(trained, untrained)
    torch.testing.assert_close(improved, compute_gradient(trained, trained))
    assert (
        compute_gradient(untrained, trained)[0] < 2 * compute_gradient(untrained, untrained)[0] < 0
    )


@pytest.mark.parametrize("settings", BUILTIN_SETTINGS[:2])
def test_trained_softmax_is_not_released_toward_the_mixed_label(settings):
    assert (
        compute_replay_gradient(settings, [3, 3, -3], [6, 0, -3], [0.5, 0.5, 0], [5] * 6)[0] < -0.5
    )


@pytest.mark.xfail(reason="without offsets, a joiner's negatives lower a finding", strict=True)
def test_replay_cancels_a_joiners_negatives_without_offsets():
    """The joiner has no positives, and the tail cannot tell its rows from the owner's positives."""
    settings, outputs = BUILTIN_SETTINGS[-1], torch.zeros(1, 3, requires_grad=True)
    create_builtin_loss(settings).compute(outputs, torch.zeros(1, 3), torch.ones(6)).backward()
    positive, negative = (
        compute_replay_gradient(settings, [0, 0, 0], [0, 0, 0], [label] * 3, [5] * 6)
        for label in (1, 0)
    )
    assert (outputs.grad[0] + MAX_WEIGHT * (positive + negative) / 2).max() <= 0
