"""Rows from quantization through views, encryption and files to the sampler."""

from collections import Counter
from pathlib import Path

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from cutlayer.protocol.bfloat16 import view_as_array, view_as_tensor
from cutlayer.protocol.task import TaskSettings
from cutlayer.replay.block_store import BlockStore, encrypt_block, is_block_intact
from cutlayer.replay.key_shares import create_key
from cutlayer.replay.rows import RowCodec
from cutlayer.replay.sampling import ReadableBlock, ReplaySampler


def predict(activations):
    flat = activations.reshape(len(activations), -1)
    return np.stack([flat.sum(axis=1), flat[:, 0], flat[:, -1]], axis=1)


class Cache:
    def __init__(self, directory, shape=(4, 8, 8), loss="cross_entropy"):
        self.generator = np.random.default_rng(0)
        self.shape = shape
        self.codec = RowCodec(TaskSettings("", shape, 3, loss), (3,))
        self.store = BlockStore(directory)
        self.sampler = ReplaySampler(self.codec, self.store, self.generator)
        self.key = create_key(1)
        self.draw_weights = {}

    def add_block(self, client, row_count, activations=None, labels=None):
        if activations is None:
            activations = self.generator.normal(size=(row_count, *self.shape))
        if labels is None:
            labels = np.arange(row_count) % 3
        rows = self.codec.quantize_rows(activations.astype(np.float32), labels)
        self.codec.add_views(rows, predict, self.generator)
        block, content = encrypt_block(self.key, 1, self.codec.serialize_rows(rows), row_count)
        self.store.write_file(client, block.block_id, content)
        self.list_block(client, block)
        return block

    def list_block(self, client, block):
        self.sampler.set_blocks(client, (ReadableBlock(block, self.key.secret),))
        self.draw_weights[client] = 1.0

    def draw_rows(self, row_count):
        return self.sampler.draw_rows(row_count, self.draw_weights)


@pytest.mark.parametrize("shape", [(4, 8, 8), (1,), (40,), (6, 20), (9, 1, 1), (2, 4, 4, 4)])
@pytest.mark.parametrize("row_count", [1, 11, 32])
def test_stored_outputs_are_the_teachers_on_the_replayed_mix(tmp_path, shape, row_count):
    cache = Cache(tmp_path, shape)
    cache.add_block("a", row_count)
    rows = cache.draw_rows(64)
    assert rows.activations.shape == (64, *shape)
    np.testing.assert_array_equal(rows.teacher_outputs, predict(rows.activations))


@pytest.mark.parametrize("magnitude", [0, 1e-6, 1, 3e37])
def test_quantization_error_is_half_a_level_of_each_channel(tmp_path, magnitude):
    cache = Cache(tmp_path)
    limits = np.array([1e-3, 0.1, 1, 4]).reshape(1, 4, 1, 1) * magnitude
    activations = cache.generator.uniform(-1, 1, (1, 4, 8, 8)) * limits
    rows = cache.codec.quantize_rows(activations.astype(np.float32), np.array([0]))
    restored, _ = cache.codec.mix_rows(rows, rows, np.array([0]))
    assert (np.abs(restored - activations) <= limits / 254).all()


@pytest.mark.parametrize("shape", [(5, 8, 6), (9, 1, 1), (7, 2, 2), (1, 6, 20)])
def test_channels_last_bfloat16_gives_the_rows_and_views_of_float32(tmp_path, shape):
    cache, labels, views = Cache(tmp_path, shape), np.arange(3), np.arange(3)
    codec = RowCodec(TaskSettings("", shape, 3), (3,), is_bfloat16=True)
    activations = torch.randn(3, *shape).bfloat16().contiguous(memory_format=torch.channels_last)
    rows = codec.quantize_rows(view_as_array(activations), labels)
    expected_rows = cache.codec.quantize_rows(activations.float().contiguous().numpy(), labels)
    assert codec.serialize_rows(rows) == codec.serialize_rows(expected_rows)
    cache.codec.add_views(rows, predict, cache.generator)
    mixed, expected = (each.mix_rows(rows, rows[::-1], views)[0] for each in (codec, cache.codec))
    np.testing.assert_allclose(view_as_tensor(mixed).float(), expected, rtol=2**-8)


def test_targets_are_mixed_by_area(tmp_path):
    cache = Cache(tmp_path)
    labels = np.arange(32) % 2
    cache.add_block("a", 32, np.ones((32, 4, 8, 8)) * labels[:, None, None, None], labels)
    rows = cache.draw_rows(200)
    np.testing.assert_allclose(rows.targets[:, 1], rows.activations.mean(axis=(1, 2, 3)), atol=1e-6)
    assert np.mean((rows.targets[:, 1] > 0) & (rows.targets[:, 1] < 1)) > 0.2


def test_finding_is_unknown_if_it_is_unknown_in_either_row(tmp_path):
    codec = Cache(tmp_path, loss="multilabel").codec
    labels = np.array([[1, -1, 0], [1, 1, -1]], np.float32)
    rows = codec.quantize_rows(np.zeros((2, 4, 8, 8), np.float32), labels)
    _, targets = codec.mix_rows(rows, rows[::-1], np.zeros(2, int))
    assert targets.tolist() == [[1, -1, -1]] * 2


@pytest.mark.parametrize("expected", [[1, 0, -1], [0.5, 0.5, 1]])
def test_targets_of_a_custom_loss_are_stored(tmp_path, expected):
    cache = Cache(tmp_path, loss="module:function")
    cache.add_block("a", 4, labels=np.array([expected] * 4))
    assert cache.draw_rows(5).targets.tolist() == [expected] * 5


def test_mix_of_a_custom_loss_may_rise_if_either_row_may():
    codec = RowCodec(TaskSettings("", (4,), 3, "module:function"), (4,))
    targets = np.array([[1, 1, 1, 0], [0, 0.5, -1, 0]])
    rows = codec.quantize_rows(np.eye(2, 4, dtype=np.float32), targets)
    assert codec.mix_rows(rows, rows[::-1], np.zeros(2, int))[1].tolist() == [[1, 0.5, -1, 0]] * 2


def test_clients_are_drawn_equally_whatever_they_hold(tmp_path):
    cache = Cache(tmp_path)
    cache.add_block("small", 2)
    cache.add_block("large", 32)
    assert 450 < Counter(cache.draw_rows(1000).owners)["small"] < 550


@pytest.mark.parametrize("row_count", [1, 2, 9, 31])
def test_every_prefix_of_a_block_is_replayable(tmp_path, row_count):
    cache = Cache(tmp_path)
    block = cache.add_block("a", 32)
    block = replace(block, row_count=row_count, byte_count=row_count * block.row_size)
    cache.store.truncate_block("a", block)
    cache.list_block("a", block)
    assert Path(cache.store.get_path("a", block.block_id)).stat().st_size == block.byte_count
    assert len(cache.draw_rows(200).owners) == 200


def swap_rows(content):
    return content[len(content) // 2 :] + content[: len(content) // 2]


@pytest.mark.parametrize("damage", [lambda content: content[::-1], lambda _: b"", swap_rows])
def test_damaged_rows_are_skipped_and_reported(tmp_path, damage):
    cache = Cache(tmp_path)
    cache.add_block("intact", 2)
    block = cache.add_block("damaged", 2)
    content = cache.store.read_block("damaged", block)
    assert is_block_intact(cache.key.secret, block, content)
    assert not is_block_intact(cache.key.secret, block, damage(content))
    cache.store.write_file("damaged", block.block_id, damage(content))
    assert set(cache.draw_rows(50).owners) == {"intact"}
    assert cache.sampler.take_unreadable_clients() == {"damaged"}


def test_clients_are_drawn_by_their_weights(tmp_path):
    cache = Cache(tmp_path)
    for client in ("absent", "active", "unplanned"):
        cache.add_block(client, 4)
    cache.draw_weights = {"absent": 0.3, "active": 0.1, "uncached": 0.6}
    counts = Counter(cache.draw_rows(1000).owners)
    assert dict(counts) == pytest.approx({"absent": 750, "active": 250}, abs=50)


@pytest.mark.parametrize(("row_count", "listed_count"), [(32, 32), (32, 13), (11, 11), (4, 4)])
def test_held_out_rows_are_unmixed_and_no_part_of_them_is_replayed(
    tmp_path, row_count, listed_count
):
    cache = Cache(tmp_path)
    values = np.arange(row_count)
    block = cache.add_block("a", row_count, values.reshape(-1, 1, 1, 1) * np.ones(cache.shape))
    cache.list_block("a", block.truncate_rows(listed_count))

    held_out = cache.sampler.read_held_out_rows("a", 128)
    replayed = cache.draw_rows(2000).activations

    expected = values[3:listed_count:4]
    assert [np.unique(row.round()).item() for row in held_out.activations] == expected.tolist()
    np.testing.assert_array_equal(held_out.teacher_outputs, predict(held_out.activations))
    assert set(np.unique(replayed.round())) == set(range(listed_count)) - set(expected)


def test_a_block_of_an_earlier_release_is_replayed_whole_and_scored(tmp_path, monkeypatch):
    monkeypatch.setattr("cutlayer.replay.rows.find_held_out_rows", lambda n: np.zeros(n, bool))
    cache = Cache(tmp_path)
    cache.add_block("a", 32, np.arange(32).reshape(-1, 1, 1, 1) * np.ones(cache.shape))

    assert len(np.unique(cache.draw_rows(2000).activations.round())) == 32
    scored = cache.sampler.read_held_out_rows("a", 128)
    assert len(scored.owners) == 8
    np.testing.assert_array_equal(scored.teacher_outputs, predict(scored.activations))


def test_held_out_rows_are_drawn_from_the_given_clients(tmp_path):
    cache = Cache(tmp_path)
    for client, row_count in ("a", 12), ("b", 12), ("without-held-out-rows", 3):
        cache.add_block(
            client, row_count, np.arange(row_count).reshape(-1, 1, 1, 1) * np.ones(cache.shape)
        )
    rows = cache.sampler.draw_held_out_rows(200, {"a": 1.0, "without-held-out-rows": 1.0})
    assert set(rows.owners) == {"a"}
    assert set(np.unique(rows.activations.round())) == {3, 7, 11}
    assert cache.sampler.draw_held_out_rows(16, {}) is None
