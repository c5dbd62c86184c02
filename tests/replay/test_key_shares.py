import itertools
import os
from pathlib import Path
from unittest.mock import Mock

import pytest

from cutlayer.protocol.errors import FormatVersionError
from cutlayer.protocol.quorum import get_majority
from cutlayer.replay.key_shares import ShareStore, combine_shares, create_key


@pytest.mark.parametrize("server_count", [1, 2, 3, 4, 5])
def test_every_majority_rebuilds_the_key_and_every_share(server_count):
    key = create_key(server_count)
    for indices in itertools.combinations(range(server_count), get_majority(server_count)):
        rebuilt = combine_shares(key.key_id, {i: key.shares[i] for i in indices}, server_count)
        assert rebuilt.secret == key.secret
        assert {i: rebuilt.derive_share(i) for i in range(server_count)} == key.shares


@pytest.mark.parametrize("server_count", [3, 4, 5, 6, 9])
def test_shares_that_remain_after_a_confirmed_leave_do_not_rebuild_the_key(server_count):
    key = create_key(server_count)
    remaining = dict(list(key.shares.items())[get_majority(server_count) :])
    assert combine_shares(key.key_id, remaining, server_count) is None
    assert combine_shares(key.key_id, remaining, 2 * len(remaining) - 1) is None


def test_share_whose_fsync_failed_is_written_again(tmp_path, monkeypatch):
    key, store = create_key(3), ShareStore(tmp_path, 1)
    store.prepare_directory()
    with monkeypatch.context() as patch, pytest.raises(OSError, match="fsync"):
        patch.setattr(os, "fsync", Mock(side_effect=OSError("fsync")))
        store.write_share("a", key)
    assert store.read_share("a", key.key_id) is None
    store.write_share("a", key)
    assert store.read_share("a", key.key_id) == key.shares[1]


def test_damaged_share_or_another_servers_share_counts_as_missing(tmp_path):
    key, store = create_key(3), ShareStore(tmp_path, 1)
    store.write_share("../a", key)
    assert store.read_share("../a", key.key_id) == key.shares[1]
    assert ShareStore(tmp_path, 2).read_share("../a", key.key_id) is None
    [(_, _, name)] = store.list_files()
    path = store.directory / name
    assert key.secret not in path.read_bytes()
    path.write_bytes(bytes(1) + path.read_bytes())
    assert store.read_share("../a", key.key_id) is None


def test_share_is_overwritten_in_place_before_it_is_unlinked(tmp_path):
    key, store = create_key(3), ShareStore(tmp_path, 0)
    store.write_share("a", key)
    path = Path(store.get_path("a", key.key_id))
    os.link(path, tmp_path / "same-inode")
    store.delete_file(path)
    assert store.list_files() == []
    assert set((tmp_path / "same-inode").read_bytes()) == {0}


def test_files_of_another_format_are_refused(tmp_path):
    store = ShareStore(tmp_path, 0)
    store.prepare_directory()
    (store.directory / "00-00.v2").touch()
    with pytest.raises(FormatVersionError, match="format 2"):
        store.prepare_directory()


@pytest.mark.parametrize("template", [".{}.aB3dEf", "{}~", "{}.bak"])
def test_stray_copy_of_a_share_is_listed_under_its_owner(tmp_path, template):
    store, key = ShareStore(tmp_path, 0), create_key(3)
    store.write_share("a", key)
    ((owner_tag, _, name),) = store.list_files()
    (store.directory / name).rename(store.directory / template.format(name))
    for unrelated_name in ("read-me.video", "my-notes.v2.txt"):
        (store.directory / unrelated_name).touch()
    store.prepare_directory()
    assert store.list_files() == [(owner_tag, key.key_id, template.format(name))]
