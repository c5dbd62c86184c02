import contextlib
import subprocess
import sys

import psutil

from cutlayer.bench.cluster.local import wait_until
from cutlayer.bench.cluster.ports import list_first_ports, reserve_port_block
from cutlayer.bench.cluster.processes import has_exited

PARENT_PROGRAM = """
import sys
from cutlayer.bench.cluster.processes import start_process
start_process(["sh", "-c", "echo $$; exec sleep 600"])
sys.stdin.read()
"""


def test_child_dies_with_its_killed_parent():
    command = [sys.executable, "-c", PARENT_PROGRAM]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as parent:
        child = psutil.Process(int(parent.stdout.readline()))
        assert not has_exited(child)
        parent.kill()
    wait_until(lambda: has_exited(child), 30)


def test_port_blocks_avoid_the_ephemeral_range():
    ports = {port + offset for port in list_first_ports("16386\t32767\n") for offset in range(4)}
    assert ports.isdisjoint(range(16386, 32768))
    assert {16383, 32768, 65535} < ports


def test_reserved_port_blocks_are_distinct():
    with contextlib.ExitStack() as stack:
        ports = [stack.enter_context(reserve_port_block()) for _ in range(300)]
    assert len(set(ports)) == 300
