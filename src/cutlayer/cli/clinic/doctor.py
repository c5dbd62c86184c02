"""`cutlayer doctor`."""

import asyncio
from pathlib import Path

import click
import msgspec

from cutlayer.cli.options import json_option, proxy_option, state_option
from cutlayer.client.doctor import Diagnosis, diagnose_client
from cutlayer.client.state import StateDirectory


def format_diagnosis(diagnosis: Diagnosis) -> str:
    if not diagnosis.fix:
        return f"ok      {diagnosis.subject}: {diagnosis.cause}"
    return f"PROBLEM {diagnosis.subject}: {diagnosis.cause}\n        Fix: {diagnosis.fix}"


@click.command("doctor")
@state_option
@proxy_option
@json_option
def doctor_command(state_directory: Path, proxy: str | None, as_json: bool) -> None:
    """Check the servers, the clock and the certificate. Exit 1 if anything needs a fix."""
    diagnoses = asyncio.run(diagnose_client(StateDirectory(state_directory), proxy))
    if as_json:
        click.echo(msgspec.json.encode(diagnoses))
    else:
        click.echo("\n".join(map(format_diagnosis, diagnoses)))
    if any(diagnosis.fix for diagnosis in diagnoses):
        raise SystemExit(1)
