"""`cutlayer invite`, `status` and `export`."""

import csv
import io
import re
import time
from collections.abc import Sequence
from pathlib import Path

import click
import msgspec

from cutlayer.cli.options import admin_option, json_option
from cutlayer.client.admin import EXPORT_TIMEOUT_SECONDS, Admin
from cutlayer.client.blocking import run_blocking
from cutlayer.protocol.api import ServerStatus, StatusReply
from cutlayer.protocol.errors import ConfigurationError, InvalidRequestError, UnavailableError
from cutlayer.protocol.files import write_atomically
from cutlayer.protocol.invitation import check_client_name

_SECONDS_BY_UNIT = {"s": 1, "m": 60, "h": 3600, "d": 86400}


def check_output_file(file: Path) -> None:
    if not file.parent.is_dir() or (file.exists() and not file.is_file()):
        raise click.BadParameter(f"{file} is not a regular file in an existing directory")


def parse_duration(text: str) -> float:
    match = re.fullmatch(r"(\d{1,9}(?:\.\d+)?)([smhd])", text, re.ASCII)
    if match is None or float(match[1]) == 0:
        raise click.BadParameter(f"{text!r} is not a duration such as 90s, 30m, 12h or 7d")
    return float(match[1]) * _SECONDS_BY_UNIT[match[2]]


def read_names(path: Path) -> list[str]:
    """Return the column `name` of a CSV file or a workbook. Raises ConfigurationError."""
    from cutlayer.client.scans.table import read_table

    def find_name_columns(cells: list[str]) -> list[int]:
        return [index for index, cell in enumerate(cells) if cell.casefold() == "name"]

    try:
        table = read_table(path, None, lambda cells: bool(find_name_columns(cells)))
    except ConfigurationError as error:
        raise ConfigurationError(f"{path}: {error}") from error
    if len(columns := find_name_columns(table.header)) != 1:
        raise ConfigurationError(f"{path} has the header {table.header}; it needs one column name")
    row_numbers_by_name: dict[str, int] = {}
    for row_number, cells in table.rows.items():
        name = cells[columns[0]] if columns[0] < len(cells) else ""
        try:
            if any(cells[len(table.header) :]):
                raise InvalidRequestError(f"{cells} has more cells than the header; quote the name")
            check_client_name(name)
            if find_name_columns([name]):
                raise InvalidRequestError("the header is repeated; remove this row")
            if row_numbers_by_name.setdefault(name, row_number) != row_number:
                raise InvalidRequestError(f"{name!r} is also in row {row_numbers_by_name[name]}")
        except InvalidRequestError as error:
            raise ConfigurationError(f"{path}, row {row_number}: {error}") from error
    return list(row_numbers_by_name)


def format_invitation_table(invitations: dict[str, str]) -> str:
    """Return CSV in which no name is a spreadsheet formula."""
    output = io.StringIO()
    writer = csv.writer(output, lineterminator="\n")
    writer.writerow(["name", "invitation"])
    for name, invitation in invitations.items():
        is_formula = name.lstrip().startswith(("=", "+", "-", "@"))
        writer.writerow([f"'{name}" if is_formula else name, invitation])
    return output.getvalue()


@click.command()
@click.argument("name", required=False)
@admin_option
@click.option(
    "--csv",
    "table_file",
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    help="Invite everyone in this table's column `name`, and print a CSV of invitations.",
)
@click.option(
    "--expires",
    "lifetime_seconds",
    type=parse_duration,
    metavar="DURATION",
    default="7d",
    show_default=True,
    help="How long the invitation is valid, such as 30m, 12h or 7d.",
)
@click.option(
    "--replace-key",
    "replaces_key",
    is_flag=True,
    help="For a client that has lost its key. The old key stops working when it joins.",
)
def invite_command(
    name: str | None,
    admin_directory: Path,
    table_file: Path | None,
    lifetime_seconds: float,
    replaces_key: bool,
) -> None:
    """Print a single-use invitation for the client NAME."""
    if name is not None and table_file is None:
        names = [name]
    elif name is None and table_file is not None:
        names = read_names(table_file)
    else:
        raise click.UsageError("pass either NAME or --csv FILE")
    with Admin(admin_directory) as admin:
        invitations = admin.invite(
            names, lifetime_seconds=lifetime_seconds, replaces_key=replaces_key
        )
    if name is None:
        click.echo(format_invitation_table(invitations).encode(), nl=False)
    else:
        click.echo(invitations[name])


def format_table(header: Sequence[str], rows: Sequence[Sequence[object]]) -> str:
    """Align the columns. Put free text last, because its display width is unknown."""
    cells = [[str(cell) for cell in row] for row in (header, *rows)]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in cells)


def _describe_server_state(server: ServerStatus) -> str:
    if server.healthy:
        return "coordinator" if server.coordinator else "healthy"
    if server.report and server.report.cache.missing_byte_count:
        return "repairing"
    return "unavailable" if server.report else "down"


def format_status(status: StatusReply) -> str:
    summary = (
        f"Version {status.version}: {status.batch_count:,} batches, "
        f"{status.sample_count:,} samples, {len(status.clients):,} clients.\n"
        f"Learning rates: {status.learning_rate:.2g} for a merge of one batch, "
        f"{status.local_learning_rate:.2g} for a local step."
        if status.can_commit
        else f"Cannot commit: {status.problem}"
    )
    server_rows = [
        (
            server.address,
            _describe_server_state(server),
            server.version,
            server.digest[:12],
            f"{server.cache_bytes / 2**20:.1f}",
        )
        for server in status.servers
    ]
    client_rows = [
        (
            client.state,
            client.last_step_id,
            client.sample_count,
            client.cached_samples,
            f"{client.loss:.3f}" if client.last_step_id else "-",
            time.strftime("%Y-%m-%d %H:%M", time.localtime(client.seen_at))
            if client.seen_at
            else "-",
            client.name,
        )
        for client in status.clients
    ]
    sections = [
        "\n".join([summary, *(f"Warning: {warning}" for warning in status.warnings)]),
        format_table(("SERVER", "STATE", "VERSION", "DIGEST", "CACHE MIB"), server_rows),
    ]
    if client_rows:
        header = ("STATE", "STEP", "SAMPLES", "CACHED", "LOSS", "LAST STEP AT", "CLIENT")
        sections.append(format_table(header, client_rows))
    return "\n\n".join(sections)


@click.command()
@admin_option
@json_option
def status_command(admin_directory: Path, as_json: bool) -> None:
    """Show the servers and clients. Exits with 0 only when the cluster can commit."""
    with Admin(admin_directory) as admin:
        try:
            status = admin.get_status()
            if status.can_commit:
                run_blocking(admin.async_admin.store_membership())
        except UnavailableError as error:
            status = admin.async_admin.create_failed_status(str(error))
    click.echo(msgspec.json.encode(status) if as_json else format_status(status))
    if not status.can_commit:
        raise SystemExit(1)


@click.command()
@click.argument("file", type=click.Path(dir_okay=False, path_type=Path))
@admin_option
@click.option(
    "--timeout", default=EXPORT_TIMEOUT_SECONDS, show_default=True, help="Seconds to keep retrying."
)
def export_command(file: Path, admin_directory: Path, timeout: float) -> None:
    """Write the latest committed tail to FILE: its state_dict as safetensors."""
    check_output_file(file)
    with Admin(admin_directory) as admin:
        content = admin.export(timeout=timeout)
    write_atomically(file, content)
    click.echo(f"Wrote {len(content):,} bytes to {file}.")
