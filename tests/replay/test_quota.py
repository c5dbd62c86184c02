import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from cutlayer.protocol.cache_records import BlockRef, CacheCommand, Erasure
from cutlayer.protocol.records import ClientRecord
from cutlayer.protocol.task import ReplaySettings
from cutlayer.replay.block_store import encrypt_block
from cutlayer.replay.key_shares import create_key
from cutlayer.replay.quota import Quota, QuotaPolicy, get_quota
from experiments.cache_year import count_violations, simulate_year

ROW_SIZE = 2**14


def make_command(client, step_id, row_count=32):
    block = BlockRef(f"{client}{step_id}", "key", step_id, row_count, row_count * ROW_SIZE)
    return CacheCommand(client, block)


def apply_commands(cache, commands, budget_rows=4096, ratio=0.25, **states):
    replay = ReplaySettings(ratio, budget_rows * ROW_SIZE / 2**20, max_samples_per_client=128)
    clients = {name: ClientRecord(state, "", 0) for name, state in states.items()}
    changes = QuotaPolicy(replay).update_cache(cache, clients, commands)
    return {name: entry for name, entry in (cache | changes).items() if entry}


def list_blocks(entry):
    return [(block.step_id, block.row_count) for block in entry.blocks]


def test_busy_client_evicts_only_its_own_oldest_blocks():
    commands = [make_command("quiet", 1), *(make_command("busy", step) for step in range(1, 50))]
    cache = apply_commands({}, commands, quiet="active", busy="active")
    assert list_blocks(cache["quiet"]) == [(1, 32)]
    assert list_blocks(cache["busy"]) == [(46, 32), (47, 32), (48, 32), (49, 32)]


@pytest.mark.parametrize(
    ("budget_rows", "expected"), [(100, [(1, 18), (2, 32)]), (10, [(2, 5)]), (1, [])]
)
def test_join_shrinks_an_absent_client_to_exactly_its_share(budget_rows, expected):
    cache = apply_commands({}, [make_command("a", 1), make_command("a", 2)], a="active")
    cache = apply_commands(cache, [], budget_rows, a="suspended", b="active")
    assert list_blocks(cache["a"]) == expected


def test_replaced_block_is_not_listed_again_by_a_retry():
    key = create_key(3)

    def create_block(replaced_block_id=""):
        return encrypt_block(key, 1, bytes(32), 32, replaced_block_id)[0]

    original, sibling = create_block(), create_block()
    first = create_block(original.block_id)
    second = create_block(first.block_id)
    commands = [CacheCommand("a", each) for each in (original, first, second, original, sibling)]
    blocks = apply_commands({}, commands, a="active")["a"].blocks
    assert [block.block_id for block in blocks] == [second.block_id, sibling.block_id]


def test_evicted_block_is_not_listed_again_when_the_quota_grows():
    commands = [make_command("a", 1), make_command("a", 2)]
    cache = apply_commands({}, commands, 20, a="active")
    assert apply_commands(cache, commands, a="active") == cache


def test_leave_keeps_only_erasures_and_refuses_late_blocks():
    cache = apply_commands({}, [make_command("a", 1)], a="active")
    erasures = [CacheCommand("a", erasure=Erasure(0, time)) for time in (5.0, 6.0)]
    assert apply_commands(cache, erasures, a="active") == cache
    assert apply_commands(cache, [], a="left") == {}
    cache = apply_commands(cache, [*erasures, make_command("a", 2)], a="left")
    assert (cache["a"].blocks, cache["a"].erasures) == ((), (Erasure(0, 5.0),))


def test_lost_blocks_are_unlisted():
    cache = apply_commands({}, [make_command("a", 1), make_command("a", 2)], a="active")
    cache = apply_commands(cache, [CacheCommand("a", lost_block_ids=("a2",))], a="active")
    assert (list_blocks(cache["a"]), cache["a"].row_count) == ([(1, 32)], 32)


def test_nothing_is_listed_for_ratio_zero_or_an_unknown_client():
    assert apply_commands({}, [make_command("a", 1)], ratio=0, a="active")["a"].blocks == ()
    assert apply_commands({}, [make_command("b", 1)], a="active") == {}


@settings(derandomize=True, deadline=None)
@given(
    st.lists(st.tuples(st.sampled_from("ab"), st.integers(1, 20), st.integers(1, 32))),
    st.integers(1, 400),
)
def test_resubmission_changes_nothing_and_the_budget_holds(arguments, budget_rows):
    commands = [make_command(*item) for item in arguments]
    cache = {}
    for command in commands:
        cache = apply_commands(cache, [command], budget_rows, a="active", b="active")
        assert sum(entry.byte_count for entry in cache.values()) <= budget_rows * ROW_SIZE
    assert apply_commands(cache, commands, budget_rows, a="active", b="active") == cache


def test_simulated_year_holds_the_budget_and_every_share():
    days = simulate_year(30, budget_mib=20, seed=1)
    assert not any(count_violations(days, 20).values())
    assert days[-1]["share"] < 64 and days[-1]["cache_mib"] > 18


def test_eviction_of_a_round_that_never_committed_is_repeated():
    cache = apply_commands({}, [make_command("a", 1, 32)], a="active")
    policy = QuotaPolicy(ReplaySettings(max_samples_per_client=8))
    clients = {"a": ClientRecord("active", "", 0)}
    for _ in range(2):
        assert policy.update_cache(cache, clients, [])["a"].row_count == 8


class NeverEvictAbsentClients(QuotaPolicy):
    def update_cache(self, cache, clients, commands):
        changes = super().update_cache(cache, clients, commands)
        return {each.client: changes[each.client] for each in commands if each.client in changes}


class EvictWholeBlocks(QuotaPolicy):
    def update_cache(self, cache, clients, commands):
        changes = super().update_cache(cache, clients, commands)
        return {name: entry and type(entry)(entry.blocks[1:]) for name, entry in changes.items()}


@pytest.mark.parametrize(
    ("policy_type", "expected"),
    [
        (NeverEvictAbsentClients, {"above_share", "days_over_budget", "rows_after_leave"}),
        (EvictWholeBlocks, {"below_share"}),
    ],
)
def test_simulated_year_detects_planted_bugs(policy_type, expected):
    violations = count_violations(simulate_year(30, 20, 1, policy_type), 20)
    assert {name for name, count in violations.items() if count} >= expected


def test_the_largest_budget_gives_a_quota_that_a_message_can_hold():
    quota = get_quota(ReplaySettings(budget_mib=1e38), {})
    decoded = msgspec.msgpack.decode(msgspec.msgpack.encode(quota), type=Quota)
    assert decoded.get_row_limit(ROW_SIZE) == ReplaySettings().max_samples_per_client
