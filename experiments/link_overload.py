"""Overload the servers' links with unpaced clients, before and after a loss of the majority.

    python -m experiments.link_overload [--servers 5] [--clients 550] [--mbit 120] [--queue-ms 200]

It runs in private network namespaces, with a token bucket on each server's link. Batches, deltas
and cache traffic are an eighth of the reference task's, so that a few cores make the step rate of
servers whose links are eight times as fast. TCP is Reno, which like CUBIC fills every queue.
"""

import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import click

from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.bench.cluster.network import PrivateNetwork, restart_in_private_network
from cutlayer.bench.cluster.processes import start_process
from cutlayer.bench.history.events import History, read_events
from cutlayer.bench.history.summary import Steps, summarize_history

SAMPLE_BYTES = 4 * 2048
MTU = 7500
ENROLLMENT_SECONDS, WARMUP_SECONDS, OUTAGE_SECONDS, SETTLING_SECONDS = 25, 10, 6, 15
TAIL_SOURCE = """from torch import nn
def build_tail():
    return nn.Sequential(nn.Linear(2048, 15), nn.ReLU(), nn.Linear(15, 10))
"""
TASK_SOURCE = """[task]
tail = "small_tail:build_tail"
loss = "cross_entropy"
activation_shape = [2048]
class_count = 10
[replay]
max_replication_mib_per_second = 1.25
"""


def limit_links(network: PrivateNetwork, mbit: float, queue_ms: float) -> None:
    """The last namespace is the clients'. Their packets are forwarded, so a full queue drops."""
    bucket = f"root tbf rate {mbit}mbit burst 128k latency {queue_ms}ms"
    for index, inner_prefix in enumerate(network.command_prefixes):
        for prefix, device in (([], f"server{index}"), (inner_prefix, "uplink")):
            commands = [
                f"ip link set {device} mtu {MTU} gso_max_segs 2",
                "sysctl -qw net.ipv4.tcp_congestion_control=reno",
            ]
            if inner_prefix != network.command_prefixes[-1]:
                commands.append(f"tc qdisc replace dev {device} {bucket}")
            for command in commands:
                subprocess.run([*prefix, *command.split()], check=True)


def read_counters(cluster: LocalCluster, load_pid: int) -> dict[str, float]:
    """Return the time, the version, the servers' logged events and the clients' TCP counters."""
    rows = [line.split() for line in Path(f"/proc/{load_pid}/net/snmp").read_text().splitlines()]
    tcp = dict(zip(*(row for row in rows if row[0] == "Tcp:"), strict=True))
    logs = [cluster.get_log_file(index).read_text() for index in range(cluster.server_count)]
    return {
        "time": time.time(),
        "connections": int(tcp["ActiveOpens"]),
        "retransmissions": int(tcp["RetransSegs"]),
        "coordinator_losses": sum(log.count("available; the coordinator is None") for log in logs),
        "resets": sum(log.count("discarded the unmerged steps") for log in logs),
        "version": cluster.wait_until_available().version,
    }


def measure_phase(steps: Steps, first: dict, last: dict, ceiling: float) -> dict[str, float]:
    figures = steps.measure_interval(first["time"], last["time"])
    rates = {name: (last[name] - first[name]) / (last["time"] - first["time"]) for name in first}
    return {
        "share_of_links": round(figures["samples_per_second"] / ceiling, 2),
        **{name: round(figures[name]) for name in ("latency_p50_ms", "latency_p99_ms")},
        "rounds_per_second": round(rates["version"], 1),
        **{f"{name}_per_second": round(rates[name]) for name in ("connections", "retransmissions")},
        **{name: last[name] - first[name] for name in ("coordinator_losses", "resets")},
    }


def run_phases(cluster: LocalCluster, load_prefix: list[str], client_count: int, duration: float):
    """Return the history, and the counters at the start and the end of both phases."""
    history_file, counters = cluster.directory / "history", []
    start_at = time.time() + ENROLLMENT_SECONDS
    restart_offset = WARMUP_SECONDS + duration + 2 * OUTAGE_SECONDS
    load_seconds = restart_offset + SETTLING_SECONDS + duration
    options = f"--clients {client_count} --processes 4 --warmup 0 --duration {load_seconds}"
    command = [*load_prefix, sys.executable, "-m", "cutlayer", "bench", *options.split()]
    command += ["--load", "dense", "--admin", cluster.admin_directory, "--history", history_file]
    load = start_process([*command, "--start-at", str(start_at)], stdout=subprocess.DEVNULL)

    def record_phase(offset: float) -> None:
        for seconds in (offset, offset + duration):
            time.sleep(max(0, start_at + seconds - time.time()))
            counters.append(read_counters(cluster, load.pid))

    record_phase(WARMUP_SECONDS)
    time.sleep(OUTAGE_SECONDS)  # The phase's last steps finish.
    for index in range(cluster.server_count // 2 + 1):
        cluster.kill(index)
    time.sleep(OUTAGE_SECONDS)
    for index in range(cluster.server_count):
        cluster.start(index)
    record_phase(restart_offset + SETTLING_SECONDS)
    load.wait()
    return History(read_events([history_file])), counters


@click.command(help=__doc__)
@click.option("--servers", "server_count", default=5)
@click.option("--clients", "client_count", default=550)
@click.option("--mbit", default=120.0, help="Of each server's link, in each direction.")
@click.option("--queue-ms", default=200.0)
@click.option("--duration", default=20.0, help="Seconds of each of the two phases.")
def main(server_count, client_count, mbit, queue_ms, duration):
    restart_in_private_network()
    with tempfile.TemporaryDirectory() as name, PrivateNetwork(server_count + 1) as network:
        directory = Path(name)
        (directory / "small_tail.py").write_text(TAIL_SOURCE)
        (directory / "task.toml").write_text(TASK_SOURCE)
        limit_links(network, mbit, queue_ms)
        with LocalCluster(
            directory / "run",
            server_count,
            directory / "task.toml",
            hosts=network.hosts[:-1],
            command_prefixes=dict(enumerate(network.command_prefixes)),
        ) as cluster:
            load_prefix = network.command_prefixes[-1]
            history, counters = run_phases(cluster, load_prefix, client_count, duration)
    steps, ceiling = Steps(history), server_count * mbit * 1e6 / 8 / SAMPLE_BYTES
    click.echo(json.dumps(measure_phase(steps, *counters[:2], ceiling)))
    click.echo(json.dumps(measure_phase(steps, *counters[2:], ceiling)))
    click.echo(json.dumps({"violations": summarize_history(history)["violations"]}))


if __name__ == "__main__":
    main()
