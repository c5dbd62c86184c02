"""The size, the precision and the versions of stored rows."""

import numpy as np
import pytest
import torch

from cutlayer import Client
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.protocol.task import ReplaySettings, TaskSettings
from cutlayer.replay.quota import Quota, get_quota, is_budget_binding
from cutlayer.replay.rows import RowCodec
from cutlayer.replay.sampling import ReadableBlock
from tests.replay.test_sampling import Cache, predict


def split_block(content, row_count):
    return [row.tobytes() for row in np.frombuffer(content, np.uint8).reshape(row_count, -1)]


def decode_rows(codec, contents):
    rows = codec.parse_rows(contents)
    return codec.mix_rows(rows, rows, np.zeros(len(rows), int))[0]


@pytest.mark.parametrize("indices", [[2], [3, 0, 1]])
@pytest.mark.parametrize("shape", [(64, 256), (8, 8, 256), (16384,)])
def test_large_features_do_not_erase_the_others(shape, indices):
    codec = RowCodec(TaskSettings("", shape, 4), (4,))
    activations = np.random.default_rng(0).standard_normal((4, *shape), np.float32)
    activations[..., :2] *= 1000
    rows = codec.quantize_rows(activations, np.arange(4), indices)
    content = codec.serialize_rows(rows)
    errors = decode_rows(codec, split_block(content, len(rows))) - activations[indices]
    assert errors[..., 2:].std() < 0.2
    assert rows["targets"].argmax(axis=1).tolist() == indices
    assert len(content) < errors.size


@pytest.mark.parametrize("row_count", [1, 2])
@pytest.mark.parametrize("shape", [(64, 256), (64, 16, 16), (16384,)])
def test_shared_offset_does_not_erase_the_rows_of_a_small_batch(shape, row_count):
    codec = RowCodec(TaskSettings("", shape, 4), (4,))
    codec.compresses_rows = True
    activations = 30 + np.random.default_rng(0).standard_normal((row_count, *shape), np.float32)
    content = codec.serialize_rows(codec.quantize_rows(activations, np.arange(row_count)))
    assert np.abs(decode_rows(codec, split_block(content, row_count)) - activations).mean() < 0.3


def test_row_of_a_one_row_batch_does_not_enlarge_its_block():
    codec, generator = RowCodec(TaskSettings("", (64, 16, 16), 3), (3,)), np.random.default_rng(0)
    codec.compresses_rows = True
    activations = generator.standard_normal((8, 64, 16, 16), np.float32).clip(0)
    batches = np.split(activations, [3, 4])
    rows = np.concatenate([codec.quantize_rows(each, np.zeros(len(each), int)) for each in batches])
    codec.add_views(rows, predict, generator)
    content = codec.serialize_rows(rows)
    assert len(content) < activations.size / 2
    assert (decode_rows(codec, split_block(content, 8)) - activations).std(
        axis=(1, 2, 3)
    ).max() < 0.15


@pytest.mark.parametrize("shape", [(64, 256), (64, 16, 16), (16384,)])
def test_rows_of_one_row_batches_keep_their_differences_under_large_shared_offsets(shape):
    codec, generator = RowCodec(TaskSettings("", shape, 3), (3,)), np.random.default_rng(0)
    codec.compresses_rows = True
    offsets = 1000 * generator.standard_normal(shape, np.float32)
    activations = offsets + generator.standard_normal((8, *shape), np.float32)
    rows = np.concatenate([codec.quantize_rows(row[None], np.zeros(1, int)) for row in activations])
    codec.add_views(rows, lambda mixed: np.zeros((len(mixed), 3)), generator)
    assert (
        decode_rows(codec, split_block(codec.serialize_rows(rows), 8)) - activations
    ).std() < 0.3


def test_compressed_feature_map_takes_under_3_bits_and_matches_its_teacher(tmp_path):
    cache = Cache(tmp_path, (256, 14, 14))
    cache.codec.compresses_rows = True
    activations = cache.generator.normal(size=(5, *cache.shape)).clip(0)
    block = cache.add_block("a", 5, activations)
    assert 8 * block.byte_count < 3 * activations.size
    stored = cache.sampler.read_rows("a", ReadableBlock(block, cache.key.secret))
    assert (cache.codec.mix_rows(stored, stored, np.zeros(5, int))[0] - activations).std() < 0.12
    rows = cache.draw_rows(16)
    np.testing.assert_array_equal(rows.teacher_outputs, predict(rows.activations))


@pytest.mark.parametrize(("shape", "group_count"), [((4, 8, 8), 4), ((4, 3, 3), 1), ((5, 16), 5)])
def test_rows_of_releases_0_3_0_and_0_4_0_open_and_are_stored_again_unchanged(shape, group_count):
    fields = [
        ("minimums", "<f4", (group_count, 1)),
        ("scales", "<f4", (group_count, 1)),
        ("targets", "<f4", (3,)),
        ("outputs", "<f4", (4, 3)),
        ("partners", "<u4", (4,)),
        ("boxes", "<u4", (4, len(shape) - 1, 2)),
        ("values", "u1", (group_count, np.prod(shape) // group_count)),
    ]
    old_rows, generator = np.zeros(2, fields), np.random.default_rng(0)
    for name, *_ in fields:
        old_rows[name] = generator.uniform(0, 256, old_rows[name].shape)
    expected = old_rows["values"] * old_rows["scales"] + old_rows["minimums"]
    codec, content = RowCodec(TaskSettings("", shape, 3), (3,)), old_rows.tobytes()
    for _ in range(2):
        contents = split_block(content, 2)
        np.testing.assert_array_equal(decode_rows(codec, contents), expected.reshape(2, *shape))
        rows = codec.parse_rows(contents)
        for name in ("targets", "outputs", "partners", "boxes"):
            np.testing.assert_array_equal(rows[name], old_rows[name])
        content = codec.serialize_rows(rows)


def test_row_of_a_custom_loss_from_release_0_5_0_has_undirected_targets():
    codec = RowCodec(TaskSettings("", (4, 8, 8), 3, "module:function"), (2,))
    rows = codec.quantize_rows(np.ones((1, 4, 8, 8), np.float32), np.ones((1, 2)))
    header = np.arange(8, dtype="<f4").tobytes() + bytes(4 * 4 + 4 * 2 * 2 * 4)
    stored = codec.parse_rows([header + rows["payload"][0]])
    assert stored["targets"].tolist() == [[0.5, 0.5]]
    assert stored["outputs"].ravel().tolist() == list(range(8))
    assert (decode_rows(codec, [codec.serialize_rows(stored)]) == 1).all()


def test_new_row_is_never_mistaken_for_one_without_a_version():
    codec = RowCodec(TaskSettings("", (400,), 3), (3,))
    rows = codec.quantize_rows(np.ones((2, 400), np.float32), np.zeros(2, int), [0])
    rows["payload"][0] += bytes(codec.uncompressed_row_size - len(codec.serialize_rows(rows)))
    assert (decode_rows(codec, [codec.serialize_rows(rows)]) == 1).all()
    rows["payload"][0] = b"\x03"
    with pytest.raises(ValueError, match="payload version"):
        codec.parse_rows([codec.serialize_rows(rows)])


def test_rows_are_compressed_only_if_the_budget_limits_them():
    settings = ReplaySettings(budget_mib=4096, max_samples_per_client=128)
    assert not is_budget_binding(settings, get_quota(settings, {}), 17_000)
    assert is_budget_binding(settings, get_quota(settings, {}), 209_000)
    assert is_budget_binding(settings, Quota(128, 2**20), 17_000)


def test_server_fills_a_small_budget_with_compressed_rows(tmp_path):
    generator = torch.Generator().manual_seed(0)
    with LocalCluster(tmp_path) as cluster, Client(*cluster.join_clients(["a"])) as client:
        cluster.admin.configure({"replay.budget_mib": 0.6})  # It holds 36 uncompressed rows.

        def train_and_count_rows():
            activations = torch.randn(32, 64, 16, 16, generator=generator).relu()
            client.train_step(activations, torch.arange(32) % 10)
            return cluster.admin.get_status().clients[0].cached_samples

        wait_until(lambda: train_and_count_rows() > 90)
        assert "skipped" not in cluster.get_log_file(0).read_text()
