import os

import click
import pytest
from click.testing import CliRunner

from cutlayer.cli.clinic.input import state_option as clinic_state_option
from cutlayer.cli.options import admin_option, state_option
from cutlayer.system.files import create_directory, write_atomically

SERVICE_USER = 12345


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change a file's owner")
@pytest.mark.parametrize(
    ("option", "flag"),
    [(admin_option, "--admin"), (state_option, "--state"), (clinic_state_option(), "--state")],
)
def test_files_that_root_writes_belong_to_the_directorys_owner(tmp_path, option, flag):
    @click.command()
    @option
    def write_files(**options):
        create_directory(directory / "heads")
        write_atomically(directory / "heads" / "thresholds", b"")
        raise click.ClickException("interrupted")

    directory = tmp_path / "state"
    directory.mkdir()
    os.chown(directory, SERVICE_USER, SERVICE_USER)
    foreign_files = [tmp_path / "symlinked", tmp_path / "hardlinked", directory / "older"]
    for path in foreign_files:
        path.touch()
    os.utime(directory / "older", (0, 0))
    (directory / "symlink").symlink_to(tmp_path / "symlinked")
    (directory / "hardlink").hardlink_to(tmp_path / "hardlinked")
    assert "interrupted" in CliRunner().invoke(write_files, [flag, str(directory)]).output
    for path in (directory / "heads", directory / "heads" / "thresholds"):
        assert path.stat().st_uid == SERVICE_USER
    assert [path.stat().st_uid for path in foreign_files] == [0, 0, 0]
