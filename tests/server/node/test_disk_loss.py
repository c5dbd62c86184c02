"""The schedule that loses a write on plain etcd, through real servers and a real client."""

import shutil

import pytest

from cutlayer import Client, OutcomeUnknownError, UnavailableError
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from tests.etcd_harness import restore_into_empty_directory


def test_acknowledged_steps_survive_a_wiped_and_then_a_restored_disk(tmp_path, make_batch):
    with LocalCluster(tmp_path / "cluster", server_count=3) as cluster:
        (state_directory,) = cluster.join_clients(["clinic"])
        with Client(state_directory) as client:
            cluster.pause(1)
            copy = shutil.copytree(cluster.get_data_directory(1), tmp_path / "copy")
            cluster.resume(1)
            disk_losses = (
                lambda: cluster.wipe(1),
                lambda: restore_into_empty_directory(copy, cluster.get_data_directory(1)),
            )
            for lose_disk in disk_losses:
                cluster.kill(2)
                batch = make_batch()
                acknowledged = client.train_step(*batch, timeout=60)
                cluster.kill(0)
                cluster.kill(1)
                lose_disk()
                cluster.start(1)
                cluster.start(2)
                wait_for_log_line(cluster.get_log_file(1), "have no quorum")
                with pytest.raises((UnavailableError, OutcomeUnknownError)):
                    client.train_step(*batch, step_id=acknowledged.step_id, timeout=1)

                cluster.start(0)
                cluster.wait_until_healthy()
                resent = client.train_step(*batch, step_id=acknowledged.step_id, timeout=60)
                assert resent.duplicate
                assert resent.version >= acknowledged.version


def wait_for_log_line(log_file, text):
    """Wait for a line that is written after this call begins."""
    size = log_file.stat().st_size
    wait_until(lambda: text.encode() in log_file.read_bytes()[size:])
