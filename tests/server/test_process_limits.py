"""A server under a low RLIMIT_NOFILE, on a Python without os.memfd_create."""

import contextlib
import socket

from cutlayer import Client
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from tests.import_path import create_import_prefix


def test_a_server_logs_its_descriptor_limit_and_recovers(tmp_path, make_batch):
    (tmp_path / "sitecustomize.py").write_text("import os\nvars(os).pop('memfd_create', None)\n")
    prefix = [*create_import_prefix(tmp_path), "prlimit", "--nofile=100"]
    with LocalCluster(tmp_path, command_prefixes={0: prefix}) as cluster:
        address, log_file = cluster.addresses[0], cluster.get_log_file(0)
        with contextlib.ExitStack() as stack:
            for _ in range(120):
                stack.enter_context(socket.create_connection((address.host, address.port)))
            wait_until(lambda: "limit of 100 file descriptors" in log_file.read_text(), 20)
        with Client(cluster.join_clients(["clinic"])[0]) as client:
            assert client.train_step(*make_batch(), timeout=60).step_id == 1
