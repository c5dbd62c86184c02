"""`cutlayer bench` and `cutlayer bench-report`. See docs/benchmarking.md."""

import contextlib
import dataclasses
import json
import os
import signal
import sys
import tempfile
from collections.abc import Iterable
from pathlib import Path
from typing import Any, get_args

import click

from cutlayer.bench.cluster.cpus import parse_cpu_list
from cutlayer.bench.cluster.network import restart_in_private_network
from cutlayer.bench.faults import kinds as fault_kinds
from cutlayer.bench.history.events import (
    Event,
    Fault,
    History,
    LoadKind,
    read_events,
    write_history,
)
from cutlayer.cli.options import Number, json_option
from cutlayer.protocol.records import MAX_PENDING_STEPS
from cutlayer.protocol.task import WireFormat

_FAULT_TIMEOUT_SECONDS = 2.5
_UNPACED = "max"
_EXISTING_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
_COUNT = click.IntRange(1, 10_000)


def _parse_rates(context: click.Context, parameter: Any, text: str) -> list[float | None]:
    rate_type = Number(1, 1e9)
    parts = [part.strip() for part in text.split(",")]
    return [None if p == _UNPACED else rate_type.convert(p, parameter, context) for p in parts]


_series_option = click.option("--series", is_flag=True, help="Add per-second figures to the JSON.")


@click.command(context_settings={"show_default": True})
@click.option("--servers", "server_count", type=click.IntRange(1, 9), help="Local servers.")
@click.option("--admin", type=click.Path(path_type=Path), help="Use this cluster instead.")
@click.option("--clients", "client_count", type=_COUNT, default=32)
@click.option(
    "--absent-clients",
    "absent_client_count",
    type=_COUNT,
    help="First enrol this many more clients and fill the replay cache. They then stay away.",
)
@click.option(
    "--duration", type=Number(1, 1e6), help="Seconds per rate.  [default: 20; --faults: 330]"
)
@click.option("--warmup", type=Number(0, 1e6), default=5, help="Seconds before each rate.")
@click.option(
    "--rate",
    "rates",
    default=_UNPACED,
    callback=_parse_rates,
    help=f"Samples/s, or {_UNPACED} for no pacing. A comma-separated list is a sweep.",
)
@click.option(
    "--load",
    type=click.Choice(get_args(LoadKind)),
    default="default",
    help="The activations of trained heads, or dense random values.",
)
@click.option(
    "--wire-format",
    type=click.Choice(get_args(WireFormat)),
    help="[default: the task's; --load dense: float32]",
)
@click.option(
    "--max-pending-steps",
    type=click.IntRange(0, MAX_PENDING_STEPS),
    help="Each client's window; 0 uses train_step.  [default: the library's]",
)
@click.option("--processes", "process_count", type=_COUNT, help="Load processes.")
@click.option("--seed", type=click.IntRange(0, 2**32), default=0)
@click.option("--workers", "worker_count", type=_COUNT, help="Workers per local server.")
@click.option("--device", help="Torch device of the local servers' replicas.  [default: cpu]")
@click.option("--task", "task_file", type=_EXISTING_FILE, help="The local cluster's task file.")
@click.option("--replay-ratio", type=Number(0, 4), help="Replaces the task's replay.ratio.")
@click.option("--server-cpus", help="Cores of the local servers, such as 0-7.")
@click.option("--faults", "has_all_faults", is_flag=True, help="All faults, on the counting tail.")
@click.option(
    "--fault",
    "faults",
    multiple=True,
    type=click.Choice(
        fault_kinds.SERVER_FAULTS + fault_kinds.CLIENT_FAULTS + fault_kinds.EXCLUSION_FAULTS
    ),
    metavar="KIND",
    help="Only this fault; repeatable. See docs/benchmarking.md.",
)
@click.option("--fault-interval", type=Number(0, 1e6), help="Mean seconds between faults.")
@click.option(
    "--reconnect-storm",
    "disturbance",
    flag_value="reconnect-storm",
    default=None,
    help="Only lose the connection before each phase, and resend in it.",
)
@click.option("--name-prefix", help="Start of the clients' names. Random by default.")
@click.option("--first-client", type=click.IntRange(0, 10**6), default=0, help="First number.")
@click.option("--start-at", type=Number(1, 1e11), help="Unix time at which the load starts.")
@click.option("--history", type=click.Path(dir_okay=False, path_type=Path), help="File to write.")
@click.option("--directory", type=click.Path(path_type=Path), help="New directory to keep logs in.")
@_series_option
@json_option
def bench_command(
    admin: Path | None,
    has_all_faults: bool,
    faults: tuple[str, ...],
    server_cpus: str | None,
    history: Path | None,
    directory: Path | None,
    series: bool,
    as_json: bool,
    **options: Any,
) -> None:
    """Measure throughput and latency, and check every reply. Exits 1 on a violation."""
    options["cpus"] = None if server_cpus is None else parse_cpu_list(server_cpus)
    options = {name: value for name, value in options.items() if value is not None}
    options.setdefault("duration", 330.0 if has_all_faults else 20.0)
    if has_all_faults or faults:
        server_count = 0 if admin else options.setdefault("server_count", 3)
        server_faults, options["client_faults"] = fault_kinds.select_faults(faults, server_count)
        options |= {"faults": server_faults} if server_faults else {}
        options["timeout"] = _FAULT_TIMEOUT_SECONDS
        if not set(server_faults).isdisjoint(fault_kinds.NETWORK_FAULTS):
            restart_in_private_network()
    if history and not os.access(history.parent, os.W_OK):
        raise click.BadParameter(f"cannot write in {history.parent}", param_hint="--history")

    # SIGTERM unwinds the stack like Ctrl-C, so that the temporary directory is removed.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.ExitStack() as stack:
        if directory:
            directory.mkdir(parents=True)
        else:
            directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="cutlayer-")))
        events = _run_benchmark(admin, directory, options)
    if history:
        write_history(history, events)
    _print_report(events, as_json, series)


def _run_benchmark(admin: Path | None, directory: Path, options: dict[str, Any]) -> list[Event]:
    from cutlayer.admin.client import Admin
    from cutlayer.bench.counting.tail import COUNTING_TASK_FILE
    from cutlayer.bench.load.launcher import LoadSettings
    from cutlayer.bench.run import ClusterSettings, run_load, run_local

    names = [field.name for field in dataclasses.fields(ClusterSettings)]
    cluster_options = {name: options.pop(name) for name in names if name in options}
    settings = LoadSettings(**options)
    if admin is None:
        if settings.timeout:
            cluster_options.setdefault("task_file", COUNTING_TASK_FILE)
        if settings.load == "dense" and "task_file" not in cluster_options:
            cluster_options["precision"] = "float32"
        return run_local(ClusterSettings(**cluster_options), settings, directory, _print_fault)
    if cluster_options:
        raise click.UsageError(
            "--admin uses a running cluster, so omit --servers, --workers, --device, --task, "
            "--replay-ratio, --server-cpus and --fault-interval"
        )
    with contextlib.closing(Admin(admin)) as remote_admin:
        return run_load(remote_admin, settings, directory)


@click.command()
@click.argument("files", nargs=-1, required=True, type=_EXISTING_FILE)
@_series_option
@json_option
def bench_report_command(files: tuple[Path, ...], series: bool, as_json: bool) -> None:
    """Merge, check and summarize the history files of `cutlayer bench`. Exits 1 on a violation."""
    _print_report(read_events(files), as_json, series)


def _print_fault(fault: Fault) -> None:
    click.echo(f"injected {fault.kind} on servers {list(fault.servers)} {fault.detail}", err=True)


def _print_report(events: Iterable[Event], as_json: bool, with_series: bool) -> None:
    from cutlayer.bench.history.report import format_summary
    from cutlayer.bench.history.summary import summarize_history

    summary = summarize_history(History(events), with_series=with_series)
    click.echo(json.dumps(summary, indent=2) if as_json else format_summary(summary))
    sys.exit(1 if summary["violations"] else 0)
