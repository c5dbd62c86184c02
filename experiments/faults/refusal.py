"""How soon servers without a majority refuse, and how soon training resumes (P8).

    python -m experiments.faults.refusal

The library retries a refusal, so single HTTP requests to every server time the errors.
"""

import asyncio
import contextlib
import math
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import click

from cutlayer.bench.cluster.cpus import parse_cpu_list
from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.bench.cluster.network import restart_in_private_network
from cutlayer.bench.faults.servers import ServerFaults
from cutlayer.bench.history.events import Fault, History
from cutlayer.bench.history.summary import Steps
from cutlayer.bench.load.launcher import LoadSettings
from cutlayer.bench.load.workload import BatchSource
from cutlayer.bench.run import ClusterSettings, run_load, start_local_cluster
from cutlayer.client.state import StateDirectory
from cutlayer.protocol.errors import OutcomeUnknownError, UnavailableError
from cutlayer.protocol.task import load_task
from cutlayer.protocol.tensors import encode_batch
from cutlayer.transport.channel import create_caller_context
from cutlayer.transport.connection import CONNECTION_ERRORS, Connection, LinkOptions, Request
from experiments.faults.output import exit_with_violations, print_table

KINDS = ("kill-majority", "pause-majority", "partition-all")
OUTAGE_SECONDS = 5.0
SECONDS_PER_FAULT = 20.0


async def probe_server(connection: Connection, error_times: list[float]) -> None:
    """Send new steps back to back, and note when each is refused or its outcome is unknown."""
    batch = BatchSource(load_task().task, seed=0).make_batch(0, 0, 1)
    body = encode_batch(batch.activations, batch.labels, "float32")
    step_id = 1
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(connection.close)
        while True:
            try:
                await connection.exchange(Request("POST", f"/steps/{step_id}", body))
                step_id += 1
            except (UnavailableError, OutcomeUnknownError):
                error_times.append(time.time())
                await asyncio.sleep(0.05)
            except CONNECTION_ERRORS:
                await asyncio.sleep(0.05)


async def run_outages(
    cluster: LocalCluster, faults: ServerFaults, kinds: tuple[str, ...]
) -> list[tuple[Fault, float]]:
    """Return each fault, and the longest time that a running server took to return an error."""
    error_times: list[list[float]] = [[] for _ in cluster.addresses]
    directories = cluster.join_clients(f"probe-{index}" for index in range(cluster.server_count))
    probes = []
    for index, state in enumerate(map(StateDirectory, directories)):
        options = LinkOptions(create_caller_context(state.server_ca_file, state.identity_file))
        connection = Connection(index, cluster.addresses[index], options)
        probes.append(asyncio.create_task(probe_server(connection, error_times[index])))
    results = []
    for kind in kinds:
        await asyncio.sleep(4)
        fault = await asyncio.to_thread(faults.run_fault, kind, OUTAGE_SECONDS)
        first_error_times = [
            min((t for t in times if t > fault.started_at), default=math.inf)
            for index, times in enumerate(error_times)
            if kind == "partition-all" or index not in fault.servers
        ]
        results.append((fault, max(first_error_times) - fault.started_at))
    for probe in probes:
        probe.cancel()
    return results


@click.command(context_settings={"show_default": True})
@click.option("--servers", default=3)
@click.option("--server-cpus", help="Cores of the servers, such as 0-7.")
@click.option("--clients", default=40)
@click.option("--rate", default=2000.0, help="Samples per second.")
@click.option("--repeats", default=3)
@click.option("--fault", "kinds", multiple=True, default=KINDS, type=click.Choice(KINDS))
def main(
    servers: int,
    server_cpus: str | None,
    clients: int,
    rate: float,
    repeats: int,
    kinds: tuple[str, ...],
) -> None:
    if "partition-all" in kinds:
        restart_in_private_network()
    cpus = parse_cpu_list(server_cpus) if server_cpus else None
    settings = LoadSettings(clients, SECONDS_PER_FAULT * len(kinds) * repeats, rates=[rate])
    results: list[tuple[Fault, float]] = []
    cluster_settings = ClusterSettings(servers, cpus=cpus, faults=kinds)
    with (
        tempfile.TemporaryDirectory(prefix="cutlayer-") as directory,
        start_local_cluster(cluster_settings, Path(directory)) as (cluster, faults),
    ):

        def inject_faults(_: object) -> list[Fault]:
            assert faults
            results.extend(asyncio.run(run_outages(cluster, faults, kinds * repeats)))
            return [fault for fault, _ in results]

        events = run_load(cluster.admin, settings, Path(directory), scenario=inject_faults)

    history = History(events)
    steps = Steps(history)
    rows = defaultdict(list)
    for fault, error_seconds in results:
        end = fault.finished_at
        delays = steps.finished_at[(steps.started_at < end) & (steps.finished_at > end)] - end
        rows[fault.kind].append((error_seconds, delays.min(), delays.max()))
    titles = ["Fault", "Error after, s", "First client resumes, s", "Last client resumes, s"]
    print_table(titles, {kind: zip(*rows[kind], strict=True) for kind in kinds}, ".2f")
    exit_with_violations([history])


if __name__ == "__main__":
    main()
