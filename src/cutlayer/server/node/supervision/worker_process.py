"""Creates worker processes. Each waits for its options and descriptors on one socket.

The first workers are forked from the node, so that a server imports torch once and shares those
pages. A running node has threads and secrets, so a replacement is executed anew.
"""

import asyncio
import contextlib
import functools
import socket
import sys
from dataclasses import dataclass

import msgspec
import numpy as np
import torch

from cutlayer.protocol.tensors import load_kernels
from cutlayer.server.ipc.worker_messages import WorkerOptions
from cutlayer.server.worker.process import run_worker
from cutlayer.system.processes import ForkedChild, prepare_child, start_child

_MAX_MESSAGE_SIZE = 1 << 16
_Settings = tuple[str, str, str, int]


@dataclass(frozen=True)
class WorkerProcess:
    """`connections` carries the worker's options, and then its clients' connections."""

    child: asyncio.subprocess.Process | ForkedChild
    connections: socket.socket

    def send_options(self, settings: _Settings, descriptors: tuple[int, int, int, int]) -> None:
        """`settings` starts WorkerOptions; `descriptors` are channel, weights, slots, inbox."""
        self.connections.setblocking(False)
        # The pool learns of a dead worker from its closed channel.
        with contextlib.suppress(ConnectionError):
            socket.send_fds(self.connections, [msgspec.json.encode(settings)], descriptors)


def fork_workers(worker_count: int) -> list[WorkerProcess]:
    """Call this before the process starts a thread, opens a file, reads a key or uses a device."""
    load_kernels()
    workers: list[WorkerProcess] = []
    for _ in range(worker_count):
        node_end, worker_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
        node_ends = [node_end, *(worker.connections for worker in workers)]
        with worker_end:
            child = ForkedChild(functools.partial(_run_forked_worker, worker_end, node_ends))
        workers.append(WorkerProcess(child, node_end))
    return workers


async def spawn_worker() -> WorkerProcess:
    node_end, worker_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with worker_end:
        command = [sys.executable, "-P", "-m", __name__, str(worker_end.fileno())]
        return WorkerProcess(await start_child(command, pass_fds=[worker_end.fileno()]), node_end)


def _run_forked_worker(connections: socket.socket, node_ends: list[socket.socket]) -> None:
    for node_end in node_ends:
        node_end.close()
    # All replicas would otherwise draw the same dropout masks.
    torch.seed()
    np.random.seed()
    _receive_options_and_run(connections)


def _receive_options_and_run(connections: socket.socket) -> None:
    prepare_child()
    load_kernels()
    message, descriptors, _, _ = socket.recv_fds(connections, _MAX_MESSAGE_SIZE, 4)
    if message:
        settings = msgspec.json.decode(message, type=_Settings)
        channel, weights, slots, inbox = descriptors
        run_worker(WorkerOptions(*settings, channel, connections.detach(), weights, slots, inbox))


if __name__ == "__main__":
    _receive_options_and_run(socket.socket(fileno=int(sys.argv[1])))
