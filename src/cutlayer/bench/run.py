"""Runs a benchmark against a local or a remote cluster, and returns its events."""

import contextlib
import dataclasses
import functools
import random
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from cutlayer.admin.client import Admin
from cutlayer.bench.cluster.cpus import build_pinning_prefix, split_cpus
from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.bench.cluster.monitor import (
    export_counts,
    observe_digests,
    observe_periodically,
    observe_usage,
)
from cutlayer.bench.cluster.network import PrivateNetwork
from cutlayer.bench.cluster.task_variant import write_task_variant
from cutlayer.bench.faults.kinds import NETWORK_FAULTS
from cutlayer.bench.faults.servers import ServerFaults
from cutlayer.bench.history.events import Event, Fault, Phase
from cutlayer.bench.load.launcher import LoadGenerator, LoadSettings, limit_process_count
from cutlayer.protocol.task import REFERENCE_TASK_FILE

_HOLD_SECONDS = (1.0, 6.0)

Scenario = Callable[[Sequence[Phase]], Sequence[Event]]
"""Runs alongside the load, and returns its own events."""


@dataclass(frozen=True)
class ClusterSettings:
    """The options of `cutlayer bench` that shape a local cluster. See docs/benchmarking.md."""

    server_count: int = 1
    worker_count: int | None = None
    task_file: Path = REFERENCE_TASK_FILE
    replay_ratio: float | None = None
    cpus: Sequence[int] | None = None
    faults: tuple[str, ...] = ()
    fault_interval: float = 2.0
    fault_free_index: int | None = None
    device: str = "cpu"
    precision: str | None = None


def run_load(
    admin: Admin,
    settings: LoadSettings,
    directory: Path,
    cluster: LocalCluster | None = None,
    scenario: Scenario | None = None,
) -> list[Event]:
    """Run the load of `settings`. With `cluster`, also record its servers' resource usage."""
    events: list[Event] = []
    with LoadGenerator(admin, settings, directory) as load:
        with contextlib.ExitStack() as stack:
            if cluster:
                observer = functools.partial(observe_usage, cluster)
                stack.enter_context(observe_periodically(observer, events))
            # Of many load machines, only the first watches the versions.
            if load.is_counting and settings.first_client == 0:
                watcher = Admin(admin.async_admin.directory.path)
                stack.callback(watcher.close)
                stack.enter_context(
                    observe_periodically(lambda: _observe_versions(watcher), events)
                )
            start, phases = settings.plan_phases()
            load.start(start, phases)
            events += phases
            events += scenario(phases) if scenario else []
            load.wait()
        return events + load.collect_events()


def _observe_versions(admin: Admin) -> list[Event]:
    return observe_digests(admin) + export_counts(admin, timeout=2.0)[1]


@contextlib.contextmanager
def start_local_cluster(
    settings: ClusterSettings, directory: Path, seed: int = 0
) -> Iterator[tuple[LocalCluster, ServerFaults | None]]:
    """Yield a healthy cluster on the servers' cores, and its fault injector if it has faults."""
    cpus, _ = split_cpus(settings.cpus)
    task_file = settings.task_file
    changes: dict[str, dict[str, object]] = {}
    if settings.replay_ratio is not None:
        changes["replay"] = {"ratio": settings.replay_ratio}
    if settings.precision is not None:
        changes["task"] = {"precision": settings.precision}
    if changes:
        task_file = write_task_variant(task_file, directory / "task", changes)
    count = settings.server_count
    with contextlib.ExitStack() as stack:
        is_partitioned = not set(settings.faults).isdisjoint(NETWORK_FAULTS)
        network = stack.enter_context(PrivateNetwork(count)) if is_partitioned else None
        cluster = LocalCluster(
            directory,
            count,
            task_file,
            settings.worker_count or max(1, len(cpus) // count),
            device=settings.device,
            hosts=network.hosts if network else (),
            command_prefixes=dict.fromkeys(range(count), build_pinning_prefix(settings.cpus or ())),
        )
        faults = None
        if settings.faults:
            faults = ServerFaults(
                cluster, network, settings.faults, seed, settings.fault_free_index
            )
        yield stack.enter_context(cluster), faults


def run_local(
    cluster_settings: ClusterSettings,
    settings: LoadSettings,
    directory: Path,
    report_fault: Callable[[Fault], object],
) -> list[Event]:
    """Start a local cluster, and run the load and the servers' faults."""
    _, load_cpus = split_cpus(cluster_settings.cpus)
    if cluster_settings.cpus:
        settings = dataclasses.replace(settings, cpus=load_cpus)
    elif settings.process_count is None:
        # Unpinned, each side takes what the other leaves idle, which gains about 10%.
        process_count = limit_process_count(len(load_cpus) * 5 // 4, settings.client_count)
        settings = dataclasses.replace(settings, process_count=process_count)
    with start_local_cluster(cluster_settings, directory, settings.seed) as (cluster, faults):

        def inject_faults(phases: Sequence[Phase]) -> list[Event]:
            """Inject each kind once, in random order, before any is repeated."""
            generator = random.Random(settings.seed)
            events: list[Event] = []
            kinds: list[str] = []
            time.sleep(max(0, phases[0].started_at - time.time()))
            while faults and time.time() < phases[-1].finished_at - max(_HOLD_SECONDS):
                all_kinds = cluster_settings.faults
                kinds = kinds or generator.sample(all_kinds, len(all_kinds))
                fault = faults.run_fault(kinds.pop(), generator.uniform(*_HOLD_SECONDS))
                report_fault(fault)
                events.append(fault)
                if fault.recovery_seconds is None:
                    break
                pause = cluster_settings.fault_interval * generator.uniform(0.5, 1.5)
                time.sleep(max(0, min(pause, phases[-1].finished_at - time.time())))
            return events

        return run_load(cluster.admin, settings, directory, cluster, inject_faults)
