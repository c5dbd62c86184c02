"""`cutlayer doctor`."""

import asyncio
from pathlib import Path

import click
import msgspec

from cutlayer.cli.options import json_option, proxy_option, state_option
from cutlayer.client.doctor import diagnose
from cutlayer.client.state import StateDirectory


@click.command("doctor")
@state_option
@proxy_option
@json_option
def doctor_command(state_directory: Path, proxy: str | None, as_json: bool) -> None:
    """Check the servers, the clock and the certificate. Exit 1 if anything needs a fix."""
    diagnoses = asyncio.run(diagnose(StateDirectory(state_directory), proxy))
    if as_json:
        click.echo(msgspec.json.encode(diagnoses))
    else:
        for diagnosis in diagnoses:
            status = "PROBLEM" if diagnosis.fix else "ok"
            click.echo(f"{status:8}{diagnosis.subject}: {diagnosis.cause}")
            if diagnosis.fix:
                click.echo(f"{'':8}Fix: {diagnosis.fix}")
    if any(diagnosis.fix for diagnosis in diagnoses):
        raise SystemExit(1)
