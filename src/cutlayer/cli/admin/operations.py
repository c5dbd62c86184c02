"""The operator's commands. See docs/operations.md."""

import time
from pathlib import Path

import click
import msgspec

from cutlayer.admin import operations
from cutlayer.admin.client import Admin
from cutlayer.cli.admin.inspection import check_output_file, timeout_option
from cutlayer.cli.options import admin_option, json_option
from cutlayer.cli.tables import format_table
from cutlayer.deployment.directories import AdminDirectory, ServerDirectory, parse_address
from cutlayer.system.files import write_atomically
from cutlayer.transport.blocking import run_blocking

_BACKUP_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)


@click.command()
@click.argument("name")
@admin_option
def suspend_command(name: str, admin_directory: Path) -> None:
    """Refuse the batches of the client NAME, and stop replaying its cache."""
    with Admin(admin_directory) as admin:
        version = run_blocking(operations.set_client_state(admin.async_admin, name, "suspended"))
    click.echo(f"{name} is suspended as of version {version}.")


@click.command()
@click.argument("name")
@admin_option
def resume_command(name: str, admin_directory: Path) -> None:
    """End the suspension of the client NAME."""
    with Admin(admin_directory) as admin:
        version = run_blocking(operations.set_client_state(admin.async_admin, name, "active"))
    click.echo(f"{name} is active as of version {version}.")


@click.command()
@admin_option
@json_option
def invitations_command(admin_directory: Path, as_json: bool) -> None:
    """List the invitations that can still be redeemed."""
    with Admin(admin_directory) as admin:
        invitations = run_blocking(operations.list_invitations(admin.async_admin))
    rows = [
        (
            time.strftime("%Y-%m-%d %H:%M", time.localtime(each.expires_at)),
            "replace-key" if each.replaces_key else "join",
            each.name,
        )
        for each in invitations
    ]
    header = ("EXPIRES", "PURPOSE", "CLIENT")
    click.echo(msgspec.json.encode(invitations) if as_json else format_table(header, rows))


@click.command()
@click.argument("name")
@admin_option
def revoke_command(name: str, admin_directory: Path) -> None:
    """Revoke every open invitation for NAME."""
    with Admin(admin_directory) as admin:
        has_joined = run_blocking(operations.revoke_invitations(admin.async_admin, name))
    click.echo(f"Revoked the invitations for {name}.{operations.JOINED_HINT * has_joined}")


@click.command()
@click.argument("file", type=click.Path(dir_okay=False, path_type=Path))
@admin_option
@timeout_option
def backup_command(file: Path, admin_directory: Path, timeout: float) -> None:
    """Write the tail, its optimizer state, the ledger, the registry and the releases to FILE."""
    check_output_file(file)
    with Admin(admin_directory) as admin:
        content = run_blocking(operations.create_backup(admin.async_admin, timeout))
    write_atomically(file, content)
    click.echo(f"Wrote {len(content):,} bytes to {file}.")


@click.command()
@click.argument("file", type=_BACKUP_FILE)
@admin_option
@timeout_option
def restore_command(file: Path, admin_directory: Path, timeout: float) -> None:
    """Commit the tail of the backup FILE as a new version. The ledger and registry stay.

    The backup's releases are added to those of the cluster.
    """
    with Admin(admin_directory) as admin:
        reply = run_blocking(
            operations.restore_backup(admin.async_admin, file.read_bytes(), timeout)
        )
    for warning in reply.warnings:
        click.echo(f"A release of the backup was not restored: {warning}.", err=True)
    click.echo(f"Version {reply.version} has the tail of version {reply.backup_version}.")


@click.command()
@click.argument("file", type=_BACKUP_FILE)
@click.argument("directory", type=click.Path(file_okay=False, path_type=Path))
@admin_option
@click.option("--servers", metavar="HOST:PORT,...", help="Default: the last known addresses.")
@click.option(
    "--evidence",
    "evidence_paths",
    multiple=True,
    type=click.Path(exists=True, path_type=Path),
    help="A surviving server, data or admin directory, or another backup, whose leaves, "
    "suspensions and new keys are kept. Repeat it for each. The admin's directory and the server "
    "directories beside it are always read.",
)
def recover_command(
    file: Path,
    directory: Path,
    admin_directory: Path,
    servers: str | None,
    evidence_paths: tuple[Path, ...],
) -> None:
    """After a majority of the disks is lost, rebuild the cluster from the backup FILE.

    Stop every old server first. DIRECTORY gets what `cutlayer init` writes, with the same CAs.
    """
    from cutlayer.server.setup.recovery import create_recovery_directory

    addresses = [parse_address(text) for text in servers.split(",")] if servers else None
    admin = AdminDirectory(admin_directory)
    for server in map(ServerDirectory, evidence_paths):
        if (
            server.config_file.exists()
            and not (server.default_data_directory / "versions").is_dir()
        ):
            raise click.BadParameter(
                f"{server.path} has no data/versions; pass that server's --data-dir instead, or "
                "leave it out if its data is lost",
                param_hint="--evidence",
            )
    evidence_paths += tuple(path.parent for path in admin.path.parent.glob("server-*/server.json"))
    backup, changes = create_recovery_directory(
        directory, admin, file.read_bytes(), addresses, evidence_paths
    )
    for change in changes:
        click.echo(f"Since the backup: {change}.")
    click.echo(
        f"Steps and joins after {time.ctime(backup.created_at)} are lost. Repeat every later "
        "removal, suspension and key replacement that is not listed above."
    )
    for index, address in enumerate(backup.version.servers):
        click.echo(f"{directory / f'server-{index}'}: run it at {address} with no old data")


@click.command()
@click.argument("index", type=click.IntRange(min=0))
@click.argument("address")
@click.argument("directory", type=click.Path(path_type=Path))
@admin_option
def replace_server_command(
    index: int, address: str, directory: Path, admin_directory: Path
) -> None:
    """Move the stopped server INDEX to ADDRESS, and write its new server DIRECTORY.

    With the server's current address, this only writes DIRECTORY. Once that has run, the
    other servers refuse the earlier directories of server INDEX.
    """
    from cutlayer.server.setup.initialize import write_server_directory

    new_address = parse_address(address)
    if directory.exists() or not directory.parent.is_dir():
        raise click.BadParameter(f"{directory} must be a new path in an existing directory")
    with Admin(admin_directory) as admin:
        run_blocking(operations.set_server_address(admin.async_admin, index, new_address))
        reply = run_blocking(operations.read_server_generations(admin.async_admin))
        write_server_directory(directory, admin.async_admin.directory, index, reply)
    click.echo(f"{directory}: run it at {new_address}")
    if len(reply.generations) < 3:
        click.echo(
            f"Keep the data directory of server {index}: move it to {directory / 'data'}, or pass "
            "it as --data-dir. With fewer than 3 servers, no majority can restore it."
        )


@click.command()
@admin_option
@click.option("--port", default=8470, show_default=True, type=click.IntRange(0, 65535))
@click.option(
    "--token-file",
    type=click.Path(dir_okay=False, path_type=Path),
    help="Created if it is missing.  [default: dashboard-token in the admin directory]",
)
def dashboard_command(admin_directory: Path, port: int, token_file: Path | None) -> None:
    """Serve a read-only page and Prometheus metrics on 127.0.0.1, to those who have the token."""
    from cutlayer.admin.dashboard.server import run_dashboard

    token_path = token_file or AdminDirectory(admin_directory).dashboard_token_file

    def report_url(url: str) -> None:
        click.echo(f"{url}\n/metrics needs the bearer token in {token_path}.")

    run_dashboard(admin_directory, port, token_path, report_url)
