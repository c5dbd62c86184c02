"""`cutlayer join`."""

import asyncio
import sys
from pathlib import Path

import click

from cutlayer.cli.clinic.doctor import format_diagnosis
from cutlayer.cli.options import proxy_option, state_option
from cutlayer.client.doctor import diagnose_failed_join
from cutlayer.client.enrollment import redeem_invitation
from cutlayer.client.state import StateDirectory
from cutlayer.protocol.errors import AuthenticationError, OutcomeUnknownError, UnavailableError
from cutlayer.protocol.invitation import Invitation


@click.command()
@click.argument("invitation")
@state_option
@proxy_option
@click.option("--timeout", default=30.0, show_default=True, help="Seconds to keep retrying.")
def join_command(invitation: str, state_directory: Path, proxy: str | None, timeout: float) -> None:
    """Redeem an invitation. With "-", read it from standard input. Repeating this is safe."""
    decoded = Invitation.decode(sys.stdin.read() if invitation == "-" else invitation)
    state = StateDirectory(state_directory)
    try:
        asyncio.run(redeem_invitation(decoded, state, timeout=timeout, proxy=proxy))
    except (UnavailableError, OutcomeUnknownError, AuthenticationError):
        # `doctor` needs a completed join, and most network problems show before that.
        for diagnosis in asyncio.run(diagnose_failed_join(state, decoded.servers, proxy)):
            if diagnosis.fix:
                click.echo(format_diagnosis(diagnosis), err=True)
        raise
    click.echo(f"Joined as {decoded.name}. Keep {state_directory} private: it holds the key.")
