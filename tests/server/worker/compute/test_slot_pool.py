import numpy as np

from cutlayer.server.worker.compute.slot_pool import SlotPool


def create_pool():
    slots, submitted = np.full((2, 1), np.nan, np.float32), []
    pool = SlotPool(
        slots, lambda each: submitted.append((list(each.steps), slots[each.slot_index, 0]))
    )

    def add_steps(*request_ids):
        for request_id in request_ids:
            with pool.lock_open_slot() as (slot, accumulate):
                slot[0] = request_id + (slot[0] if accumulate else 0)
                pool.add_step(request_id, None)

    return pool, add_steps, submitted


def test_two_slots_hold_any_number_of_pending_steps():
    pool, add_steps, submitted = create_pool()
    add_steps(*range(1, 101))
    assert sum(pool.list_unmerged_slots()) == 5050
    assert pool.remove_step(1)
    assert submitted == [([1], 1), (list(range(2, 101)), 5049)]


def test_failed_steps_leave_nothing_in_the_next_sum():
    pool, add_steps, submitted = create_pool()
    add_steps(1, 2, 3)
    for request_id in (2, 3, 1):
        pool.remove_step(request_id)
    assert pool.list_unmerged_slots() == []
    add_steps(4)
    assert submitted == [([1], 1), ([4], 4)]


def test_slot_is_not_submitted_while_it_is_written():
    pool, add_steps, submitted = create_pool()
    add_steps(1, 2)
    with pool.lock_open_slot():
        pool.remove_step(1)
        assert len(submitted) == 1
    assert submitted[1] == ([2], 2)
