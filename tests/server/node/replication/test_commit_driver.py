import asyncio
import sys
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import pytest

from cutlayer import Client
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.commit.actions import Send
from cutlayer.commit.messages import Synced
from cutlayer.commit.timeouts import create_timeouts
from cutlayer.server.node.replication.commit_driver import CommitDriver

HANGING_SERVER_SCRIPT = """
import os, runpy, sys, threading
from cutlayer.commit import coordinator
from cutlayer.server.node.replication import commit_driver

def merge_or_hang(*arguments, merge_round=coordinator.merge_round, trigger=sys.argv[1]):
    if os.path.exists(trigger):
        threading.Event().wait()
    return merge_round(*arguments)

coordinator.merge_round = merge_or_hang
commit_driver.SMALL_STATE_BYTES, commit_driver.HANG_TO_STALL_RATIO = 0, 8
del sys.argv[: sys.argv.index("cutlayer")]
runpy.run_module("cutlayer", run_name="__main__")
"""

SLOW_SERVER_SCRIPT = """
import os, runpy, sys, time
from cutlayer.commit import coordinator
from cutlayer.server.node.replication import commit_driver

def merge_slowly(*arguments, merge_round=coordinator.merge_round, trigger=sys.argv[1]):
    while os.path.exists(trigger):
        time.sleep(0.01)
    return merge_round(*arguments)

coordinator.merge_round = merge_slowly
commit_driver.SMALL_STATE_BYTES = 0
del sys.argv[: sys.argv.index("cutlayer")]
runpy.run_module("cutlayer", run_name="__main__")
"""


def create_driver():
    machine = Mock()
    machine.chain.version.tensor_byte_count = 0
    machine.context.timeouts = create_timeouts()
    machine.gauges = {}
    machine.take_actions.return_value = []
    return CommitDriver(machine, Mock(), Mock(), Mock())


@pytest.mark.timeout(60)
async def test_a_failed_action_ends_the_driver_though_its_caller_goes_on():
    driver = create_driver()
    machine, peers = driver._machine, driver._peers
    running = asyncio.create_task(driver.run(lambda: True))
    await asyncio.sleep(0)

    peers.send.side_effect = OverflowError
    machine.take_actions.return_value = [Send((1,), Synced(b""))]
    with pytest.raises(OverflowError), driver.update():
        pass
    machine.take_actions.return_value = []
    with pytest.raises(ExceptionGroup) as raised:
        await running
    assert raised.group_contains(OverflowError)


def test_a_coordinator_whose_merge_thread_hangs_is_replaced_and_exits(tmp_path, make_batch):
    triggers = [tmp_path / f"hang-{index}" for index in range(3)]
    prefixes = {
        index: [sys.executable, "-c", HANGING_SERVER_SCRIPT, str(trigger)]
        for index, trigger in enumerate(triggers)
    }
    with (
        LocalCluster(tmp_path, 3, command_prefixes=prefixes) as cluster,
        Client(cluster.join_clients(["clinic"])[0]) as client,
    ):
        hung = cluster.get_coordinator()
        triggers[hung].touch()
        assert client.train_step(*make_batch(), timeout=60).step_id == 1
        assert cluster.get_coordinator() != hung
        assert cluster.is_running(hung)
        wait_until(lambda: not cluster.is_running(hung))
        assert "the merge thread hangs" in cluster.get_log_file(hung).read_text()


def test_a_server_coordinates_again_after_a_merge_that_was_only_slow(tmp_path, make_batch):
    trigger = tmp_path / "slow"
    prefixes = {0: [sys.executable, "-c", SLOW_SERVER_SCRIPT, str(trigger)]}
    with (
        LocalCluster(tmp_path, 1, command_prefixes=prefixes) as cluster,
        Client(cluster.join_clients(["clinic"])[0]) as client,
        ThreadPoolExecutor(1) as executor,
    ):

        def count_coordinator_losses():
            return cluster.get_log_file(0).read_text().count("the coordinator is None")

        loss_count = count_coordinator_losses()
        trigger.touch()
        step = executor.submit(client.train_step, *make_batch(), timeout=60)
        wait_until(lambda: count_coordinator_losses() > loss_count)
        trigger.unlink()
        assert step.result().step_id == 1
        assert cluster.get_coordinator() == 0
