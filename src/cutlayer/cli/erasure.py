"""`cutlayer leave`, `remove` and `audit`."""

import asyncio
import math
import sys
from collections.abc import Awaitable, Callable
from datetime import UTC, datetime
from functools import partial
from pathlib import Path

import click
import msgspec

from cutlayer.admin.client import AsyncAdmin
from cutlayer.admin.erasure import audit_client, remove_client
from cutlayer.cli.options import admin_option, json_option, proxy_option, state_option
from cutlayer.cli.tables import format_table
from cutlayer.client.session import Session
from cutlayer.client.state import StateDirectory
from cutlayer.protocol.cache_records import ErasureReport
from cutlayer.transport.channel import Channel
from cutlayer.transport.connection import LinkOptions

_AUDIT_TIMEOUT_SECONDS = 15.0

_yes_option = click.option("--yes", "is_confirmed", is_flag=True, help="Do not ask first.")
_timeout_option = click.option(
    "--timeout", default=math.inf, help="Seconds to keep retrying.  [default: until confirmed]"
)


def format_report(report: ErasureReport) -> str:
    if report.left_at is None:
        return (
            f"{report.name} has not left. The cache holds {report.cached_samples} of its samples."
        )
    keys = "can still be rebuilt: too few servers have destroyed their shares"
    if report.unrecoverable_at is not None:
        keys = f"became unrecoverable at {_format_time(report.unrecoverable_at)}"
    rows = [(address, _format_time(time)) for address, time in report.erased_servers.items()]
    # The replaced machines come last. After a recovery, a current server can have their address.
    current_count = len(report.pending_servers) - len(report.replaced_servers)
    for index, address in enumerate(report.pending_servers):
        if address in report.erased_servers and index >= current_count:
            advice = "it must be destroyed, unless it is the one that has confirmed since"
            rows.append((address, f"an earlier disk here never confirmed: {advice}"))
        elif index >= current_count:
            rows.append(
                (address, "never confirmed: it was replaced, and its disk must be destroyed")
            )
        else:
            rows.append((address, "not yet; at its next contact"))
    return (
        f"{report.name} left at {_format_time(report.left_at)} (as of version {report.version}).\n"
        f"The keys of its cached activations {keys}.\n\n"
        + format_table(("SERVER", "SHARES AND BLOCKS DELETED"), rows)
    )


def _format_time(seconds: float) -> str:
    return f"{datetime.fromtimestamp(seconds, UTC):%Y-%m-%d %H:%M:%S} UTC"


def _confirm_erasure(name: str, is_confirmed: bool) -> None:
    """Ask only a person at a terminal, so that scripts do not hang."""
    if not is_confirmed and sys.stdin.isatty():
        question = f"Erase the cached activations of {name}, and refuse it from now on?"
        click.confirm(f"{question} This cannot be undone.", abort=True, err=True)


def _print_report(
    channel: Channel, request: Callable[[], Awaitable[ErasureReport]], as_json: bool
) -> None:
    async def send_request() -> ErasureReport:
        try:
            return await request()
        finally:
            await channel.close()

    report = asyncio.run(send_request())
    click.echo(msgspec.json.encode(report) if as_json else format_report(report))


@click.command()
@state_option
@proxy_option
@_timeout_option
@_yes_option
@json_option
def leave_command(
    state_directory: Path, proxy: str | None, timeout: float, is_confirmed: bool, as_json: bool
) -> None:
    """Leave permanently, and print the receipt of the erasure. Repeating this is safe."""
    session = Session(StateDirectory(state_directory), LinkOptions(False, proxy), {})
    _confirm_erasure(session.config.name, is_confirmed)
    _print_report(session.channel, partial(session.leave, timeout), as_json)


@click.command()
@click.argument("name")
@admin_option
@_timeout_option
@_yes_option
@json_option
def remove_command(
    name: str, admin_directory: Path, timeout: float, is_confirmed: bool, as_json: bool
) -> None:
    """Make the client NAME leave, and print the receipt of the erasure."""
    admin = AsyncAdmin(admin_directory)
    _confirm_erasure(name, is_confirmed)
    _print_report(admin, partial(remove_client, admin, name=name, timeout=timeout), as_json)


@click.command()
@click.argument("name")
@admin_option
@json_option
def audit_command(name: str, admin_directory: Path, as_json: bool) -> None:
    """Show when NAME's keys became unrecoverable, and which servers still hold its blocks."""
    admin = AsyncAdmin(admin_directory)
    _print_report(admin, partial(audit_client, admin, name, _AUDIT_TIMEOUT_SECONDS), as_json)
