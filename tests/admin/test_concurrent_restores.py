"""A restore's releases commit with its tail, or not at all."""

import asyncio
import contextlib

import pytest

from cutlayer.admin.client import AsyncAdmin
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.bench.counting.tail import COUNTING_TASK_FILE
from cutlayer.protocol.errors import InvalidRequestError
from cutlayer.protocol.operations import RestoreReply, RestoreRequest
from cutlayer.state.registry import RegistryChanges, RestoreTail, SetReleases
from cutlayer.state.release_table import ReleaseTable
from cutlayer.state.task_state import SUPPORTED_FEATURE_LEVEL
from cutlayer.state.version import Version
from cutlayer.transport.blocking import run_blocking
from tests.admin.harness import run_command


def test_only_the_restore_that_wins_adds_its_releases(tmp_path):
    with LocalCluster(tmp_path / "cluster", 1, COUNTING_TASK_FILE) as cluster:
        wait_until(lambda: cluster.admin.get_status().feature_level == SUPPORTED_FEATURE_LEVEL)
        run_command(cluster, "backup", tmp_path / "without")
        run_command(cluster, "release", "spring")
        run_command(cluster, "backup", tmp_path / "with")

        async def try_restore(name, seen_version):
            admin = AsyncAdmin(cluster.admin_directory)
            request = RestoreRequest((tmp_path / name).read_bytes(), seen_version)
            reply = None
            with contextlib.suppress(InvalidRequestError):
                reply = await admin.call("POST", "/admin/restore", request, RestoreReply, 60)
            await admin.close()
            return reply is not None

        async def restore_both(version):
            return await asyncio.gather(*(try_restore(n, version) for n in ("with", "without")))

        has_release = True
        for _ in range(5):
            if has_release:
                run_command(cluster, "release", "spring", "--delete", "--yes")
            results = run_blocking(restore_both(cluster.admin.get_status().version))
            has_release = "spring" in run_command(cluster, "releases")
            assert results == [has_release, not has_release]


@pytest.mark.parametrize(
    ("earlier_commands", "revision", "is_applied"),
    [
        ([], 1, True),
        ([], 2, False),
        ([SetReleases(ReleaseTable(revision=1))], 1, False),
        ([RestoreTail({"weights": b"1"}, 1, 0)], 1, False),
    ],
)
def test_round_applies_both_tail_and_releases_or_neither(earlier_commands, revision, is_applied):
    changes, table = RegistryChanges(Version(5, b"", {}, ())), ReleaseTable(revision=revision)
    for command in (*earlier_commands, RestoreTail({"weights": b"2"}, 2, 0, releases=table)):
        changes.apply(command)
    changes.apply(RestoreTail({"weights": b"3"}, 3, 0))
    assert (changes.backup_number == 2, changes.releases is table) == (is_applied, is_applied)
