"""The measure tells heads that leak from heads that do not, and withholds what it cannot tell."""

import pytest
import torch
from torch import nn
from torch.nn import functional

from cutlayer.clinic.leakage import decoders
from cutlayer.clinic.leakage.measurement import (
    compute_ssim,
    find_reidentified,
    measure_leakage,
    observe_activations,
)
from cutlayer.clinic.leakage.report import describe_verdict, list_table_rows
from cutlayer.protocol.task import TaskSettings
from cutlayer.protocol.tensors import decode_batch, encode_batch


@pytest.fixture(autouse=True)
def shorten_training(monkeypatch):
    monkeypatch.setattr(decoders, "STEP_COUNT", 60)
    torch.manual_seed(0)


def create_images(count, size=8):
    """All images share a strong pattern, as films do, so the mean image has a high SSIM."""
    variation = functional.interpolate(torch.randn(count, 1, 4, 4), size, mode="bilinear")
    return 2 * torch.arange(size).remainder(2) + 0.5 * variation


def split_patches(images):
    return functional.pixel_unshuffle(images, 2)


def split_tokens(images):
    return functional.pad(split_patches(images).flatten(2).mT, (0, 0, 1, 0))


LEAKING_HEADS = {
    "grid": split_patches,
    "tiny_gain_and_offset": lambda images: 1e-4 * split_patches(images) + 3,
    "channels_last": lambda images: split_patches(images).repeat(1, 2, 1, 1).permute(0, 2, 3, 1),
    "tokens": split_tokens,
    "shuffled_vector": lambda images: images.flatten(1)[:, torch.randperm(64)],
    "large_odd_grid": lambda images: functional.interpolate(images, (19, 35), mode="bilinear"),
}
PRIVATE_HEADS = {
    "constant": lambda images: torch.ones(len(images), 4, 4, 4),
    "noise": lambda images: torch.randn(len(images), 4, 4, 4),
    "other_images": lambda images: split_patches(images[torch.randperm(len(images))]),
}


@pytest.mark.parametrize("name", LEAKING_HEADS)
def test_both_decoders_find_a_leak_in_each_layout(name):
    images = create_images(200)
    scores = measure_leakage(LEAKING_HEADS[name](images), images).scores
    assert scores.verdict == "reidentified"
    assert scores.baseline.reidentification_rate == 0.01
    for score in scores.decoders.values():
        assert score.reidentification_rate > 0.9 and score.ssim > scores.baseline.ssim


@pytest.mark.parametrize("name", PRIVATE_HEADS)
def test_head_that_reveals_nothing_scores_as_the_baseline_despite_a_high_ssim(name):
    images = create_images(500)
    scores = measure_leakage(PRIVATE_HEADS[name](images), images).scores
    assert scores.verdict == "not_detected"
    assert "does not show that the activations are private" in describe_verdict(scores)
    for score in scores.decoders.values():
        assert score.reidentification_rate < 0.02 and score.ssim > 0.8


def test_convolutional_decoder_finds_a_leak_that_is_not_linear():
    images = create_images(500) + 3
    signs = torch.randint(2, (500, 1, 4, 4)) * 2 - 1
    scores = measure_leakage(signs * split_patches(images), images).scores
    assert scores.verdict == "reidentified" and scores.best_decoder == "convolutional"
    assert scores.decoders["linear"].reidentification_rate < 0.03


def test_few_images_support_no_rate_and_no_negative_verdict():
    images = create_images(498)
    scores = measure_leakage(split_patches(images[:39]), images).scores
    assert scores.verdict == "too_few_images"
    assert {row[1:] for row in list_table_rows(scores)} == {("withheld",) * 3}
    scores = measure_leakage(split_patches(images[:40]), images).scores
    assert (scores.verdict, scores.test_count, scores.candidate_count) == ("reidentified", 20, 249)
    assert measure_leakage(torch.randn(498, 4), images).scores.verdict == "too_few_images"


def test_faint_reconstruction_has_a_low_ssim_and_is_reidentified():
    images = create_images(50)
    assert compute_ssim(images, images) == pytest.approx(1)
    assert compute_ssim(0.01 * images, images) < 0.1
    assert find_reidentified(0.01 * images, images).all()
    assert not find_reidentified(images.roll(1, 0), images).any()
    assert not find_reidentified(torch.zeros_like(images), images).any()


@pytest.mark.parametrize("loss", ["cross_entropy", "multilabel", "losses:compute"])
def test_observed_activations_are_those_that_a_server_decodes_up_to_a_limit(loss):
    head, images = nn.Sequential(nn.Conv2d(1, 16, 3), nn.ReLU()), create_images(96)
    task = TaskSettings(tail="tails:build", activation_shape=(16, 6, 6), class_count=2, loss=loss)
    exact, _ = observe_activations(head, images.split(32), task, "float32")
    lossy, seen = observe_activations(head, images.split(32), task, "int4", max_byte_count=1)
    body = encode_batch(exact[:32], torch.zeros(32, dtype=torch.int64), "int4")
    server_task = TaskSettings(tail="tails:build", activation_shape=(16, 6, 6), class_count=2)
    assert lossy[:32].equal(decode_batch(bytearray(body), server_task, labeled=True).activations)
    assert len(lossy) == 64 and not lossy.equal(exact[:64]) and seen.equal(images)
    assert len(observe_activations(head, images.split(32), task, "int8", max_seconds=0)[0]) == 64
