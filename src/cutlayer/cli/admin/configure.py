"""`cutlayer configure`. See docs/task-file.md."""

from pathlib import Path

import click

from cutlayer.admin.client import Admin
from cutlayer.cli.options import admin_option
from cutlayer.protocol.settings import (
    REQUIRED_SESSION_NAMES,
    SERVER_ONLY_NAMES,
    TUNABLE_KEYS,
    format_value,
)


@click.command()
@click.argument("assignments", metavar="[TABLE.KEY=VALUE]...", nargs=-1)
@click.option("--yes", "confirm", is_flag=True, help="Confirm a change that can do harm.")
@admin_option
def configure_command(assignments: tuple[str, ...], confirm: bool, admin_directory: Path) -> None:
    """Change tunable settings of the running cluster, all in one commit.

    Without an assignment, list the committed settings. A change needs --yes if it evicts cached
    rows, removes a view, lowers a limit on batches, or makes a harmful tenfold step.
    """
    changes: dict[str, str] = {}
    for assignment in assignments:
        key, separator, value = map(str.strip, assignment.partition("="))
        if not separator:
            raise click.BadParameter(f"{assignment!r} has no value; use TABLE.KEY=VALUE")
        if changes.setdefault(key, value) != value:
            raise click.BadParameter(f"{key} is both {changes[key]} and {value}; pass one value")
    with Admin(admin_directory) as admin:
        previous = admin.get_settings()
        if not changes:
            for key, setting in previous.items():
                suffix = "" if key in TUNABLE_KEYS else "  # fixed"
                click.echo(f"{key} = {format_value(setting)}{suffix}")
            return
        click.echo(f"As of version {admin.configure(changes, confirm=confirm)}:")
        settings = admin.get_settings()
    for key in changes:
        click.echo(f"{key} = {format_value(settings[key])}  # was {format_value(previous[key])}")
        name = key.partition(".")[2]
        is_in_session = key.startswith(("clinic.", "task.")) and name not in SERVER_ONLY_NAMES
        if is_in_session and name not in REQUIRED_SESSION_NAMES:
            click.echo(
                f"Clinics need release 0.4.0 unless {key} has that release's default.", err=True
            )
