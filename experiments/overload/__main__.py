"""Overload a cluster with unpaced clients. docs/overload.md has the commands and the results."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import click
import psutil
import torch
from safetensors.torch import load_file, save_file

from cutlayer import Admin, CutlayerError
from cutlayer.bench.cluster.local import wait_until
from cutlayer.bench.cluster.ports import reserve_port_block
from cutlayer.bench.cluster.processes import signal_group, start_process
from cutlayer.bench.load.head_batches import HeadBatchSource
from cutlayer.model.graph import build_graph_module
from cutlayer.protocol.task import load_task
from cutlayer.reference.images import SyntheticClinic
from experiments.overload.figures import draw_plot, summarize_records

POOL_ROW_COUNT = 96
ENROLLMENT_SECONDS = 12


def read_json_lines(paths):
    return [json.loads(line) for path in paths for line in path.read_text().splitlines()]


def measure_worker_memory(node_ids, end):
    """Return the most private resident MiB that a worker of these nodes has until `end`."""
    peak = 0
    while time.time() < end:
        for node in map(psutil.Process, filter(psutil.pid_exists, node_ids)):
            with contextlib.suppress(psutil.NoSuchProcess):
                for child in node.children():
                    if child.cmdline() == node.cmdline() or "worker" in " ".join(child.cmdline()):
                        memory = child.memory_info()
                        peak = max(peak, memory.rss - memory.shared)
        time.sleep(0.1)
    return peak >> 20


@contextlib.contextmanager
def run_servers(python, directory, task_file, server_count, worker_count):
    """Yield the nodes' process IDs. LocalCluster cannot run the `python` of another release."""

    def is_ready():
        with contextlib.suppress(CutlayerError), Admin(directory / "cluster/admin") as admin:
            servers = admin.get_status().servers
            return all(s.healthy and s.gauges["workers"] == worker_count for s in servers)

    with contextlib.ExitStack() as stack:
        ports = [stack.enter_context(reserve_port_block()) for _ in range(server_count)]
        options = ["--servers", ",".join(f"127.0.0.1:{port}" for port in ports)]
        options += ["--task", task_file] if task_file else []
        command, nodes = [python, "-m", "cutlayer"], []
        subprocess.check_output([*command, "init", directory / "cluster", *options])
        for index in range(server_count):
            log_file = stack.enter_context((directory / f"server-{index}.log").open("w"))
            arguments = [directory / f"cluster/server-{index}", "--workers", str(worker_count)]
            node = start_process([*command, "server", *arguments], stderr=log_file)
            nodes.append(stack.enter_context(node))
            stack.callback(signal_group, node, signal.SIGKILL)
        wait_until(is_ready, 180)
        yield [node.pid for node in nodes]


@click.group(help=__doc__)
def main():
    os.environ["OMP_NUM_THREADS"] = "1"


@main.command("activations")
@click.argument("output_file", type=Path)
@click.option("--task", "task_file", type=Path, help="From `cutlayer split`.")
def write_activations(output_file, task_file):
    """Write a trained head's activations on synthetic images, from which the clients draw."""
    if task_file is None:
        batch = HeadBatchSource(load_task().task, 0).make_batch(0, 0, POOL_ROW_COUNT)
        activations = batch.activations.detach()
    else:
        head = build_graph_module(task_file.with_name("head.json").read_text()).eval()
        head.load_state_dict(load_file(task_file.with_name("head.safetensors")))
        images, _ = SyntheticClinic(0).generate_samples(range(POOL_ROW_COUNT))
        size = load_task(task_file).clinic.image_size
        with torch.no_grad():
            activations = head(torch.nn.functional.interpolate(images, size, mode="bilinear"))
    save_file({"activations": activations.contiguous()}, output_file)


@main.command("run", context_settings={"ignore_unknown_options": True})
@click.argument("activations_file", type=Path)
@click.option("--task", "task_file", type=Path)
@click.option("--load", default=10, help="A multiple of the saturating load.")
@click.option("--saturating-clients", default=2, help="How many clients saturate one worker.")
@click.option("--servers", "server_count", default=3)
@click.option("--workers", "worker_count", default=1)
@click.option("--processes", "process_count", default=2, help="Of the clients.")
@click.option("--warmup", default=10.0)
@click.option("--duration", default=30.0)
@click.option("--server-python", default=sys.executable)
@click.option("--client-python", default=sys.executable)
@click.option("--release", default="current", help="The result's label.")
@click.option("--output-directory", type=Path, help="Keeps the logs and the clients' records.")
@click.argument("client_options", nargs=-1, type=click.UNPROCESSED)
def run_load(activations_file, task_file, server_count, worker_count, process_count, **options):
    """Print one load's figures on a new loopback cluster. CLIENT_OPTIONS go to clients.py."""
    client_count = options["load"] * options["saturating_clients"] * server_count * worker_count
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        directory = options["output_directory"] or Path(name)
        directory.mkdir(parents=True, exist_ok=True)
        node_ids = stack.enter_context(
            run_servers(options["server_python"], directory, task_file, server_count, worker_count)
        )
        start_at = time.time() + ENROLLMENT_SECONDS
        end = start_at + options["warmup"] + options["duration"]
        command = [options["client_python"], "-m", "experiments.overload.clients"]
        command += ["--admin", directory / "cluster/admin", "--activations", activations_file]
        command += ["--start-at", str(start_at), "--duration", str(end - start_at)]
        paths, processes = [directory / f"clients-{i}.jsonl" for i in range(process_count)], []
        for index, path in enumerate(paths):
            arguments = ["--indexes", *map(str, (index, client_count, process_count))]
            with path.open("w") as output:
                arguments += options["client_options"]
                processes.append(start_process([*command, *arguments], stdout=output))
        worker_mib = measure_worker_memory(node_ids, end)
        if any(process.wait() for process in processes):
            raise click.ClickException("a process of clients failed")
        records = read_json_lines(paths)
    result = {"model": activations_file.stem, **{key: options[key] for key in ("release", "load")}}
    result |= summarize_records(records, start_at + options["warmup"], end)
    total = summarize_records(records, start_at, time.time())
    result |= {"total_resent_count": total["resent_count"], "failures": total["failures"]}
    click.echo(json.dumps(result | {"worker_mib": worker_mib}))


@main.command("memory")
@click.argument("node_id", type=int)
@click.argument("end", type=float)
def print_memory(node_id, end):
    """Print the peak MiB of the workers of the process NODE_ID until the Unix time END."""
    click.echo(measure_worker_memory([node_id], end))


@main.command("summarize")
@click.argument("record_files", type=Path, nargs=-1)
@click.option("--interval", "intervals", type=(float, float), multiple=True, help="In seconds.")
def print_summaries(record_files, intervals):
    """Print the figures of intervals of a load, from the output of clients.py."""
    records = read_json_lines(record_files)
    start_at = min(record["steps"][0][0] for record in records if record["steps"])
    for start, end in intervals:
        figures = summarize_records(records, start_at + start, start_at + end)
        click.echo(json.dumps({"interval": [start, end]} | figures))


@main.command("plot")
@click.argument("output_file", type=Path)
@click.argument("result_files", type=Path, nargs=-1)
def write_plot(output_file, result_files):
    """Plot the lines that `run` printed."""
    draw_plot(read_json_lines(result_files), output_file)


if __name__ == "__main__":
    main()
