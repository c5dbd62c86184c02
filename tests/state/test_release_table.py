import msgspec
import pytest
from msgspec.structs import replace

from cutlayer.protocol.errors import InvalidRequestError
from cutlayer.protocol.releases import (
    MAX_RELEASE_BYTES,
    MAX_RELEASE_COUNT,
    check_release_name,
)
from cutlayer.state.registry import RegistryChanges, SetReleases
from cutlayer.state.release_table import EMPTY_TABLE, ReleaseRecord, ReleaseTable
from cutlayer.state.version import Version


def create_release(name, byte_count=1):
    return ReleaseRecord(name, name[0] * 64, byte_count, 1, 1, 1, 0.0, False, "")


def apply_tables(current, *tables):
    changes = RegistryChanges(Version(1, b"", {}, (), releases=current))
    for table in tables:
        changes.apply(SetReleases(table))
    return changes.releases or current


def test_release_whose_file_was_dropped_cannot_be_confirmed():
    first = EMPTY_TABLE.stage_releases((create_release("a"),))
    second = first.stage_releases((create_release("b"),))
    assert apply_tables(first, second, first.confirm_staged()) == second
    assert apply_tables(second, first.confirm_staged()) == second
    assert second.digests == {"b" * 64}


def test_late_command_does_not_undo_a_deletion():
    confirmed = EMPTY_TABLE.stage_releases((create_release("a"),)).confirm_staged()
    deleted = apply_tables(confirmed, confirmed.delete_release("a"))
    assert apply_tables(deleted, confirmed).confirmed == ()


def test_names_count_and_size_are_limited():
    table = ReleaseTable((create_release("a", MAX_RELEASE_BYTES - 1),))
    assert not table.find_addition_error(create_release("b"))
    assert "never changes" in table.find_addition_error(create_release("a"))
    assert "--delete" in table.find_addition_error(create_release("b", 2))
    table = ReleaseTable(tuple(create_release(str(index)) for index in range(MAX_RELEASE_COUNT)))
    assert "33 releases" in table.find_addition_error(create_release("b"))


@pytest.mark.parametrize("name", ["", " a", "a\nb", "\x1b[2J", "a" * 65, "\udc80"])
def test_invalid_name_is_refused(name):
    with pytest.raises(InvalidRequestError, match="printable"):
        check_release_name(name)


def test_version_without_releases_keeps_its_earlier_encoding():
    assert b"releases" not in msgspec.msgpack.encode(Version(1, b"", {}, ()))
    version = replace(Version(1, b"", {}, ()), releases=ReleaseTable((create_release("a"),)))
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(version), type=Version) == version
