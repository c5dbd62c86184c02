"""`cutlayer release` and `releases`. See docs/releases.md."""

import time
from pathlib import Path

import click
import msgspec

from cutlayer.admin import releases
from cutlayer.admin.client import Admin
from cutlayer.cli.admin.inspection import timeout_option
from cutlayer.cli.options import admin_option, json_option
from cutlayer.cli.tables import format_table
from cutlayer.transport.blocking import run_blocking


@click.command()
@click.argument("name")
@admin_option
@click.option("--delete", "is_deletion", is_flag=True, help="Delete the release instead.")
@click.option("--yes", "is_confirmed", is_flag=True, help="Delete without asking.")
@timeout_option
def release_command(
    name: str, admin_directory: Path, is_deletion: bool, is_confirmed: bool, timeout: float
) -> None:
    """Keep the latest committed tail, unchanged, as the release NAME."""
    if is_deletion and not is_confirmed:
        click.confirm(f"Clinics can then no longer predict with {name!r}. Delete it?", abort=True)
    change_release = releases.delete_release if is_deletion else releases.create_release
    with Admin(admin_directory) as admin:
        release = run_blocking(change_release(admin.async_admin, name, timeout))
    click.echo(
        f"{'Deleted' if is_deletion else 'Created'} {release.tail_name}: the tail of version "
        f"{release.version}, after {release.sample_count:,} samples."
    )


@click.command()
@admin_option
@json_option
def releases_command(admin_directory: Path, as_json: bool) -> None:
    """List the releases, and how many reachable servers have an intact copy of each."""
    with Admin(admin_directory) as admin:
        reply = run_blocking(releases.list_releases(admin.async_admin))
    listed = sorted(reply.releases, key=lambda release: release.version)
    if as_json:
        records = [
            msgspec.structs.asdict(each) | {"servers": reply.holders[each.name]} for each in listed
        ]
        click.echo(msgspec.json.encode(records))
        return
    rows = [
        (
            time.strftime("%Y-%m-%d %H:%M", time.localtime(each.created_at)),
            each.version,
            each.sample_count,
            f"{each.byte_count / 2**20:.1f}",
            f"{len(reply.holders[each.name])} of {reply.server_count}",
            each.digest[:12],
            each.name,
        )
        for each in listed
    ]
    header = ("CREATED", "VERSION", "SAMPLES", "MIB", "COPIES", "DIGEST", "RELEASE")
    click.echo(format_table(header, rows))
