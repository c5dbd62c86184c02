"""A signal to `cutlayer up`, which sends SIGTERM to its servers, leaves no process behind."""

import contextlib
import json
import signal
import sys

import pytest
from click.testing import CliRunner

from cutlayer.bench.cluster.local import wait_until
from cutlayer.bench.cluster.ports import reserve_port_block
from cutlayer.bench.cluster.processes import (
    has_exited,
    list_process_tree,
    signal_group,
    start_process,
)
from cutlayer.cli.main import main


def run_command(*arguments):
    return CliRunner().invoke(main, list(map(str, arguments)), catch_exceptions=False)


@pytest.mark.parametrize(
    ("server_count", "signal_number"),
    [(2, signal.SIGKILL), (1, signal.SIGINT)],
)
def test_no_process_outlives_the_command(tmp_path, server_count, signal_number):
    status_arguments = ("status", "--admin", tmp_path / "admin", "--json")
    with contextlib.ExitStack() as stack:
        ports = [stack.enter_context(reserve_port_block()) for _ in range(server_count)]
        servers = ",".join(f"127.0.0.1:{port}" for port in ports)
        assert run_command("init", tmp_path, "--servers", servers).exit_code == 0
        process = start_process(
            [sys.executable, "-m", "cutlayer", "up", str(tmp_path), "--workers", "1"]
        )
        stack.callback(signal_group, process, signal.SIGKILL)
        wait_until(lambda: run_command(*status_arguments).exit_code == 0, 120)
        descendants = list_process_tree(process.pid)[1:]
        assert len(descendants) >= server_count

        process.send_signal(signal_number)
        assert process.wait(60) == (-signal.SIGKILL if signal_number == signal.SIGKILL else 0)
        wait_until(lambda: all(map(has_exited, descendants)), 20)

        if server_count == 1:
            result = run_command(*status_arguments)
            assert result.exit_code == 1
            assert "cannot connect: Connection refused" in result.stdout
            assert [server["healthy"] for server in json.loads(result.stdout)["servers"]] == [False]
