import sys

from cutlayer import Client
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from tests.task.task_harness import TASK_FILE, read_warnings, train_step

SLOW_DISK_SCRIPT = """
import os, runpy, sys, time
from cutlayer.storage.versions import VersionStore

def write_slowly(*arguments, write=VersionStore.write, trigger=sys.argv[1]):
    time.sleep(0.4 * os.path.exists(trigger))
    write(*arguments)

VersionStore.write = write_slowly
del sys.argv[: sys.argv.index("cutlayer")]
runpy.run_module("cutlayer", run_name="__main__")
"""


def test_coordinator_with_a_slow_disk_is_replaced_and_named(tmp_path):
    triggers = [tmp_path / f"slow-{index}" for index in range(3)]
    prefixes = {
        index: [sys.executable, "-c", SLOW_DISK_SCRIPT, str(trigger)]
        for index, trigger in enumerate(triggers)
    }
    with (
        LocalCluster(tmp_path, 3, TASK_FILE, command_prefixes=prefixes) as cluster,
        Client(cluster.join_clients(["clinic"])[0]) as client,
    ):
        index, step_ids = cluster.get_coordinator(), []
        warning = f"server {index} ({cluster.addresses[index]}) is slow: a write to its disk"

        def train_and_check_status():
            step_ids.append(train_step(client).step_id)
            return cluster.get_coordinator() != index and warning in read_warnings(cluster)

        triggers[index].touch()
        wait_until(train_and_check_status)
        assert cluster.admin.get_status(timeout=60).batch_count == len(step_ids)
