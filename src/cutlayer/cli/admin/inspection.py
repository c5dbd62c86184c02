"""`cutlayer status` and `export`."""

import os
import time
from pathlib import Path

import click
import msgspec

from cutlayer.admin.client import COMMAND_TIMEOUT_SECONDS, Admin
from cutlayer.admin.releases import export_release
from cutlayer.admin.server_state import describe_server_state, has_answered
from cutlayer.cli.options import admin_option, json_option
from cutlayer.cli.tables import format_table
from cutlayer.protocol.api import ServerStatus, StatusReply
from cutlayer.protocol.errors import UnavailableError
from cutlayer.system.files import write_atomically
from cutlayer.transport.blocking import run_blocking

timeout_option = click.option(
    "--timeout",
    default=COMMAND_TIMEOUT_SECONDS,
    show_default=True,
    help="Seconds to keep retrying.",
)


def check_output_file(file: Path) -> None:
    file = Path(os.path.realpath(file))
    if not file.parent.is_dir() or (file.exists() and not file.is_file()):
        raise click.BadParameter(f"{file} is not a regular file in an existing directory")


def _format_server(server: ServerStatus) -> tuple[object, ...]:
    values = (server.version, server.digest[:12], f"{server.cache_bytes / 2**20:.1f}")
    return (
        server.address,
        describe_server_state(server),
        *(values if has_answered(server) else ["-"] * 3),
    )


def format_status(status: StatusReply) -> str:
    summary = (
        f"Version {status.version}: {status.batch_count:,} batches, "
        f"{status.sample_count:,} samples, {len(status.clients):,} clients.\n"
        f"Learning rates: {status.learning_rate:.2g} for a merge of one batch, "
        f"{status.local_learning_rate:.2g} for a local step."
        if status.can_commit
        else f"Cannot commit: {status.problem}"
    )
    if quality := status.quality:
        scores = ", ".join(
            f"{metric} {score.mean:.3f} (lowest {score.min:.3f})"
            for metric, score in quality.scores.items()
        )
        summary += (
            f"\nHeld-out scores, as {quality.client_count:,} client(s) last reported: {scores}."
        )
    server_rows = [_format_server(server) for server in status.servers]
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
@timeout_option
@click.option("--release", metavar="NAME", help="Write this release instead.")
def export_command(file: Path, admin_directory: Path, timeout: float, release: str | None) -> None:
    """Write the latest committed tail to FILE: its state_dict as safetensors."""
    check_output_file(file)
    with Admin(admin_directory) as admin:
        if release is None:
            content = admin.export(timeout=timeout)
        else:
            content = run_blocking(export_release(admin.async_admin, release, timeout))
    write_atomically(file, content)
    click.echo(f"Wrote {len(content):,} bytes to {file}.")
