"""Throughput, latency, memory, catch-up, backup and restore of a large tail on loopback."""

import json
import re
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import click
import torch

from cutlayer.bench.cluster.local import LocalCluster, wait_until
from experiments.large_tails import tails

LOG_EVENTS = {
    "discard_count": "discarded the unmerged steps",
    "stall_count": "has stalled",
    "state_change_count": "; the coordinator is",
}


@click.command(help=__doc__, context_settings={"ignore_unknown_options": True})
@click.argument("tail_name", type=click.Choice(list(tails.ACTIVATION_SHAPES)))
@click.argument("bench_options", nargs=-1)
@click.option("--servers", "server_count", default=3, show_default=True)
@click.option("--workers", "worker_count", default=1, show_default=True)
@click.option(
    "--operations", is_flag=True, help="Also time export, backup, restore and a disk loss."
)
def main(
    tail_name: str,
    bench_options: tuple[str, ...],
    server_count: int,
    worker_count: int,
    operations: bool,
) -> None:
    torch.set_num_threads(1)
    with tempfile.TemporaryDirectory(prefix="cutlayer-large-") as directory:
        shutil.copy(tails.__file__, directory)
        task_file = Path(directory) / "task.toml"
        task_file.write_text(
            f'[task]\ntail = "tails:build_{tail_name}"\nclass_count = {tails.CLASS_COUNT}\n'
            f"activation_shape = {tails.ACTIVATION_SHAPES[tail_name]}\n"
        )
        with LocalCluster(Path(directory), server_count, task_file, worker_count) as cluster:
            print_figures(cluster, "start", {"memory_gb": measure_memory(cluster)})
            print_figures(cluster, "load", measure_load(cluster, bench_options))
            if operations:
                for command in ("export", "backup", "restore"):
                    print_figures(cluster, command, {"seconds": time_command(cluster, command)})
                print_figures(cluster, "disk-loss", time_disk_loss(cluster, bench_options))


def start_command(cluster: LocalCluster, *arguments: str | Path) -> subprocess.Popen[bytes]:
    command = [sys.executable, "-m", "cutlayer", *arguments, "--admin", cluster.admin_directory]
    return subprocess.Popen(command, stdout=subprocess.PIPE)


def measure_memory(cluster: LocalCluster) -> float:
    """Return the largest server's proportional set size, in GB."""
    servers = map(cluster.list_processes, range(cluster.server_count))
    return max(sum(each.memory_full_info().pss for each in server) for server in servers) / 1e9


def measure_load(cluster: LocalCluster, bench_options: tuple[str, ...]) -> dict[str, float]:
    samples, memory = [], 0.0
    nodes = [cluster.list_processes(index)[0] for index in range(cluster.server_count)]
    with start_command(cluster, "bench", "--json", *bench_options) as bench:
        while bench.poll() is None:
            status = cluster.admin.get_status()
            if status.batch_count > (samples[-1][1].batch_count if samples else 0):
                cpu_seconds = [sum(node.cpu_times()[:2]) for node in nodes]
                samples.append((time.monotonic(), status, cpu_seconds))
            memory = max(memory, measure_memory(cluster))
            time.sleep(1)
        report = json.load(bench.stdout)
    (start, first, first_cpu), (end, last, last_cpu) = samples[len(samples) // 5], samples[-2]
    cores = sorted((b - a) / (end - start) for a, b in zip(first_cpu, last_cpu, strict=True))
    gauges = last.servers[cluster.get_coordinator()].gauges
    latency_keys = [f"{name}_p{rank}_ms" for name in ("gradient", "latency") for rank in (50, 99)]
    return {
        **{key: report[key] for key in ("samples_per_second", *latency_keys, "violations")},
        "round_seconds": (end - start) / (last.version - first.version),
        "coordinator_cores": cores[-1],
        "follower_cores": cores[(len(cores) - 1) // 2],
        "memory_gb": memory,
        "node_private_gb": max(node.memory_full_info().uss for node in nodes) / 1e9,
        **{name: value for name, value in gauges.items() if name.endswith("_mean_ms")},
    }


def time_command(cluster: LocalCluster, command: str) -> float:
    started_at = time.monotonic()
    with start_command(cluster, command, cluster.directory / "saved") as process:
        if process.wait():
            raise click.ClickException(f"`cutlayer {command}` failed")
    return time.monotonic() - started_at


def time_disk_loss(cluster: LocalCluster, bench_options: tuple[str, ...]) -> dict[str, float]:
    """Under load, pause the coordinator until it is replaced, and restart it with an empty disk."""
    index, batch_count = cluster.get_coordinator(), cluster.admin.get_status().batch_count
    log_file = cluster.get_log_file((index + 1) % cluster.server_count)
    with start_command(cluster, "bench", *bench_options, "--duration", "300") as bench:
        try:
            wait_until(lambda: cluster.admin.get_status().batch_count > batch_count, 120)
            offset, paused_at = len(log_file.read_text()), time.monotonic()
            cluster.pause(index)
            wait_until(lambda: re.search(r"the coordinator is \d", log_file.read_text()[offset:]))
            figures = {"failover_seconds": time.monotonic() - paused_at}
            cluster.wipe(index)
            started_at = time.monotonic()
            cluster.start(index)
            cluster.wait_until_healthy(240)
            return figures | {"catch_up_seconds": time.monotonic() - started_at}
        finally:
            bench.terminate()


def print_figures(cluster: LocalCluster, phase: str, figures: dict[str, float]) -> None:
    """The counts of log events are totals since the start."""
    logs = "".join(cluster.get_log_file(index).read_text() for index in range(cluster.server_count))
    figures |= {name: logs.count(text) for name, text in LOG_EVENTS.items()}
    print(phase, *(f"{name}={value:.4g}" for name, value in figures.items()), flush=True)


if __name__ == "__main__":
    main()
