import asyncio
import contextlib
import os
import signal
import socket
import subprocess
import sys
from unittest.mock import Mock

from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.bench.cluster.processes import has_exited, list_process_tree
from cutlayer.deployment.directories import ServerDirectory
from cutlayer.model.layout import Layout, build_tail
from cutlayer.server.ipc.worker_messages import TaskUpdate
from cutlayer.server.node.supervision import worker_pool
from cutlayer.server.node.supervision.worker_process import WorkerProcess
from cutlayer.storage.task_code import compute_code_digest
from cutlayer.system.processes import start_child
from tests.server.process_roles import list_processes

FORKING_PARENT_SOURCE = """
import os, time, numpy, torch
from cutlayer.server.node.supervision import worker_process

def print_random_numbers(connections):
    os.write(1, f"{torch.rand(1).item()} {numpy.random.rand()}\\n".encode())
    time.sleep(600)

worker_process._receive_options_and_run = print_random_numbers
torch.rand(1), numpy.random.rand()
workers = worker_process.fork_workers(2)
time.sleep(600)
"""


def list_open_files(process):
    directory = f"/proc/{process.pid}/fd"
    targets = set()
    for name in os.listdir(directory):
        with contextlib.suppress(FileNotFoundError):
            if int(name) > 2:
                targets.add(os.readlink(f"{directory}/{name}"))
    return targets


async def test_a_worker_that_hangs_during_start_up_is_replaced(cluster, tmp_path, monkeypatch):
    directory = ServerDirectory(cluster.get_server_directory(0))
    layout = Layout(build_tail(directory.task, directory.task_directory))
    task = TaskUpdate(directory.task, compute_code_digest(directory.task, {}))
    started_workers = asyncio.Queue()
    callbacks = Mock(on_start=started_workers.put_nowait)
    pool = worker_pool.WorkerPool(directory.path, tmp_path, "cpu", layout, task, callbacks)
    node_end, worker_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
    hung_child = await start_child(["sleep", "600"])
    pool.forked_processes.append(WorkerProcess(hung_child, node_end))
    monkeypatch.setattr(worker_pool, "START_TIMEOUT_SECONDS", 0.5)
    with worker_end, socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setblocking(False)
        running = asyncio.create_task(pool.run(1, listener, lambda: 0))
        try:
            async with asyncio.timeout(120):
                worker = await started_workers.get()
        finally:
            running.cancel()
            await asyncio.wait([running])
    assert hung_child.returncode == -signal.SIGKILL
    assert worker.process.child is not hung_child


def test_forked_workers_are_independent_and_die_with_their_parent():
    command = [sys.executable, "-c", FORKING_PARENT_SOURCE]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as parent:
        try:
            numbers = {number for _ in range(2) for number in parent.stdout.readline().split()}
            _, *workers = list_process_tree(parent.pid)
            assert len(numbers) == 4
            assert [os.getpgid(worker.pid) for worker in workers] == [os.getpgid(parent.pid)] * 2
            assert [len(list_open_files(worker)) for worker in workers] == [1, 1]
        finally:
            parent.kill()
    wait_until(lambda: all(map(has_exited, workers)), 10)


def test_a_worker_shares_only_memory_and_the_cache_inbox_with_its_node(tmp_path):
    # A leave replaces the forked workers, so a shared cluster may have none.
    with LocalCluster(tmp_path) as cluster:
        (node,), (worker,) = list_processes(cluster, "node"), list_processes(cluster, "worker")
        assert worker.cmdline() == node.cmdline(), "the worker was not forked"
        shared_files = list_open_files(worker) & list_open_files(node)
    (cache_inbox,) = (name for name in shared_files if name.startswith("socket:"))
    assert {name for name in shared_files if not name.startswith("anon_inode:")} <= {
        "/memfd:cutlayer (deleted)",
        "/dev/null",
        cache_inbox,
    }
