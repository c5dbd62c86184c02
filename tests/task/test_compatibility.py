"""Which servers cooperate, what the code digest covers, and what a session tells a client."""

import msgspec
import pytest
from msgspec.structs import replace

from cutlayer.protocol.records import ServerAddress
from cutlayer.protocol.settings import describe_table
from cutlayer.protocol.task import ClinicSettings, load_task
from cutlayer.server.node.replication.handshake import PEER_PROTOCOL_VERSION, Handshake, Hello
from cutlayer.state.profile import Profile
from cutlayer.storage.task_code import compute_code_digest, read_task_files

LOCAL = Profile({"merge.rule": '"sum"', "merge.learning_rate": "1.0"}, "digest", False, 0)
COMMITTED = replace(LOCAL, is_committed=True, feature_level=1)
OTHER_RATE = replace(LOCAL, settings={"merge.learning_rate": "2.0"})


@pytest.mark.parametrize(
    ("own", "other", "expected_refusal", "expected_own_conflict"),
    [
        (LOCAL, LOCAL, "", ""),
        (LOCAL, OTHER_RATE, "merge.learning_rate is 2.0, not 1.0", ""),
        (COMMITTED, OTHER_RATE, "", ""),
        (OTHER_RATE, COMMITTED, "", ""),
        (COMMITTED, replace(LOCAL, settings={"merge.rule": '"mean"'}), "merge.rule", ""),
        (replace(LOCAL, code_digest="other"), COMMITTED, "", "digest other"),
        (COMMITTED, replace(COMMITTED, supported_feature_level=9, settings={"a.b": "1"}), "", ""),
        (COMMITTED, replace(COMMITTED, supported_feature_level=9, feature_level=9), "", "level 9"),
    ],
)
def test_handshake_compares_profiles(own, other, expected_refusal, expected_own_conflict):
    handshake = Handshake(lambda: own)
    is_accepted = handshake.accept_hello(Hello(1, 0, "control", ServerAddress("a", 1), other))
    assert is_accepted == (not expected_refusal and not expected_own_conflict)
    assert expected_refusal in handshake.refusals.get(1, "")
    assert expected_own_conflict in handshake.own_conflict
    assert bool(handshake.own_conflict) == bool(expected_own_conflict)


@pytest.mark.parametrize(
    ("min_offset", "max_offset", "is_accepted"), [(0, 1, True), (1, 2, False), (-2, -1, False)]
)
def test_protocol_ranges_must_overlap(min_offset, max_offset, is_accepted):
    hello = replace(
        Hello(1, 0, "control", ServerAddress("a", 1)),
        min_protocol_version=PEER_PROTOCOL_VERSION + min_offset,
        protocol_version=PEER_PROTOCOL_VERSION + max_offset,
    )
    assert Handshake(lambda: None).accept_hello(hello) == is_accepted


def test_digest_of_a_built_in_tail_is_the_same_in_every_release():
    assert compute_code_digest(load_task(), {}) == "32cc9a5dab7a79a00d60b3e222688ce2"


def test_digest_covers_files_and_installed_packages(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path / "site")
    task = load_task()
    task = replace(task, task=replace(task.task, tail="installed_tail.model:build"))

    def digest_after_writing(name):
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text("# content")
        return compute_code_digest(task, read_task_files(tmp_path / "task"))

    covered = ["site/installed_tail/__init__.py", "site/installed_tail/layers.py", "task/a/b.csv"]
    digests = list(map(digest_after_writing, covered))
    assert len(set(digests)) == len(covered)
    for name in ("task.toml", "task.toml.orig", "__pycache__/a.pyc", ".a.py.swp", "a.py~"):
        assert digest_after_writing(f"task/{name}") == digests[-1]


def test_later_keys_break_no_client():
    class LaterSettings(ClinicSettings, frozen=True):
        later_key: int = 1

    assert "later_key" not in describe_table(LaterSettings())
    table = describe_table(LaterSettings(batch_size=8, later_key=2))
    assert table["later_key"] == 2
    assert msgspec.convert(table, ClinicSettings) == ClinicSettings(batch_size=8)
