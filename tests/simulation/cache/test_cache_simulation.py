"""A fixed set of the cache's schedules. `python -m tests.simulation.cache` runs more."""

import pytest

from tests.simulation.cache.planted_bugs import PLANTED_BUGS
from tests.simulation.cache.world import CacheWorld
from tests.simulation.checker import ViolationError

# The schedule that shows each planted bug. The unmodified code runs all of them, so that the suite
# fails on the real bug too. `python -m tests.simulation.cache --plant NAME` lists other seeds.
BUG_SEEDS = {
    "seal-no-share": 7,
    "list-after-a-disk-changed": 1,
    "list-with-a-minority": 19,
    "healthy-before-repair": 0,
    "healthy-before-verification": 8,
    "lost-on-a-majority-of-replies": 4,
    "rotate-without-opening-shares": 14,
    "expire-without-rotation": 1,
    "erase-without-rotation": 8,
    "store-after-the-tombstone": 66,
    "keep-keys-without-a-majority": 13,
    "fetch-no-block": 0,
}


@pytest.mark.parametrize("seed", sorted({*range(6), 22, 23, 49, *BUG_SEEDS.values()}))
def test_schedule_keeps_rows_and_erases_keys(seed):
    world = CacheWorld(seed)
    world.run()
    assert world.statistics["commits"] > world.server_count


def test_a_seed_determines_its_schedule():
    first, second = CacheWorld(1), CacheWorld(1)
    first.run()
    second.run()
    assert first.history == second.history


@pytest.mark.parametrize("name", PLANTED_BUGS)
def test_planted_bug_violates_its_invariant(name):
    bug = PLANTED_BUGS[name]
    with bug.plant(), pytest.raises(ViolationError) as violation:
        CacheWorld(BUG_SEEDS[name]).run()
    assert violation.value.check == bug.check
