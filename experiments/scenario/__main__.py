"""`python -m experiments.scenario COMMAND`. Each command imports only what its machine needs."""

import asyncio
import csv
import functools
import json
import sys
from pathlib import Path

import click

from cutlayer.admin.client import Admin
from cutlayer.cli.admin.invite import format_invitation_table
from cutlayer.cli.options import admin_option
from experiments.scenario.timeline import FULL_DURATION_SECONDS, MIN_CLIENT_COUNT, Timeline

_DIRECTORY = click.Path(file_okay=False, path_type=Path)
_POSITIVE = click.FloatRange(0, min_open=True)
_add_output_option = click.option("--output", "output_directory", required=True, type=_DIRECTORY)


def _add_timeline_options(command):
    @click.option("--clients", "client_count", default=1000, type=click.IntRange(MIN_CLIENT_COUNT))
    @click.option("--duration", default=FULL_DURATION_SECONDS, type=_POSITIVE, help="Seconds.")
    @click.option("--peak-rate", default=20_000.0, type=_POSITIVE, help="Samples per second.")
    @click.option("--start-at", default=0.0, help="Unix time; the same on every machine.")
    @functools.wraps(command)
    def run_command(client_count, duration, peak_rate, start_at, **options):
        command(Timeline(client_count, duration, peak_rate, start_at), **options)

    return run_command


def _check_start_time(timeline: Timeline) -> None:
    if not timeline.start_at:
        raise click.UsageError("pass --start-at, with the same Unix time on every machine")


@click.group(context_settings={"show_default": True})
def main() -> None:
    """The whole network in one scripted scenario. See docs/scale.md."""


@main.command("timeline")
@_add_timeline_options
def print_timeline(timeline: Timeline) -> None:
    """Print the groups of clients, and the times at which to inject the faults."""
    click.echo(timeline.format_plan())


@main.command("invite")
@admin_option
@_add_timeline_options
def invite_clients(timeline: Timeline, admin_directory: Path) -> None:
    """Invite every client in one request, and print the CSV that `client` reads."""
    with Admin(admin_directory) as admin:
        invitations = admin.invite(member.name for member in timeline.list_members())
    click.echo(format_invitation_table(invitations), nl=False)


@main.command("client")
@click.argument("index", type=click.IntRange(0))
@click.option("--invitations", "invitation_file", required=True, type=click.File())
@click.option("--state", "state_directory", required=True, type=_DIRECTORY)
@_add_output_option
@_add_timeline_options
def run_client(timeline: Timeline, index: int, invitation_file, **directories: Path) -> None:
    """Be client INDEX."""
    from experiments.scenario.clinic import run_clinic

    _check_start_time(timeline)
    members = timeline.list_members()
    invitations = {row["name"]: row["invitation"] for row in csv.DictReader(invitation_file)}
    if index >= len(members):
        raise click.UsageError(f"INDEX is {index}; use 0 to {len(members) - 1}")
    if members[index].name not in invitations:
        raise click.UsageError(f"--invitations lacks {members[index].name}; use the same --clients")
    run_clinic(timeline, members[index], invitations[members[index].name], **directories)


@main.command("monitor")
@admin_option
@_add_output_option
@_add_timeline_options
def run_monitor(timeline: Timeline, admin_directory: Path, output_directory: Path) -> None:
    """Record the status, the erasures and the final ledger. Run it on no server's machine."""
    from experiments.scenario.monitor import monitor_cluster

    _check_start_time(timeline)
    asyncio.run(monitor_cluster(timeline, admin_directory, output_directory))


@main.command("usage")
@click.argument("index", type=click.IntRange(0))
@click.option("--pid", required=True, type=int, help="The process of `cutlayer server`.")
@click.option("--data-dir", "data_directory", required=True, type=_DIRECTORY)
@_add_output_option
def record_usage(**options) -> None:
    """Record the CPU and memory of server INDEX. Run it at every start of that server."""
    from experiments.scenario.monitor import sample_usage

    sample_usage(**options)


@main.command("local")
@click.option("--servers", "server_count", default=3, type=click.IntRange(3))
@_add_output_option
@_add_timeline_options
def run_local(timeline: Timeline, server_count: int, output_directory: Path) -> None:
    """Run servers, clients, monitor and faults on this machine, starting now."""
    from experiments.scenario.local import run_locally

    if any(output_directory.glob("*")):
        raise click.UsageError(f"--output {output_directory} is not empty; use a new directory")
    run_locally(timeline, server_count, output_directory)


@main.command("report")
@click.argument("directory", type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.option("--plots", "plot_directory", type=_DIRECTORY, help="Default: DIRECTORY.")
def report_run(directory: Path, plot_directory: Path | None) -> None:
    """Check the output collected below DIRECTORY, and print its figures. Exit 1 on violations."""
    from experiments.scenario.figures import compute_figures
    from experiments.scenario.plots import draw_plots
    from experiments.scenario.run import Run

    run = Run(directory)
    figures = compute_figures(run)
    rounded = json.loads(json.dumps(figures), parse_float=lambda text: round(float(text), 2))
    click.echo(json.dumps(rounded, indent=2))
    draw_plots(run, plot_directory or directory)
    sys.exit(bool(figures["violations"]))


if __name__ == "__main__":
    main()
