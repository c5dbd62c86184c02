"""`cutlayer doctor`."""

import asyncio
from pathlib import Path

import click
import msgspec

from cutlayer.client.doctor import diagnose
from cutlayer.client.state import StateDirectory


@click.command("doctor")
@click.option(
    "--state",
    required=True,
    type=click.Path(file_okay=False, path_type=Path),
    help="The directory that `join` wrote.",
)
@click.option("--proxy", metavar="URL", help="HTTP CONNECT proxy.  [default: HTTPS_PROXY]")
@click.option("--json", "as_json", is_flag=True, help="Print the result as JSON.")
def doctor_command(state: Path, proxy: str | None, as_json: bool) -> None:
    """Check the servers, the clock and the certificate. Exit 1 if anything needs a fix."""
    diagnoses = asyncio.run(diagnose(StateDirectory(state), proxy))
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
