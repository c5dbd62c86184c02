import torch

from experiments.learning.harness import start_harness
from experiments.learning.learner import compute_score, create_learners


def test_accuracy_ignores_classes_that_the_client_does_not_hold():
    logits = torch.tensor([[1.0, 9.0, 0.0], [0.0, 9.0, 1.0], [0.0, 9.0, 1.0], [0.0, 0.0, 1.0]])
    assert compute_score(logits, torch.tensor([0, 2, 0, 2])) == 75


def test_auroc_ignores_findings_that_never_occur():
    labels = torch.tensor([[1.0, 0.0, 0.0], [0.0, 1.0, 0.0]])
    assert compute_score(torch.tensor([[1.0, 1.0, 5.0], [0.0, 0.0, 0.0]]), labels) == 50


def test_private_heads_learn_the_synthetic_images_through_a_cluster():
    learners = create_learners("synthetic", 0, range(2))
    with start_harness({}, server_count=1, worker_count=1) as harness:
        snapshots = harness.train(learners, 60)
        [scores] = harness.score(learners, snapshots, 200)
    assert [learner.step_count for learner in learners] == [60, 60]
    assert snapshots[-1].sample_count == 60 * (32 + 16)
    assert min(scores) > 30  # Chance is 10.
