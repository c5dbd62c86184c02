"""What the memory of a server's processes holds after a leave (P7)."""

import contextlib
import time
from collections import Counter
from pathlib import Path

import numpy as np
import torch

from cutlayer import Client
from cutlayer.bench.cluster import LocalCluster, wait_until
from cutlayer.protocol.tensors import encode_batch
from tests.server.raw_http import open_connection, read_reply, send_request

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


def wait_for_erasure(cluster):
    deadline = time.monotonic() + 14
    while (counts := count_markers(cluster)) and time.monotonic() < deadline:
        time.sleep(1)
    assert not counts


def test_no_activation_stays_in_memory_after_a_leave(tmp_path, make_batch):
    with LocalCluster(tmp_path) as cluster, contextlib.ExitStack() as stack:
        directories = cluster.join_clients(["leaves", "stays"])
        leaving, staying = (stack.enter_context(Client(path)) for path in directories)
        for _ in range(4):
            leaving.train_step(*create_marked_batch())
        wait_until(lambda: sum(c.cached_samples for c in cluster.admin.get_status().clients) >= 96)
        # These steps replay the marked rows, and the connections' buffers reuse their memory.
        for _ in range(8):
            staying.train_step(*make_batch(32))
        for _ in range(20):
            leaving.train_step(*create_marked_batch())
            connection = stack.enter_context(open_connection(cluster, directories[1]))
            connection.request("GET", "/v1/session")
            read_reply(connection)
        assert {(0, "int8"), (1, "int8"), (1, "float32")} <= set(count_markers(cluster))

        leaving.leave()
        wait_for_erasure(cluster)

        body = encode_batch(*create_marked_batch(), "float32")
        assert send_request(cluster, directories[0], "POST", "/v1/steps/25", body)[0] == 403
        wait_for_erasure(cluster)
        assert staying.train_step(*make_batch(32)).step_id == 9
