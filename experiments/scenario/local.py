"""Runs the whole scenario on this machine. SIGKILL stands in for power loss."""

import asyncio
import random
import tempfile
import time
from collections.abc import Iterable, Sequence
from concurrent.futures import Executor
from pathlib import Path

import click
from msgspec.structs import replace

from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.bench.cluster.process_pool import create_process_pool
from cutlayer.bench.faults.link import DIRECTIONS, Link, LinkFault
from experiments.scenario.clinic import run_clinic
from experiments.scenario.monitor import monitor_cluster, sample_usage
from experiments.scenario.timeline import Timeline

_START_DELAY_SECONDS = 5.0
# Bytes per second, and one-way delay. A TCP proxy cannot lose packets, so "lossy" is cut instead.
_LINK_OPTIONS = {"region": (), "slow": (250_000, 0.03), "delayed": (1e9, 0.1), "lossy": ()}
_CUT_INTERVAL_SECONDS = 5.0
_MAX_CUT_OFFSET = 500_000


def run_locally(timeline: Timeline, server_count: int, output_directory: Path) -> None:
    """Start `timeline` as soon as the cluster and the process pool are ready."""
    with (
        # In threads, the samplers would keep the GIL from the links.
        create_process_pool(3 * server_count) as samplers,
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory), server_count) as cluster,
    ):
        asyncio.run(_LocalRun(cluster, samplers, output_directory).run_timeline(timeline))


class _LocalRun:
    def __init__(self, cluster: LocalCluster, samplers: Executor, output_directory: Path) -> None:
        self._cluster = cluster
        self._samplers = samplers
        self._output_directory = output_directory

    async def run_timeline(self, timeline: Timeline) -> None:
        cluster, output_directory = self._cluster, self._output_directory
        members = timeline.list_members()
        invitations = cluster.admin.invite(member.name for member in members)
        links = {m: Link(*_LINK_OPTIONS[m.group]) for m in members if m.group in _LINK_OPTIONS}
        addresses = {member: await link.open(cluster.addresses) for member, link in links.items()}
        self._start_servers(range(cluster.server_count))
        with create_process_pool(len(members)) as pool:
            pool.submit(time.time).result()  # Keeps the imports out of the timeline.
            timeline = replace(timeline, start_at=time.time() + _START_DELAY_SECONDS)
            click.echo(timeline.format_plan(), err=True)
            clinics = [
                pool.submit(
                    run_clinic,
                    timeline,
                    member,
                    invitations[member.name],
                    cluster.directory / member.name,
                    output_directory,
                    addresses.get(member),
                )
                for member in members
            ]
            await asyncio.gather(
                *map(asyncio.wrap_future, clinics),
                monitor_cluster(timeline, cluster.admin_directory, output_directory),
                self._inject_faults(timeline, [links[m] for m in timeline.list_members("region")]),
                *(_cut_repeatedly(timeline, links[m]) for m in timeline.list_members("lossy")),
            )
        for link in links.values():
            link.close()

    async def _inject_faults(self, timeline: Timeline, region_links: Sequence[Link]) -> None:
        cluster, count = self._cluster, self._cluster.server_count
        await timeline.wait_for_event("region_cut")
        for link in region_links:
            link.disconnect(timeline.get_time("region_return") - time.time())

        await timeline.wait_for_event("power_loss")
        coordinator = await asyncio.to_thread(cluster.get_coordinator)
        indexes = [(coordinator + offset) % count for offset in range(count)]
        minority, majority = indexes[: (count - 1) // 2], indexes[(count - 1) // 2 :]
        await self._kill_servers(minority)
        await timeline.wait_for_event("power_return")
        cluster.wipe(minority[-1])
        self._start_servers(minority)

        await timeline.wait_for_event("majority_loss")
        await self._kill_servers(majority)
        await timeline.wait_for_event("majority_return")
        self._start_servers(majority)

    async def _kill_servers(self, indexes: Iterable[int]) -> None:
        await asyncio.gather(*(asyncio.to_thread(self._cluster.kill, index) for index in indexes))

    def _start_servers(self, indexes: Iterable[int]) -> None:
        for index in indexes:
            self._cluster.start(index)
            pid = self._cluster.list_processes(index)[0].pid
            data_directory = self._cluster.get_data_directory(index)
            self._samplers.submit(sample_usage, index, pid, data_directory, self._output_directory)


async def _cut_repeatedly(timeline: Timeline, link: Link) -> None:
    generator = random.Random(0)
    while time.time() < timeline.get_time("end"):
        offset = generator.randrange(_MAX_CUT_OFFSET)
        link.pending_fault = LinkFault("cut", generator.choice(DIRECTIONS), offset)
        await asyncio.sleep(_CUT_INTERVAL_SECONDS)
