"""Time one client's steps over a slow, lossy link with real TCP, and count its failovers.

    python -m experiments.client_link [--mbit 2] [--delay-ms 100] [--queue-seconds 2] [--loss 0.01]

It runs in a private network namespace. A TUN device stands in for the link, so it needs no netem.
"""

import asyncio
import fcntl
import json
import os
import random
import struct
import subprocess
import tempfile
import time
from collections import deque
from pathlib import Path

import click
import torch

from cutlayer import AsyncClient
from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.bench.cluster.network import restart_in_private_network
from cutlayer.protocol.records import ServerAddress

LOCAL_HOST, MIRROR_HOST = "10.201.0.1", "10.201.0.2"
TUNSETIFF, IFF_TUN_WITHOUT_HEADER = 0x400454CA, 0x1001


def open_tunnel() -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", b"slow0", IFF_TUN_WITHOUT_HEADER))
    commands = f"link set lo up\naddress add {LOCAL_HOST}/24 dev slow0\nlink set slow0 up\n"
    subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
    return descriptor


class PacketLink:
    """Returns each packet for MIRROR_HOST with its addresses swapped, which keeps its checksums.

    Each direction has a drop-tail queue of `queue_seconds`, then `delay` and random `loss`.
    """

    def __init__(self, descriptor, server_ports, bits_per_second, delay, queue_seconds, loss):
        self.uploaded_bytes = 0
        self._descriptor, self._server_ports = descriptor, server_ports
        self._rate, self._delay = bits_per_second / 8, delay
        self._queue_seconds, self._loss = queue_seconds, loss
        self._idle_at = [0.0, 0.0]
        self._queues = [deque(), deque()]
        self._generator = random.Random(0)
        asyncio.get_running_loop().add_reader(descriptor, self._forward_packet)

    def _forward_packet(self) -> None:
        packet, now = os.read(self._descriptor, 2048), time.monotonic()
        if packet[0] != 0x45:  # Not plain IPv4.
            return
        is_upload = int.from_bytes(packet[22:24]) in self._server_ports
        start = max(now, self._idle_at[is_upload])
        if start - now > self._queue_seconds:
            return
        self._idle_at[is_upload] = start + len(packet) / self._rate
        self.uploaded_bytes += is_upload * len(packet)
        if self._generator.random() >= self._loss:
            queue = self._queues[is_upload]
            queue.append(packet[:12] + packet[16:20] + packet[12:16] + packet[20:])
            asyncio.get_running_loop().call_later(
                self._idle_at[is_upload] + self._delay - now,
                lambda: os.write(self._descriptor, queue.popleft()),
            )


async def measure_steps(cluster, descriptor, link_settings, row_count, step_count):
    ports = [address.port for address in cluster.addresses]
    link = PacketLink(descriptor, ports, *link_settings)
    addresses = [ServerAddress(MIRROR_HOST, port) for port in ports]
    durations, server_indexes = [], []
    async with AsyncClient(cluster.join_clients(["rural"])[0], addresses=addresses) as client:
        for step_id in range(1, step_count + 1):
            activations = torch.rand(row_count, 64, 16, 16)
            started_at = time.monotonic()
            result = await client.train_step(activations, torch.randint(10, (row_count,)))
            durations.append(round(time.monotonic() - started_at, 1))
            server_indexes.append(client.server_index)
            assert result.step_id == step_id
    return {
        "step_seconds": durations,
        "server_indexes": server_indexes,
        "link_limit_seconds": round(2 * 8 * activations.nbytes / link_settings[0], 1),
        "upload_overhead": round(link.uploaded_bytes / (step_count * activations.nbytes), 2),
    }


@click.command(help=__doc__)
@click.option("--mbit", default=2.0)
@click.option("--delay-ms", default=100.0, help="In each direction.")
@click.option("--queue-seconds", default=2.0)
@click.option("--loss", default=0.01, help="Share of the packets, in each direction.")
@click.option("--rows", "row_count", default=32)
@click.option("--steps", "step_count", default=5)
def main(mbit, delay_ms, queue_seconds, loss, row_count, step_count):
    restart_in_private_network()
    descriptor = open_tunnel()
    settings = (mbit * 1e6, delay_ms / 1000, queue_seconds, loss)
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory), 3, hosts=[LOCAL_HOST] * 3) as cluster,
    ):
        report = asyncio.run(measure_steps(cluster, descriptor, settings, row_count, step_count))
    click.echo(json.dumps(report))


if __name__ == "__main__":
    main()
