"""`cutlayer invite`."""

import csv
import io
import re
from pathlib import Path

import click

from cutlayer.admin.client import Admin
from cutlayer.cli.options import admin_option
from cutlayer.protocol.errors import ConfigurationError, InvalidRequestError
from cutlayer.protocol.invitation import check_client_name

_SECONDS_BY_UNIT = {"s": 1, "m": 60, "h": 3600, "d": 86400}


def parse_duration(text: str) -> float:
    match = re.fullmatch(r"(\d{1,9}(?:\.\d+)?)([smhd])", text, re.ASCII)
    if match is None or float(match[1]) == 0:
        raise click.BadParameter(f"{text!r} is not a duration such as 90s, 30m, 12h or 7d")
    return float(match[1]) * _SECONDS_BY_UNIT[match[2]]


def read_names(path: Path) -> list[str]:
    """Return the column `name` of a CSV file or a workbook. Raises ConfigurationError."""
    from cutlayer.clinic.scans.table import read_table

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
