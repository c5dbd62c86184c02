"""`status` says that a single server with a hung disk cannot commit."""

import contextlib

from cutlayer import Client, CutlayerError
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from tests.import_path import create_import_prefix

HANGING_STORE_SOURCE = """
import os, time
from cutlayer.storage.versions import VersionStore

write = VersionStore.write

def wait_and_write(store, action):
    while os.path.exists(os.path.join(os.path.dirname(__file__), "fault")):
        time.sleep(0.1)
    write(store, action)

VersionStore.write = wait_and_write
"""


def test_single_server_with_a_hung_disk_cannot_commit(tmp_path, make_batch):
    (tmp_path / "sitecustomize.py").write_text(HANGING_STORE_SOURCE)
    with LocalCluster(tmp_path, command_prefixes={0: create_import_prefix(tmp_path)}) as cluster:
        (directory,) = cluster.join_clients(["clinic"])
        (tmp_path / "fault").touch()
        with contextlib.suppress(CutlayerError), Client(directory) as client:
            client.train_step(*make_batch(), timeout=10)
        wait_until(lambda: not cluster.admin.get_status().can_commit)
        status = cluster.admin.get_status()
        assert not status.servers[0].healthy
        assert any("disk has not finished a write" in warning for warning in status.warnings)
        (tmp_path / "fault").unlink()
        cluster.wait_until_healthy()
