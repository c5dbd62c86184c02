"""`cutlayer history`."""

import bisect
import math
import time
from pathlib import Path

import click
import msgspec

from cutlayer.admin.client import Admin
from cutlayer.admin.tensorboard import write_event_files
from cutlayer.cli.admin.inspection import timeout_option
from cutlayer.cli.options import admin_option, json_option
from cutlayer.cli.tables import format_table
from cutlayer.protocol.quality import Series

ROW_COUNT = 40


@click.command()
@admin_option
@click.option("--client", "names", metavar="NAME", multiple=True, help="Add this client's series.")
@click.option("--all-clients", is_flag=True, help="Add every client's series.")
@click.option("--days", type=click.FloatRange(0, min_open=True), help="Only the last DAYS days.")
@click.option(
    "--tensorboard",
    "output_directory",
    type=click.Path(file_okay=False, path_type=Path),
    help="Write TensorBoard event files to this directory.",
)
@json_option
@timeout_option
def history_command(
    admin_directory: Path,
    names: tuple[str, ...],
    all_clients: bool,
    days: float | None,
    output_directory: Path | None,
    as_json: bool,
    timeout: float,
) -> None:
    """List held-out scores, loss and throughput over the last year."""
    with Admin(admin_directory) as admin:
        if all_clients:
            clients = admin.get_status(timeout=timeout).clients
            names = tuple(client.name for client in clients if client.state != "left")
        since = max(0.0, time.time() - 86400 * days) if days else 0.0
        history = admin.get_history(names, since=since, timeout=timeout)
    if output_directory:
        write_event_files(history, output_directory)
        click.echo(f"Wrote the event files to {output_directory}.", err=as_json)
    if as_json:
        click.echo(msgspec.json.encode(history))
    elif not output_directory:
        click.echo(f"Network\n{format_series(history.network)}")
        for name, series in history.clients.items():
            click.echo(f"\nClient {name}\n{format_series(series)}")


def format_series(series: dict[str, Series]) -> str:
    """Divide the points into at most ROW_COUNT rows, each with its last value of each metric."""
    points = [(int(at), metric, value) for metric, each in series.items() for at, value in each]
    if not points:
        return "No points."
    times = sorted({at for at, _, _ in points})
    row_times = times[:: -math.ceil(len(times) / ROW_COUNT)][::-1]
    rows = [dict.fromkeys(series, "-") for _ in row_times]
    for at, metric, value in points:
        text = f"{value:.0f}" if metric.startswith(("sample", "forgotten")) else f"{value:z.3f}"
        rows[bisect.bisect_left(row_times, at)][metric] = text
    cells = [
        (time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(at)), *row.values())
        for at, row in zip(row_times, rows, strict=True)
    ]
    return format_table(("TIME", *map(str.upper, series)), cells)
