import shutil
import time

import pytest

from cutlayer.commit import store
from cutlayer.commit.actions import WriteDelta, WriteSnapshot
from cutlayer.commit.messages import Contribution
from cutlayer.commit.registry import RevokeInvitations
from cutlayer.commit.round import merge_round
from cutlayer.commit.version import Tip, create_first_version
from cutlayer.protocol.errors import FormatVersionError
from cutlayer.server.disk_identity import get_file_identity

FIRST = create_first_version("cluster", {"weights": b"\1" * 64}, ())
FIRST_TIP = Tip(0, FIRST.digest)


def create_candidate(epoch):
    contribution = Contribution(1, 1, (), (RevokeInvitations("a"),), b"", 0)
    return merge_round(FIRST, epoch, [(0, contribution)], None, None)[0]


def test_a_snapshot_deletes_only_the_deltas_that_are_not_kept(tmp_path):
    kept, ruled_out = create_candidate(1), create_candidate(2)
    versions = store.VersionStore(tmp_path)
    versions.write(WriteDelta(kept))
    versions.write(WriteDelta(ruled_out))
    versions.write(WriteSnapshot(FIRST, frozenset([kept.digest]), FIRST_TIP))
    assert store.VersionStore(tmp_path).load() == (FIRST, [kept])


@pytest.mark.parametrize(
    "damage",
    [lambda data: b"", lambda data: data[:-1], lambda data: data[:3] + b"\7" + data[4:]],
    ids=["empty", "truncated", "format version"],
)
def test_damaged_files_are_skipped(tmp_path, damage):
    versions = store.VersionStore(tmp_path)
    versions.write(WriteSnapshot(FIRST, frozenset(), FIRST_TIP))
    versions.write(WriteDelta(create_candidate(1)))
    for path in tmp_path.iterdir():
        path.write_bytes(damage(path.read_bytes()))
    assert versions.load() == (None, [])


def test_the_tip_names_the_last_write_unless_it_is_a_copy(tmp_path):
    write = WriteDelta(create_candidate(1))
    versions = store.VersionStore(tmp_path / "original", get_file_identity)
    assert versions.load_tip() is None
    versions.write(WriteSnapshot(FIRST, frozenset(), FIRST_TIP))
    versions.write(write)
    assert versions.load_tip() == write.tip

    time.sleep(0.02)  # Creation times have the resolution of a kernel tick.
    shutil.copytree(tmp_path / "original", tmp_path / "copy")
    copy = store.VersionStore(tmp_path / "copy", get_file_identity)
    assert copy.load_tip() is None
    copy.write_tip(copy.load_tip(is_copy_trusted=True))
    assert copy.load_tip() == write.tip
    copy.remove_tip()
    assert copy.load_tip(is_copy_trusted=True) is None


def test_another_format_version_is_refused(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(store, "FORMAT_VERSION", 2)
        store.VersionStore(tmp_path).write(WriteSnapshot(FIRST, frozenset(), FIRST_TIP))
    with pytest.raises(FormatVersionError, match="format version 2"):
        store.VersionStore(tmp_path).load()
