import asyncio
import contextlib
import math
import os
import re
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

from cutlayer.bench.cluster.local import wait_until
from cutlayer.system.processes import start_child, stop_child

PARENT_SOURCE = """
import asyncio
from cutlayer.system.processes import start_child

async def main():
    child = await start_child(["sleep", "600"])
    print(child.pid, flush=True)
    await child.wait()

asyncio.run(main())
"""
BLOCKED_SOURCE = """
import sys, threading

secret = b"x" * (64 << 20)
threading.Thread(target=open, args=(sys.argv[1], "w")).start()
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


@pytest.mark.skipif(not os.access("/dev/loop-control", os.W_OK), reason="mounts a loop device")
async def test_killed_child_loses_its_heap_while_a_thread_waits_for_a_frozen_disk(tmp_path):
    image, directory = tmp_path / "image", tmp_path / "mount"
    directory.mkdir()
    subprocess.run(["mkfs.ext4", "-q", image, "4M"], check=True)
    with contextlib.ExitStack() as cleanup:
        subprocess.run(["mount", "-o", "loop", image, directory], check=True)
        cleanup.callback(subprocess.run, ["umount", "--lazy", directory], check=True)
        subprocess.run(["fsfreeze", "--freeze", directory], check=True)
        cleanup.callback(subprocess.run, ["fsfreeze", "--unfreeze", directory], check=True)
        child = await start_child([sys.executable, "-c", BLOCKED_SOURCE, directory / "file"])

        def read_blocked_heap_kib():
            for path in Path(f"/proc/{child.pid}/task").glob("*/status"):
                status = path.read_text()
                if path.parent.name != str(child.pid) and "State:\tD" in status:
                    return int(re.search(r"RssAnon:\s+(\d+)", status)[1])
            return math.nan

        await asyncio.to_thread(wait_until, lambda: read_blocked_heap_kib() > 50_000, 60)
        stopping = asyncio.create_task(stop_child(child))
        await asyncio.to_thread(wait_until, lambda: read_blocked_heap_kib() < 5_000, 20)
        assert not stopping.done()
    await stopping
