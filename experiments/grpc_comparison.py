"""Compare a server's throughput and CPU time with a gRPC peer's, on loopback and with replay off.

    python -m experiments.grpc_comparison [--server-cpus 0-7] [--duration 15] [--repeats 3]

Both servers are pinned to the same cores, and their clients to the others. Every round runs the
peer at each thread count and then cutlayer, so that drift affects both alike.

A CPU-second does less work while other cores are busy, as they share caches and hyperthreads.
So two more ratios compare like with like: both servers on one core, and cutlayer
against one independent peer on each core. Those peers share no tail, so they are no competitor
for throughput.

cutlayer is measured as it runs after its first 320,000 samples, when batches share passes. Its task
lowers `merge.decay_start_samples`, so that the warm-up reaches that state on one core too.
"""

import contextlib
import json
import multiprocessing.pool
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

import click
import grpc
import psutil
import safetensors.torch

from cutlayer.bench.cluster.cpus import build_pinning_prefix, parse_cpu_list, split_cpus
from cutlayer.bench.cluster.processes import start_process
from cutlayer.bench.cluster.task_variant import write_task_variant
from cutlayer.bench.load.workload import (
    BUSY_BATCH_SIZES,
    REGULAR_BATCH_SIZES,
    BatchSource,
    GradientInspector,
)
from cutlayer.deployment.certificates import SERVER_NAME
from cutlayer.deployment.directories import ServerDirectory
from cutlayer.protocol.records import ServerAddress
from cutlayer.protocol.task import REFERENCE_TASK_FILE
from cutlayer.protocol.tensors import encode_batch
from cutlayer.server.setup.initialize import create_cluster_directory
from cutlayer.system.runtime import tune_process
from experiments.grpc_server import CHANNEL_OPTIONS, METHOD, SERVICE

# One tail is saturated by a few clients, and more would only add to its memory traffic.
PEER_CLIENT_COUNT = 6
CLIENTS_PER_INDEPENDENT_PEER = 2
# The mean is 31, as in the runs of `cutlayer bench`.
PEER_BATCH_SIZES = 4 * REGULAR_BATCH_SIZES + BUSY_BATCH_SIZES
CUTLAYER_CLIENTS_PER_CORE = 8
WARMUP_SECONDS = 4.0
UNGROUPED_SAMPLE_COUNT = 1000


class Measurement(NamedTuple):
    samples_per_second: float
    samples_per_cpu_second: float


def send_steps(server_directory: Path, port: int, seed: int, start: float, end: float) -> int:
    """Train as one client, check each reply, and count the samples answered in (start, end)."""
    tune_process()
    directory = ServerDirectory(server_directory)
    files = (directory.server_ca_file, directory.key_file, directory.certificate_file)
    credentials = grpc.ssl_channel_credentials(*(file.read_bytes() for file in files))
    options = [*CHANNEL_OPTIONS, ("grpc.ssl_target_name_override", SERVER_NAME)]
    options.append(("grpc.enable_http_proxy", 0))
    task, sizes = directory.task.task, random.Random(seed)
    source, inspector, sample_count = BatchSource(task, seed), GradientInspector(task, 0), 0
    with grpc.secure_channel(f"127.0.0.1:{port}", credentials, options) as channel:
        train = channel.unary_unary(f"/{SERVICE}/{METHOD}")
        while time.monotonic() < end:
            batch = source.make_batch(0, 0, sizes.choice(PEER_BATCH_SIZES))
            reply = train(encode_batch(batch.activations, batch.labels, "float32"), timeout=60)
            gradient = safetensors.torch.load(reply)["gradient"]
            if error_text := inspector.inspect_gradient(batch, gradient)[0]:
                raise RuntimeError(error_text)
            sample_count += len(gradient) * (start < time.monotonic() < end)
    return sample_count


def measure_peers(
    clients: multiprocessing.pool.Pool,
    server_directory: Path,
    cpu_lists: list[list[int]],
    thread_count: int,
    duration: float,
) -> Measurement:
    """Run one peer on each of `cpu_lists`, and return their total."""
    command = [sys.executable, "-m", "experiments.grpc_server", str(server_directory)]
    with contextlib.ExitStack() as stack:
        servers = []
        for cpus in cpu_lists:
            arguments = [*build_pinning_prefix(cpus), *command, f"--threads={thread_count}"]
            servers.append(stack.enter_context(start_process(arguments, stdout=subprocess.PIPE)))
            stack.callback(servers[-1].kill)
        ports = [int(server.stdout.readline()) for server in servers]
        ports *= PEER_CLIENT_COUNT if len(ports) == 1 else CLIENTS_PER_INDEPENDENT_PEER
        start = time.monotonic() + WARMUP_SECONDS
        end = start + duration
        jobs = [(server_directory, port, seed, start, end) for seed, port in enumerate(ports)]
        sample_counts = clients.starmap_async(send_steps, jobs, chunksize=1)
        cpu_seconds = []
        for moment in (start, end):
            time.sleep(moment - time.monotonic())
            cpu_seconds.append(sum(sum(psutil.Process(s.pid).cpu_times()[:2]) for s in servers))
        sample_count = sum(sample_counts.get())
    return Measurement(sample_count / duration, sample_count / (cpu_seconds[1] - cpu_seconds[0]))


def measure_cutlayer(cpus: list[int], duration: float, load: str = "dense") -> Measurement:
    """`cutlayer bench` counts the CPU time of the node and all its workers."""
    options = (
        f"--servers 1 --server-cpus {','.join(map(str, cpus))} --replay-ratio 0 --json "
        f"--clients {CUTLAYER_CLIENTS_PER_CORE * len(cpus)} "
        f"--warmup {WARMUP_SECONDS} --duration {duration} --load {load}"
    )
    command = [sys.executable, "-m", "cutlayer", "bench", *options.split()]
    changes = {"merge": {"decay_start_samples": UNGROUPED_SAMPLE_COUNT}}
    with tempfile.TemporaryDirectory() as directory:
        task_file = write_task_variant(REFERENCE_TASK_FILE, Path(directory), changes)
        result = json.loads(subprocess.check_output([*command, "--task", str(task_file)]))
    return Measurement(result["samples_per_second"], 1000 / result["server_cpu_ms_per_sample"])


def print_report(results: dict[str, list[Measurement]]) -> None:
    medians = {}
    print(f"{'server':32}{'samples/s':>26}{'samples/CPU-second':>26}")
    for name, measurements in results.items():
        columns = list(zip(*measurements, strict=True))
        medians[name] = Measurement(*map(statistics.median, columns))
        cells = (f"{statistics.median(c):.0f} ({min(c):.0f}-{max(c):.0f})" for c in columns)
        print(f"{name:32}" + "".join(f"{cell:>26}" for cell in cells))
    best_rate = max(m.samples_per_second for name, m in medians.items() if "threads" in name)
    for product, load in (("cutlayer", "dense"), ("cutlayer, default load", "default")):
        ratio = medians[product].samples_per_second / best_rate
        print(f"throughput ratio {ratio:.2f} ({load} load)")
    for product, peer, note in (
        ("cutlayer", "gRPC, one core", "all cores against one"),
        ("cutlayer", "gRPC, one on each core", "equally busy cores"),
        ("cutlayer, one core", "gRPC, one core", "one core each"),
    ):
        ratio = medians[product].samples_per_cpu_second / medians[peer].samples_per_cpu_second
        print(f"CPU efficiency ratio {ratio:.2f} ({note})")


@click.command()
@click.option("--server-cpus", default="0-7", show_default=True)
@click.option("--threads", "thread_counts", multiple=True, default=[1, 2, 3, 4, 6, 8])
@click.option("--duration", default=15.0, show_default=True)
@click.option("--repeats", "repeat_count", default=3, show_default=True)
def main(server_cpus: str, thread_counts: list[int], duration: float, repeat_count: int) -> None:
    cpus, client_cpus = split_cpus(parse_cpu_list(server_cpus))
    peers = {f"gRPC, {count} threads": ([cpus], count) for count in thread_counts}
    peers["gRPC, one core"] = ([cpus[:1]], 1)
    peers["gRPC, one on each core"] = ([[cpu] for cpu in cpus], 1)
    client_count = max(PEER_CLIENT_COUNT, CLIENTS_PER_INDEPENDENT_PEER * len(cpus))
    results = defaultdict(list)
    context = multiprocessing.get_context("spawn")
    with (
        tempfile.TemporaryDirectory() as scratch,
        context.Pool(client_count, os.sched_setaffinity, (0, client_cpus)) as clients,
    ):
        # The peer uses only this directory's certificates and task, and picks its own port.
        create_cluster_directory(Path(scratch, "peer"), [ServerAddress("127.0.0.1", 7000)], None)
        directory = Path(scratch, "peer", "server-0")
        for _ in range(repeat_count):
            for name, settings in peers.items():
                results[name].append(measure_peers(clients, directory, *settings, duration))
            results["cutlayer"].append(measure_cutlayer(cpus, duration))
            results["cutlayer, default load"].append(measure_cutlayer(cpus, duration, "default"))
            results["cutlayer, one core"].append(measure_cutlayer(cpus[:1], duration))
    print_report(results)


if __name__ == "__main__":
    main()
