"""What the memory of a server's processes holds after a leave (P7)."""

import contextlib
import os
import time
from collections import Counter
from pathlib import Path

import numpy as np
import pytest
import torch
import zstandard
from Crypto.Protocol.SecretSharing import Shamir

from cutlayer import AuthenticationError, Client
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.bench.cluster.processes import has_exited
from cutlayer.bench.cluster.task_variant import write_task_variant
from cutlayer.protocol.task import REFERENCE_TASK_FILE
from cutlayer.protocol.tensors import encode_batch
from cutlayer.replay.owned_files import get_owner_tag
from experiments import erasure
from tests.import_path import create_import_prefix
from tests.server.process_roles import get_process_roles, list_processes
from tests.server.raw_http import open_connection, read_reply, send_request, start_upload

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root reads non-dumpable processes")

UNPRIVILEGED_GROUP = ["setpriv", "--regid=65534", "--clear-groups", "--pdeathsig=keep"]
# With 0 and 255 in each channel, int8 quantization stores these very bytes.
MARKER = np.array([0, 255, *np.random.default_rng(0).integers(256, size=14)], np.uint8)
MARKER_PATTERNS = {"int8": MARKER.tobytes(), "float32": MARKER.astype(np.float32).tobytes()}
SHORT_INTERVALS_SOURCE = """
import sys
from cutlayer.server.ipc import cache_messages
cache_messages.KEY_RETENTION_SECONDS = 10
from cutlayer.server.cache import service as cache_service
cache_service.CONFIRMATION_INTERVAL_SECONDS = 0.5
if "server" in sys.orig_argv:
    from cutlayer.server.node.supervision import worker_pool
    worker_pool.REPLACEMENT_PAUSE_SECONDS = 0
"""


def create_marked_batch():
    """The marker repeats along the channels and the columns, so any memory format shows it."""
    indices = (np.arange(64)[:, None, None] + np.arange(16)) % len(MARKER)
    activations = torch.tensor(MARKER[indices]).float().expand(32, 64, 16, 16)
    return activations.contiguous(), torch.zeros(32, dtype=torch.int64)


def count_markers(cluster, patterns=MARKER_PATTERNS, index=0):
    """Return the matches in all writable memory of server `index`, by role and pattern name."""
    counts = Counter()
    for process, role in get_process_roles(cluster, index).items():
        directory = Path(f"/proc/{process.pid}")
        with (directory / "mem").open("rb", buffering=0) as memory:
            for span, mode, *_ in map(str.split, (directory / "maps").read_text().splitlines()):
                start, stop = (int(address, 16) for address in span.split("-"))
                if mode.startswith("rw"):
                    with contextlib.suppress(OSError):
                        memory.seek(start)
                        content = memory.read(stop - start)
                        counts += {(role, name): content.count(n) for name, n in patterns.items()}
    return counts


def list_dumpable_processes(cluster):
    """A process's files in /proc belong to its own group if it is dumpable, and else to root's."""
    return [p for p in cluster.list_processes(0) if os.stat(f"/proc/{p.pid}/mem").st_gid != 0]


def get_cached_samples(cluster):
    return {client.name: client.cached_samples for client in cluster.admin.get_status().clients}


def recover_compressed_marker(cluster):
    """Return the end of a compressed row of the client "leaves", if the disk yields one."""
    disk = erasure.read_disk(cluster.get_data_directory(0))
    plaintext = b"".join(
        erasure.decrypt_block(key, path, content)
        for key in erasure.generate_keys([disk])
        for path, content in disk.items()
        if path.parent.name == "blocks" and path.name.startswith(get_owner_tag("leaves"))
    )
    assert not plaintext or zstandard.FRAME_HEADER in plaintext
    return plaintext.rstrip(b"\0")[-64:]


@pytest.mark.parametrize("is_compressed", [False, True])
def test_no_activation_stays_in_memory_after_a_leave(tmp_path, make_batch, is_compressed):
    changes = {"replay": {"budget_mib": 64}} if is_compressed else {}
    task_file = write_task_variant(REFERENCE_TASK_FILE, tmp_path / "task", changes)
    cluster = LocalCluster(tmp_path, 1, task_file, command_prefixes={0: UNPRIVILEGED_GROUP})
    with cluster, contextlib.ExitStack() as stack:
        directories = cluster.join_clients(["leaves", "stays", "slow"])
        leaving, staying = (stack.enter_context(Client(path)) for path in directories[:2])
        for _ in range(4):
            leaving.train_step(*create_marked_batch())
        wait_until(lambda: get_cached_samples(cluster)["leaves"] >= 96)
        for _ in range(8):  # These steps replay the marked rows.
            staying.train_step(*make_batch(32))
        leaving.train_step(*create_marked_batch())
        patterns = MARKER_PATTERNS
        if is_compressed:
            patterns = patterns | {"compressed": recover_compressed_marker(cluster)}
        row_format = "compressed" if is_compressed else "int8"
        expected_matches = {("worker", row_format), ("worker", "float32")}
        assert set(count_markers(cluster, patterns)) == expected_matches
        assert not list_dumpable_processes(cluster)

        body = encode_batch(*make_batch(5), "float32")
        slow = stack.enter_context(open_connection(cluster, directories[2]))
        start_upload(slow, "/v1/steps/1", len(body), body[:-100])
        (worker,), (cache,) = list_processes(cluster, "worker"), list_processes(cluster, "cache")
        leaving.leave()
        leaving.close()
        remainder = bytearray(body[-100:])

        def train_and_find_successor():
            assert not staying.train_step(*make_batch(), timeout=30).duplicate
            slow.send(bytes([remainder.pop(0)]))
            time.sleep(0.5)
            return any(
                p.net_connections() for p in list_processes(cluster, "worker") if p != worker
            )

        # The old worker finishes the upload in progress, and passes on its rows before it exits.
        wait_until(train_and_find_successor, timeout=40)
        slow.send(remainder)
        assert read_reply(slow)[0] == 200
        slow.close()
        wait_until(lambda: has_exited(worker) and has_exited(cache))
        assert not count_markers(cluster, patterns)
        assert not recover_compressed_marker(cluster)
        wait_until(lambda: get_cached_samples(cluster)["slow"] == 5)
        assert sorted(get_process_roles(cluster).values()) == ["cache", "node", "worker"]
        assert not list_dumpable_processes(cluster)


@pytest.mark.parametrize("label", [0, 99], ids=["valid batch", "invalid batch"])
def test_client_that_has_left_gets_no_file_and_its_late_batch_is_erased(tmp_path, label):
    (tmp_path / "sitecustomize.py").write_text(SHORT_INTERVALS_SOURCE)
    with LocalCluster(tmp_path, command_prefixes={0: create_import_prefix(tmp_path)}) as cluster:
        (directory,) = cluster.join_clients(["leaves"])
        with Client(directory) as client:
            wait_for_replacement(cluster, [0], client.leave)
            with pytest.raises(AuthenticationError, match="has left"):
                client.download_file("0" * 64, timeout=30)
        activations, labels = create_marked_batch()
        body = encode_batch(activations, labels + label, "float32")
        (worker,) = list_processes(cluster, "worker")
        assert send_request(cluster, directory, "POST", "/v1/steps/1", body)[0] == 403
        wait_until(lambda: has_exited(worker))
        assert not count_markers(cluster)


def read_secrets(cluster, client):
    """Return the key of `client` and its shares, by name, once every server has stored one."""

    def list_share_files():
        pattern = f"server-*/data/cache/shares/{get_owner_tag(client)}-*"
        return sorted(p for p in cluster.admin_directory.parent.glob(pattern) if p.stat().st_size)

    wait_until(lambda: len(list_share_files()) == cluster.server_count)
    shares = [(x, path.read_bytes()[:16]) for x, path in enumerate(list_share_files(), 1)]
    return {"key": Shamir.combine(shares[:2])} | {f"share {x}": share for x, share in shares}


def wait_for_replacement(cluster, indices, trigger):
    """Call `trigger`, and wait until the workers and cache processes of `indices` have exited."""
    processes = [
        process
        for index in indices
        for role in ("worker", "cache")
        for process in list_processes(cluster, role, index)
    ]
    trigger()
    wait_until(lambda: all(map(has_exited, processes)), timeout=120)


def test_no_key_stays_in_memory_after_a_leave_or_without_a_majority(tmp_path, make_batch):
    (tmp_path / "sitecustomize.py").write_text(SHORT_INTERVALS_SOURCE)
    prefixes = {0: create_import_prefix(tmp_path)}
    with LocalCluster(tmp_path, 3, command_prefixes=prefixes) as cluster:

        def find_holders(secrets, index=0):
            return {role for role, _ in count_markers(cluster, secrets, index)}

        directories = cluster.join_clients(["leaves", "stays"])
        for directory in directories:
            with Client(directory) as client:
                client.train_step(*make_batch(32))
        leaver_secrets, other_secrets = (read_secrets(cluster, c) for c in ("leaves", "stays"))
        wait_until(lambda: find_holders(leaver_secrets) == {"cache", "worker"})

        with Client(directories[0]) as client:
            wait_for_replacement(cluster, range(3), client.leave)
        assert [find_holders(leaver_secrets, index) for index in range(3)] == [set()] * 3
        wait_until(lambda: find_holders(other_secrets) == {"cache", "worker"})

        wait_for_replacement(cluster, [0], lambda: (cluster.kill(1), cluster.kill(2)))
        cluster.pause(0)  # The replacements repeat, and a process must not exit during the search.
        assert not find_holders(other_secrets)
