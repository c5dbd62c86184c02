from pathlib import Path

import pytest
import torch

from cutlayer.protocol.task import load_task
from cutlayer.reference import images
from cutlayer.reference.images import FINDING_NAMES, SyntheticClinic


@pytest.mark.parametrize("multilabel", [False, True])
def test_sample_depends_only_on_the_clinic_and_the_index(multilabel):
    batch = SyntheticClinic(3, multilabel=multilabel).generate_samples([5, 79_999, 0])
    single = SyntheticClinic(3, multilabel=multilabel).generate_samples([79_999])
    other = SyntheticClinic(4, multilabel=multilabel).generate_samples([79_999])
    assert batch.images.shape == (3, 1, 64, 64)
    assert batch.images.dtype == torch.float32
    torch.testing.assert_close(batch.images[1:2], single.images)
    assert torch.equal(batch.labels[1:2], single.labels)
    assert (single.images - other.images).std() > 0.1


def test_test_samples_are_balanced_and_held_out():
    clinic = SyntheticClinic(0, classes=[4, 6, 7])
    test, train = clinic.generate_test_samples(90), clinic.generate_samples(range(300))
    assert test.labels.bincount().tolist() == [0, 0, 0, 0, 30, 0, 30, 30]
    assert set(train.labels.tolist()) == {4, 6, 7}
    assert torch.cdist(test.images.flatten(1), train.images.flatten(1)).min() > 1


def test_clinics_have_different_label_mixes():
    first, second = (SyntheticClinic(seed).generate_samples(range(2000)).labels for seed in (0, 1))
    assert (first.bincount() - second.bincount()).abs().sum() > 400


def test_multilabel_targets_have_rare_findings_and_unknown_labels():
    labels = SyntheticClinic(0, multilabel=True).generate_samples(range(3000)).labels
    prevalences = (labels == 1).float().mean(dim=0)
    assert labels.unique().tolist() == [-1, 0, 1]
    assert 0.08 < (labels == -1).float().mean() < 0.12
    assert 0 < prevalences[-1] < 0.01 < 0.1 < prevalences[0]


def test_multilabel_task_file_names_the_findings():
    task = load_task(Path(images.__file__).with_name("multilabel_task.toml")).task
    assert (task.loss, task.class_names) == ("multilabel", FINDING_NAMES)


@pytest.mark.parametrize("classes", [[], [10], [-1]])
def test_invalid_classes_are_rejected(classes):
    with pytest.raises(ValueError, match="classes is"):
        SyntheticClinic(0, classes=classes)
