import functools
import json
import time

import pytest
from click.testing import CliRunner

from cutlayer.bench.cluster import local as cluster_module
from cutlayer.cli.server.cluster import init_command
from cutlayer.deployment.directories import ServerDirectory
from cutlayer.protocol.errors import ConfigurationError
from tests.task.task_harness import TASK_FILE


def run_init(directory, seconds):
    options = ["--servers=127.0.0.1:7000", f"--task={TASK_FILE}", f"--failure-timeout={seconds}"]
    CliRunner().invoke(init_command, [str(directory), *options], catch_exceptions=False)


@pytest.mark.parametrize("seconds", ["0.1", "600", "nan"])
def test_init_refuses_a_timeout_out_of_range(tmp_path, seconds):
    with pytest.raises(ConfigurationError, match=f"--failure-timeout is {seconds}; use 0.6 to 5"):
        run_init(tmp_path, seconds)
    assert not list(tmp_path.iterdir())


def test_init_stores_the_timeout_and_an_edited_one_is_checked(tmp_path):
    run_init(tmp_path, 2)
    server = ServerDirectory(tmp_path / "server-0")
    config = json.loads(server.config_file.read_text())
    assert config["failure_timeout_seconds"] == 2
    server.config_file.write_text(json.dumps(config | {"failure_timeout_seconds": 0}))
    with pytest.raises(ConfigurationError, match="failure_timeout_seconds"):
        _ = ServerDirectory(server.path).config


def test_pause_within_the_timeout_causes_no_failover(tmp_path, monkeypatch):
    create = functools.partial(cluster_module.create_cluster_directory, failure_timeout=4.5)
    monkeypatch.setattr(cluster_module, "create_cluster_directory", create)
    with cluster_module.LocalCluster(tmp_path, 3, TASK_FILE) as cluster:
        coordinator = cluster.get_coordinator()
        (etcd,) = (each for each in cluster.list_processes(0) if each.name() == "etcd")
        assert "--election-timeout=3000" in etcd.cmdline()
        log_file = cluster.get_log_file((coordinator + 1) % 3)
        log_offset = len(log_file.read_text())
        cluster.pause(coordinator)
        time.sleep(1.2)
        cluster.resume(coordinator)
        assert "the coordinator is None" not in log_file.read_text()[log_offset:]
