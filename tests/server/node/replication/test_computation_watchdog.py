from types import SimpleNamespace

from cutlayer.server.node.replication.computation_watchdog import (
    DURATION_COUNT,
    ComputationWatchdog,
)


def create_watchdog():
    clock = SimpleNamespace(now=0.0)
    watchdog = ComputationWatchdog(lambda: clock.now)

    def is_overdue_after(seconds):
        with watchdog.watch_computation():
            clock.now += seconds
            return watchdog.is_overdue(1.5)

    return watchdog, is_overdue_after


def test_timeout_rises_after_a_slow_merge_and_falls_again():
    watchdog, is_overdue_after = create_watchdog()
    assert is_overdue_after(10)
    assert not watchdog.is_overdue(1.5)
    assert not is_overdue_after(19)
    assert not any(is_overdue_after(0.1) for _ in range(DURATION_COUNT))
    assert is_overdue_after(2)


def test_finished_computation_does_not_hide_one_that_hangs():
    watchdog, is_overdue_after = create_watchdog()
    with watchdog.watch_computation():
        for _ in range(3):
            is_overdue_after(2)
        assert watchdog.is_overdue(1.5)
