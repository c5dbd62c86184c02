"""Observes a cluster from outside while it is under load."""

import contextlib
import json
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil
import safetensors.numpy
import xxhash

from cutlayer.admin.client import Admin
from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.bench.history.events import Digest, Event, Export, NetworkUsage, ServerUsage
from cutlayer.protocol.errors import OutcomeUnknownError, UnavailableError

Observer = Callable[[], Sequence[Event]]


@contextlib.contextmanager
def observe_periodically(observer: Observer, events: list[Event]) -> Iterator[None]:
    """Add the events of `observer` to `events` once a second, from a thread."""
    stop = threading.Event()

    def observe_until_stopped() -> None:
        while not stop.wait(1.0):
            with contextlib.suppress(UnavailableError, OutcomeUnknownError):
                events.extend(observer())

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(observe_until_stopped)
        try:
            yield
        finally:
            stop.set()
        future.result()


def observe_digests(admin: Admin) -> list[Event]:
    servers = admin.get_status().servers
    return [Digest("status", server.version, server.digest) for server in servers if server.digest]


def export_counts(admin: Admin, timeout: float = 60.0) -> tuple[np.ndarray, list[Event]]:
    """Return the counters of the counting tail, and the events that describe the export."""
    content = admin.export(timeout=timeout)
    # safetensors reads metadata only from files.
    header = json.loads(content[8 : 8 + int.from_bytes(content[:8], "little")])
    version = int(header["__metadata__"]["version"])
    counts = safetensors.numpy.load(content)["counts"]
    totals = {row: total for row, total in enumerate(counts.sum(axis=1).tolist()) if total}
    digest = xxhash.xxh3_128_hexdigest(counts.tobytes())
    return counts, [Export(version, totals), Digest("export", version, digest)]


def observe_usage(cluster: LocalCluster) -> list[Event]:
    interfaces = psutil.net_io_counters(pernic=True).values()
    events: list[Event] = [NetworkUsage(time.time(), sum(nic.bytes_sent for nic in interfaces))]
    for index in range(cluster.server_count):
        events += measure_server_usage(
            index, cluster.list_processes(index), cluster.get_data_directory(index)
        )
    return events


def measure_server_usage(
    index: int, processes: Sequence[psutil.Process], data_directory: Path
) -> list[ServerUsage]:
    """Return one sample; none if there are no `processes`, or if one exits meanwhile."""
    now = time.time()
    with contextlib.suppress(psutil.Error, OSError):
        written_bytes = descriptor_count = None
        with contextlib.suppress(psutil.AccessDenied):
            written_bytes = sum(p.io_counters().write_bytes for p in processes)
            descriptor_count = sum(p.num_fds() for p in processes)
        if processes:
            usage = ServerUsage(
                index=index,
                time=now,
                uptime_seconds=now - processes[0].create_time(),
                cpu_seconds=sum(sum(p.cpu_times()[:2]) for p in processes),
                written_bytes=written_bytes,
                memory_bytes=sum(p.memory_info().rss for p in processes),
                disk_bytes=_measure_disk_bytes(data_directory),
                descriptor_count=descriptor_count,
            )
            return [usage]
    return []


def _measure_disk_bytes(directory: Path) -> int:
    byte_count = 0
    for path in directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            byte_count += 512 * path.stat().st_blocks
    return byte_count
