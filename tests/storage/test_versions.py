import os

import pytest

from cutlayer.commit.actions import WriteDelta, WriteSnapshot
from cutlayer.commit.messages import Contribution
from cutlayer.commit.round import merge_round
from cutlayer.protocol.errors import FormatVersionError
from cutlayer.state.registry import RevokeInvitations
from cutlayer.state.version import create_first_version
from cutlayer.storage import versions as store

FIRST = create_first_version("cluster", {"weights": b"\1" * 64}, ())


def create_candidate(epoch):
    contribution = Contribution(1, 1, (), (RevokeInvitations("a"),), b"", 0)
    return merge_round(FIRST, epoch, [(0, contribution)], None, None)[0]


def test_a_snapshot_deletes_only_the_deltas_that_are_not_kept(tmp_path):
    kept, ruled_out = create_candidate(1), create_candidate(2)
    versions = store.VersionStore(tmp_path)
    versions.write(WriteDelta(kept))
    versions.write(WriteDelta(ruled_out))
    versions.write(WriteSnapshot(FIRST, frozenset([kept.digest])))
    assert store.VersionStore(tmp_path).load() == (FIRST, [kept])


@pytest.mark.parametrize(
    "damage",
    [lambda data: b"", lambda data: data[:-1], lambda data: data[:3] + b"\7" + data[4:]],
    ids=["empty", "truncated", "format version"],
)
def test_damaged_files_are_skipped(tmp_path, damage):
    versions = store.VersionStore(tmp_path)
    versions.write(WriteSnapshot(FIRST, frozenset()))
    versions.write(WriteDelta(create_candidate(1)))
    for path in tmp_path.iterdir():
        path.write_bytes(damage(path.read_bytes()))
    assert versions.load() == (None, [])


def test_another_format_version_is_refused(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(store, "FORMAT_VERSION", 3)
        store.VersionStore(tmp_path).write(WriteSnapshot(FIRST, frozenset()))
    with pytest.raises(FormatVersionError, match="format version 3"):
        store.VersionStore(tmp_path).load()


def test_a_new_delta_is_synced_whole_and_then_its_directory(tmp_path, monkeypatch):
    versions, synced = store.VersionStore(tmp_path), []
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.append(os.fstat(descriptor)))
    versions.write(WriteDelta(create_candidate(1)))
    (path,) = tmp_path.iterdir()
    expected = [(each.stat().st_ino, each.stat().st_size) for each in (path, tmp_path)]
    assert [(each.st_ino, each.st_size) for each in synced] == expected
    assert path.stat().st_mode & 0o777 == 0o600


def test_a_second_write_of_a_delta_replaces_its_file_atomically(tmp_path):
    versions, candidate = store.VersionStore(tmp_path / "versions"), create_candidate(1)
    versions.write(WriteDelta(candidate))
    (path,) = (tmp_path / "versions").iterdir()
    path.write_bytes(b"torn")
    os.link(path, tmp_path / "previous")
    versions.write(WriteDelta(candidate))
    assert versions.load() == (None, [candidate])
    assert (tmp_path / "previous").read_bytes() == b"torn"
