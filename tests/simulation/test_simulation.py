"""A fixed set of schedules. `python -m tests.simulation` runs more."""

import pytest

from tests.simulation.checker import ViolationError
from tests.simulation.planted_bugs import PLANTED_BUGS
from tests.simulation.world import World

# The search for a rare planted bug starts at a seed that has shown it.
FIRST_SEEDS = {
    "no-epoch-raise-after-disk-loss": 98,
    "no-deadline-for-a-contribution": 153,
    "admit-steps-without-a-majority": 734,
}
# The unmodified code runs those seeds too, in blocks of 100.
SEED_BLOCKS = sorted({0, 100, 200, *(seed // 100 * 100 for seed in FIRST_SEEDS.values())})


@pytest.mark.parametrize("first_seed", SEED_BLOCKS)
def test_schedules_keep_every_promise(first_seed):
    commit_count = 0
    for seed in range(first_seed, first_seed + 100):
        world = World(seed)
        try:
            world.run()
        except Exception as error:
            error.add_note(f"python -m tests.simulation --first-seed {seed} --trace")
            raise
        commit_count += world.statistics["commits"]
    assert commit_count > 1000


@pytest.mark.parametrize("seed", range(20))
def test_schedules_with_relayed_proposals_keep_every_promise(seed):
    world = World(seed, uses_relay=True)
    world.run()
    assert world.statistics["relayed proposals"] > 0


@pytest.mark.parametrize("seed", range(60))
def test_schedules_with_changing_clients_keep_every_promise(seed):
    World(seed, changes_clients=True).run()


def test_a_seed_determines_its_schedule():
    first, second = World(7), World(7)
    first.run()
    second.run()
    assert first.checker.history == second.checker.history
    assert first.statistics == second.statistics


@pytest.mark.parametrize("name", PLANTED_BUGS)
def test_planted_bug_is_caught(name):
    bug = PLANTED_BUGS[name]
    with bug.plant():
        for seed in range(FIRST_SEEDS.get(name, 0), 5000):
            try:
                bug.create_world(seed).run()
            except ViolationError as violation:
                if violation.check == bug.check:
                    return
    pytest.fail(f"no schedule violates {bug.check!r}")
