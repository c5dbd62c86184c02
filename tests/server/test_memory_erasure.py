"""What the memory of a server's processes holds after a leave (P7)."""

import contextlib
import os
import time
from collections import Counter
from pathlib import Path

import numpy as np
import pytest
import torch

from cutlayer import Client
from cutlayer.bench.cluster import LocalCluster, wait_until
from cutlayer.bench.processes import has_exited
from cutlayer.protocol.tensors import encode_batch
from tests.server.raw_http import open_connection, read_reply, start_upload

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root reads non-dumpable processes")

UNPRIVILEGED_GROUP = ["setpriv", "--regid=65534", "--clear-groups", "--pdeathsig=keep"]
# With 0 and 255 in each channel, int8 quantization stores these very bytes.
MARKER = np.array([0, 255, *np.random.default_rng(0).integers(256, size=14)], np.uint8)
NEEDLES = {"int8": MARKER.tobytes(), "float32": MARKER.astype(np.float32).tobytes()}


def create_marked_batch():
    """The marker repeats along the channels and the columns, so any memory format shows it."""
    indices = (np.arange(64)[:, None, None] + np.arange(16)) % len(MARKER)
    activations = torch.tensor(MARKER[indices]).float().expand(32, 64, 16, 16)
    return activations.contiguous(), torch.zeros(32, dtype=torch.int64)


def count_markers(cluster):
    """Return the matches in all writable memory, by process (0 is the node) and encoding."""
    counts = Counter()
    for index, process in enumerate(cluster.list_processes(0)):
        directory = Path(f"/proc/{process.pid}")
        with (directory / "mem").open("rb", buffering=0) as memory:
            for span, mode, *_ in map(str.split, (directory / "maps").read_text().splitlines()):
                start, stop = (int(address, 16) for address in span.split("-"))
                if mode.startswith("rw"):
                    with contextlib.suppress(OSError):
                        memory.seek(start)
                        content = memory.read(stop - start)
                        counts += {(index, name): content.count(n) for name, n in NEEDLES.items()}
    return counts


def list_dumpable_processes(cluster):
    """A process's files in /proc belong to its own group if it is dumpable, and else to root's."""
    return [p for p in cluster.list_processes(0) if os.stat(f"/proc/{p.pid}/mem").st_gid != 0]


def get_cached_samples(cluster):
    return {client.name: client.cached_samples for client in cluster.admin.get_status().clients}


def test_no_activation_stays_in_memory_after_a_leave(tmp_path, make_batch):
    cluster = LocalCluster(tmp_path, command_prefixes={0: UNPRIVILEGED_GROUP})
    with cluster, contextlib.ExitStack() as stack:
        directories = cluster.join_clients(["leaves", "stays", "slow"])
        leaving, staying = (stack.enter_context(Client(path)) for path in directories[:2])
        for _ in range(4):
            leaving.train_step(*create_marked_batch())
        wait_until(lambda: get_cached_samples(cluster)["leaves"] >= 96)
        for _ in range(8):  # These steps replay the marked rows.
            staying.train_step(*make_batch(32))
        leaving.train_step(*create_marked_batch())
        assert set(count_markers(cluster)) == {(1, "int8"), (1, "float32")}
        assert not list_dumpable_processes(cluster)

        body = encode_batch(*make_batch(5), "float32")
        slow = stack.enter_context(open_connection(cluster, directories[2]))
        start_upload(slow, "/v1/steps/1", len(body), body[:-100])
        worker = cluster.list_processes(0)[1]
        leaving.leave()
        leaving.close()
        remainder = bytearray(body[-100:])

        def train_and_find_successor():
            assert not staying.train_step(*make_batch(), timeout=30).duplicate
            slow.send(bytes([remainder.pop(0)]))
            time.sleep(0.5)
            successor = cluster.list_processes(0)[-1]
            return successor != worker and successor.net_connections()

        # The old worker finishes the upload in progress, and passes on its rows before it exits.
        wait_until(train_and_find_successor, timeout=40)
        slow.send(remainder)
        assert read_reply(slow)[0] == 200
        slow.close()
        wait_until(lambda: has_exited(worker))
        assert not count_markers(cluster)
        wait_until(lambda: get_cached_samples(cluster)["slow"] == 5)
        assert len(cluster.list_processes(0)) == 2
        assert not list_dumpable_processes(cluster)
