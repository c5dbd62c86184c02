"""invite, join, status and export."""

import csv
import json
import subprocess
import sys

import pytest
import safetensors.torch
from click.testing import CliRunner
from msgspec.structs import replace

from cutlayer import Client, ConfigurationError
from cutlayer.cli.admin.inspection import format_status
from cutlayer.cli.admin.invite import read_names
from cutlayer.cli.main import main
from cutlayer.reference.model import build_tail


@pytest.fixture
def run_admin(cluster):
    def run_command(command, *arguments):
        arguments = [command, "--admin", cluster.admin_directory, *arguments]
        return CliRunner().invoke(main, list(map(str, arguments)), catch_exceptions=False)

    return run_command


def test_invite_join_status_and_export(run_admin, tmp_path, make_batch):
    name = "診療所 ../<b>\"Süd\", 'x'".ljust(64, "診")
    (invitation,) = run_admin("invite", name, "--expires", "1h").stdout.splitlines()
    for argument in (invitation, "-"):
        arguments = ["join", argument, "--state", str(tmp_path / "state")]
        assert CliRunner().invoke(main, arguments, input=invitation).exit_code == 0
    with Client(tmp_path / "state") as client:
        version = client.train_step(*make_batch()).version

    result = run_admin("status", "--json")
    status = json.loads(result.stdout)
    assert result.exit_code == 0 and status["version"] >= version
    server_keys = {"address", "healthy", "coordinator", "version", "digest", "cache_bytes"}
    assert server_keys <= status["servers"][0].keys()
    (entry,) = (entry for entry in status["clients"] if entry["name"] == name)
    assert (entry["state"], entry["last_step_id"]) == ("active", 1)
    assert name in run_admin("status").stdout

    assert run_admin("export", tmp_path / "tail").exit_code == 0
    assert safetensors.torch.load_file(tmp_path / "tail").keys() == build_tail().state_dict().keys()


def test_bulk_invitations_keep_formulas_as_text(run_admin, tmp_path):
    (tmp_path / "names.csv").write_text("Beds;Name\n3;=1+1\n4;Bulk, North\n")
    output = run_admin("invite", "--csv", tmp_path / "names.csv").stdout
    rows = list(csv.DictReader(output.splitlines()))
    assert [row["name"] for row in rows] == ["'=1+1", "Bulk, North"]
    assert Client.join(rows[0]["invitation"], tmp_path / "state").name == "=1+1"


@pytest.mark.parametrize(
    ("content", "expected_message"),
    [
        ("clinic\nNorth\n", "needs one column name"),
        ("name\nNorth\nSouth\nNorth\n", "row 4: 'North' is also in row 2"),
        ("name\nSt. Mary, Leeds\n", "quote the name"),
        ("name,beds\n,3\n", "row 2: name ''"),
        ("name\nNorth\nname\n", "header is repeated"),
    ],
)
def test_ambiguous_table_is_refused(tmp_path, content, expected_message):
    (tmp_path / "names.csv").write_text(content)
    with pytest.raises(ConfigurationError, match=expected_message):
        read_names(tmp_path / "names.csv")


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (["invite"], "NAME or --csv"),
        (["invite", "a", "--expires", "7"], "such as"),
        (["invite", "a" * 65], "65 characters"),
        (["export", "missing/tail"], "existing directory"),
    ],
)
def test_invalid_arguments_are_named(run_admin, arguments, expected_message):
    result = run_admin(*arguments)
    assert result.exit_code != 0 and expected_message in result.stderr


def test_table_tells_an_unavailable_server_from_a_dead_one(cluster):
    status = cluster.admin.get_status()
    running = replace(status.servers[0], healthy=False)
    table = format_status(replace(status, servers=(running, replace(running, report=None))))
    states = [line.split()[1] for line in table.splitlines() if line.startswith(running.address)]
    assert states == ["unavailable", "down"]


def test_admin_commands_import_no_tensor_library():
    program = (
        "import sys, cutlayer.cli.admin.inspection, cutlayer.cli.clinic.join; print(*sys.modules)"
    )
    modules = subprocess.check_output([sys.executable, "-c", program], text=True).split()
    assert "aiohttp" in modules
    assert not {"torch", "numpy", "PIL", "pydicom"} & set(modules)


def test_an_unmatched_quote_drops_no_names(tmp_path):
    (tmp_path / "names.csv").write_text('name\nnorth\n"south\neast\nwest\n')
    with pytest.raises(ConfigurationError, match="line 3 has an unmatched quote"):
        read_names(tmp_path / "names.csv")
