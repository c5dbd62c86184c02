"""`cutlayer configure`. See docs/task-file.md."""

from pathlib import Path

import click

from cutlayer.cli.options import admin_option
from cutlayer.client.admin import Admin
from cutlayer.protocol.settings import TUNABLE_KEYS, format_value


@click.command()
@click.argument("assignments", metavar="[TABLE.KEY=VALUE]...", nargs=-1)
@click.option("--yes", "allow_eviction", is_flag=True, help="Confirm an eviction of cached rows.")
@admin_option
def configure_command(
    assignments: tuple[str, ...], allow_eviction: bool, admin_directory: Path
) -> None:
    """Change tunable settings of the running cluster, all in one commit.

    Without an assignment, list the committed settings. A change that permanently evicts cached
    rows, such as a lower replay quota or replay.ratio=0, needs --yes.
    """
    changes: dict[str, str] = {}
    for assignment in assignments:
        key, separator, value = map(str.strip, assignment.partition("="))
        if not separator:
            raise click.BadParameter(f"{assignment!r} has no value; use TABLE.KEY=VALUE")
        if changes.setdefault(key, value) != value:
            raise click.BadParameter(f"{key} is both {changes[key]} and {value}; pass one value")
    with Admin(admin_directory) as admin:
        if changes:
            version = admin.configure(changes, allow_eviction=allow_eviction)
            click.echo(f"As of version {version}:")
        settings = admin.get_settings()
    for key in changes or settings:
        suffix = "" if key in TUNABLE_KEYS else "  # fixed"
        click.echo(f"{key} = {format_value(settings[key])}{suffix}")
