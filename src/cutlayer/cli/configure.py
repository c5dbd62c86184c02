"""`cutlayer configure`. See docs/task-file.md."""

from pathlib import Path

import click

from cutlayer.cli.options import admin_option
from cutlayer.client.admin import Admin
from cutlayer.protocol.settings import TUNABLE_KEYS, format_value


@click.command()
@click.argument("assignments", metavar="[TABLE.KEY=VALUE]...", nargs=-1)
@admin_option
def configure_command(assignments: tuple[str, ...], admin_directory: Path) -> None:
    """Change tunable settings of the running cluster, all in one commit.

    Without an assignment, list the committed settings. A lower replay quota evicts cached rows
    permanently, and replay.ratio=0 evicts all of them.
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
            click.echo(f"As of version {admin.configure(changes)}:")
        settings = admin.get_settings()
    for key in changes or settings:
        suffix = "" if key in TUNABLE_KEYS else "  # fixed"
        click.echo(f"{key} = {format_value(settings[key])}{suffix}")
