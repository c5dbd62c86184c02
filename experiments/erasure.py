"""Plant marker activations, recover them from the disks, leave, and try again.

    python -m experiments.erasure [--servers 5] [--seed 0]

The largest possible minority is off during the leave. It then returns, and is finally restored
from a copy made before the leave. The recovery uses none of the server's code.
"""

import contextlib
import itertools
import json
import os
import shutil
import tempfile
import time
from collections.abc import Iterable
from functools import partial
from pathlib import Path

import click
import numpy as np
import torch
from Crypto.Protocol.SecretSharing import Shamir
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from cutlayer import AuthenticationError, Client
from cutlayer.admin.erasure import audit_client
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.protocol.cache_records import ErasureReport
from cutlayer.replay.escrow import ESCROW_OWNER
from cutlayer.replay.owned_files import get_owner_tag
from cutlayer.transport.blocking import run_blocking

ROW_COUNT = 32
SHARE_SIZE = 16
MAX_SHARE_FILE_SIZE = 64
ZERO_CHUNK = bytes(2**20)

Disk = dict[Path, bytes]


def read_disk(*directories: Path) -> Disk:
    """Return every file's content, less the zeros that etcd preallocates."""
    disk = {}
    for path in itertools.chain(*(directory.rglob("*") for directory in directories)):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError), path.open("rb") as file:
            chunks = iter(partial(file.read, len(ZERO_CHUNK)), b"")
            disk[path] = b"".join(chunk for chunk in chunks if chunk != ZERO_CHUNK)
    return disk


def list_shares(disk: Disk) -> set[bytes]:
    """Return the start of every file that could be a share, whatever its name."""
    sizes = range(SHARE_SIZE, MAX_SHARE_FILE_SIZE + 1)
    return {content[:SHARE_SIZE] for content in disk.values() if len(content) in sizes}


def generate_keys(disks: list[Disk]) -> Iterable[bytes]:
    """Yield what every combination of at most one share per server interpolates to."""
    choices = [[None, *list_shares(disk)] for disk in disks]
    for shares in itertools.product(*choices):
        if points := [(index + 1, share) for index, share in enumerate(shares) if share]:
            yield Shamir.combine(points)


def decrypt_block(key: bytes, path: Path, content: bytes) -> bytes:
    """Return the plaintext of a file of ROW_COUNT rows, or nothing."""
    size, cipher = len(content) // ROW_COUNT, AESGCM(key)
    with contextlib.suppress(InvalidTag, ValueError):
        block_id = bytes.fromhex(path.stem.rpartition("-")[2])
        return b"".join(
            cipher.decrypt(block_id + row.to_bytes(4), content[row * size : (row + 1) * size], None)
            for row in range(ROW_COUNT)
        )
    return b""


def recover_markers(disks: list[Disk], markers: np.ndarray) -> tuple[int, set[bytes]]:
    """Return how many marker rows the disks yield, in the clear or decrypted, and the keys used."""
    files = [item for disk in disks for item in disk.items()]
    blocks = {content: path for path, content in files if path.parent.name == "blocks"}
    patterns = [row.ravel()[:64] for row in markers]
    plaintexts, keys = [content for _, content in files], set()
    for key in set(generate_keys(disks)):
        for content, path in blocks.items():
            plaintext = decrypt_block(key, path, content)
            if any(pattern.tobytes() in plaintext for pattern in patterns):
                plaintexts.append(plaintext)
                keys.add(key)
    text = b"".join(plaintexts)
    count = sum(n.tobytes() in text or n.astype("<f4").tobytes() in text for n in patterns)
    return count, keys


def create_markers(seed: int) -> np.ndarray:
    """Return random activations that int8 quantization stores as these very bytes."""
    markers = np.random.default_rng(seed).integers(256, size=(ROW_COUNT, 64, 16, 16), dtype="u1")
    markers[:, :, -1, -2:] = (0, 255)
    return markers


class Experiment:
    def __init__(self, cluster: LocalCluster, seed: int) -> None:
        self.cluster = cluster
        self.indices = range(cluster.server_count)
        self.minority = self.indices[cluster.server_count // 2 + 1 :]
        self.markers, self.other_markers = create_markers(2 * seed), create_markers(2 * seed + 1)
        self.client, self.other = map(Client, cluster.join_clients(["leaving", "staying"]))

    def train(self, client: Client, markers: np.ndarray, step_id: int) -> None:
        labels = torch.arange(ROW_COUNT) % 10
        client.train_step(torch.from_numpy(markers).float(), labels, step_id=step_id, timeout=60)

    def read_disks(self) -> list[Disk]:
        cluster = self.cluster
        return [
            read_disk(cluster.get_server_directory(index), cluster.directory / f"links-{index}")
            | {cluster.get_log_file(index): cluster.get_log_file(index).read_bytes()}
            for index in self.indices
        ]

    def count_cache_files(self, index: int) -> int:
        """Count the blocks and shares of clients."""
        paths = self.cluster.get_data_directory(index).glob("cache/*/*")
        return sum(get_owner_tag(ESCROW_OWNER) not in path.name for path in paths)

    def audit(self) -> ErasureReport:
        return run_blocking(audit_client(self.cluster.admin.async_admin, "leaving", 60))

    def plant_markers(self) -> None:
        """Hard links to the shares stand in for sectors that a deletion frees but leaves intact."""
        self.train(self.client, self.markers, 1)
        self.train(self.other, self.other_markers, 1)
        for index in self.indices:
            wait_until(lambda index=index: self.count_cache_files(index) == 4)
        get_status = self.cluster.admin.get_status
        wait_until(lambda: all(c.cached_samples == ROW_COUNT for c in get_status().clients))
        for index in self.indices:
            shares = self.cluster.get_data_directory(index) / "cache" / "shares"
            links = self.cluster.directory / f"links-{index}"
            shutil.copytree(shares, links, copy_function=os.link)

    def start_minority(self) -> float:
        """Return the seconds until each has deleted the block and the share, and confirmed it."""
        started_at = time.monotonic()
        for index in self.minority:
            self.cluster.start(index)
        wait_until(lambda: all(self.count_cache_files(index) == 2 for index in self.minority))
        wait_until(lambda: not self.audit().pending_servers)
        return time.monotonic() - started_at

    def is_upload_refused(self, step_id: int) -> bool:
        try:
            self.train(self.client, self.markers, step_id)
        except AuthenticationError:
            return True
        return False

    def run(self) -> dict[str, object]:
        cluster, recovered, seconds = self.cluster, {}, {}
        self.plant_markers()
        disks = self.read_disks()
        recovered["before"], keys = recover_markers(disks, self.markers)
        is_key_stored = any(k in data for k in keys for disk in disks for data in disk.values())
        for index in self.minority:
            cluster.kill(index)
            shutil.copytree(cluster.get_data_directory(index), cluster.directory / f"copy-{index}")
        cluster.wait_until_available()

        started_at = time.monotonic()
        receipt = self.client.leave(timeout=60)
        seconds["leave"] = time.monotonic() - started_at
        recovered["minority_off"], _ = recover_markers(self.read_disks(), self.markers)
        seconds["minority_returned"] = self.start_minority()
        recovered["minority_returned"], _ = recover_markers(self.read_disks(), self.markers)

        cluster.wait_until_healthy()
        for index in self.minority:
            cluster.wipe(index)
            (cluster.directory / f"copy-{index}").rename(cluster.get_data_directory(index))
        recovered["minority_restored"], _ = recover_markers(self.read_disks(), self.markers)
        seconds["minority_restored"] = self.start_minority()
        are_uploads_refused = self.is_upload_refused(1) and self.is_upload_refused(2)
        disks = self.read_disks()
        recovered["end"], _ = recover_markers(disks, self.markers)
        return {
            "recovered_rows": recovered,
            "recovered_rows_of_other_client": recover_markers(disks, self.other_markers)[0],
            "is_key_stored": is_key_stored,
            "pending_server_count": len(receipt.pending_servers),
            "are_uploads_refused": are_uploads_refused,
            "seconds": {name: round(value, 3) for name, value in seconds.items()},
        }


def run_experiment(directory: Path, server_count: int, seed: int) -> dict[str, object]:
    with LocalCluster(directory, server_count) as cluster:
        return Experiment(cluster, seed).run()


def is_erasure_proven(result: dict) -> bool:
    before, *after = result["recovered_rows"].values()
    return (
        before == result["recovered_rows_of_other_client"] == ROW_COUNT
        and not any(after)
        and not result["is_key_stored"]
        and result["are_uploads_refused"]
    )


@click.command(help=__doc__)
@click.option("--servers", "server_count", type=click.IntRange(3, 5), default=5)
@click.option("--seed", type=click.IntRange(0), default=0)
def main(server_count: int, seed: int) -> None:
    with tempfile.TemporaryDirectory() as directory:
        result = run_experiment(Path(directory), server_count, seed)
    click.echo(json.dumps(result, indent=2))
    raise SystemExit(not is_erasure_proven(result))


if __name__ == "__main__":
    main()
