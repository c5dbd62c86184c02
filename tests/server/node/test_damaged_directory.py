"""Damaged files in the directory that `cutlayer init` wrote for a server."""

import shutil

import pytest

from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.deployment.directories import ServerDirectory
from cutlayer.model.safetensors_file import read_safetensors
from cutlayer.protocol.errors import ConfigurationError


def flip_last_byte(path):
    content = path.read_bytes()
    path.write_bytes(content[:-1] + bytes([content[-1] ^ 0x40]))


def test_server_does_not_start_from_damaged_initial_weights(tmp_path):
    with LocalCluster(tmp_path) as cluster:
        cluster.stop(0)
        cluster.wipe(0)
        path = ServerDirectory(cluster.get_server_directory(0)).initial_weights_file
        flip_last_byte(path)
        cluster.start(0)
        wait_until(lambda: not cluster.is_running(0))
        assert f"{path} is damaged" in cluster.get_log_file(0).read_text()
        shutil.copy(cluster.admin_directory / path.name, path)
        cluster.start(0)
        cluster.wait_until_healthy()


def test_damaged_export_is_refused(cluster, tmp_path):
    path = tmp_path / "tail"
    path.write_bytes(cluster.admin.export())
    assert read_safetensors(path).tensors
    flip_last_byte(path)
    with pytest.raises(ConfigurationError, match="checksum"):
        read_safetensors(path)


def test_joins_avoid_servers_with_a_damaged_ca_key_and_status_names_them(tmp_path):
    with LocalCluster(tmp_path, 3) as cluster:
        for index in (1, 2):
            cluster.stop(index)
            directory = ServerDirectory(cluster.get_server_directory(index))
            content = directory.key_file.read_bytes() if index == 1 else b""
            directory.get_ca_key_file("client").write_bytes(content)
            cluster.start(index)
            cluster.wait_until_healthy()
        assert len(cluster.join_clients(f"clinic-{index}" for index in range(12))) == 12

        def count_warnings():
            return sum("client-ca-key.pem" in each for each in cluster.admin.get_status().warnings)

        wait_until(lambda: count_warnings() == 2)
        shutil.copy(cluster.admin_directory / "client-ca-key.pem", directory.path)
        wait_until(lambda: count_warnings() == 1)


@pytest.mark.parametrize("is_truncated", [False, True])
def test_server_does_not_start_with_a_damaged_receipt_key(tmp_path, is_truncated):
    with LocalCluster(tmp_path) as cluster:
        cluster.stop(0)
        path = ServerDirectory(cluster.get_server_directory(0)).receipt_key_file
        path.write_bytes(b"") if is_truncated else flip_last_byte(path)
        cluster.start(0)
        wait_until(lambda: not cluster.is_running(0))
        assert f"{path} is damaged" in cluster.get_log_file(0).read_text()
        shutil.copy(cluster.admin_directory / path.name, path)
        path.with_suffix(".xxh3").unlink()  # Release 0.5.0 wrote none.
        cluster.start(0)
        cluster.wait_until_healthy()
