"""The command that accepts a deliberate copy of a data directory."""

from pathlib import Path

import click

from cutlayer.deployment.directories import ServerDirectory
from cutlayer.etcd.disk_identity import lock_data_directory, trust_disk

_DIRECTORY = click.Path(exists=True, file_okay=False, path_type=Path)


@click.command("trust-disk")
@click.argument("directory", type=_DIRECTORY)
@click.option("--data-dir", "data_directory", type=_DIRECTORY, help="Default: DIRECTORY/data.")
def trust_disk_command(directory: Path, data_directory: Path | None) -> None:
    """Let a server start from a copy of its data directory.

    This is needed only when a majority of the servers was copied. The copy must have been made
    while its server was stopped, and the original must not have run since: trusting an older copy
    can lose acknowledged batches.
    """
    data_directory = data_directory or ServerDirectory(directory).default_data_directory
    with lock_data_directory(data_directory):
        trust_disk(data_directory)
    click.echo(f"{data_directory} is trusted; never start the directory that it was copied from")
