import os
import subprocess
import sys

import psutil

from cutlayer.bench.cluster.local import wait_until

PARENT_SOURCE = """
import asyncio
from cutlayer.system.processes import start_child

async def main():
    child = await start_child(["sleep", "600"])
    print(child.pid, flush=True)
    await child.wait()

asyncio.run(main())
"""


def test_child_shares_the_process_group_and_dies_with_a_killed_parent():
    with subprocess.Popen([sys.executable, "-c", PARENT_SOURCE], stdout=subprocess.PIPE) as parent:
        try:
            child = psutil.Process(int(parent.stdout.readline()))
            assert os.getpgid(child.pid) == os.getpgid(parent.pid)
            child.suspend()
        finally:
            parent.kill()

    def has_exited():
        try:
            return child.status() == psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return True

    wait_until(has_exited, 10)
