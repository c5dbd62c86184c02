"""Clusters shared by all tests of one pytest process.

A test must leave a shared cluster running and healthy, and must not assume that it has no other
clients. A test that injects faults, makes a client leave or needs another task starts its own
`LocalCluster`.
"""

import itertools
import os
from pathlib import Path

# Parallel test processes that each start a thread per core run many times slower.
# NumPy reads the count at its import, and the rounding of its products depends on it.
os.environ["OMP_NUM_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"

import pytest
import torch

from cutlayer.model.layout import use_fixed_seed

torch.set_num_threads(1)


# Each takes minutes, so parallel runs start them first instead of waiting for them at the end.
SLOW_FILES = (
    "pretrained/test_one_function.py",
    "bench/faults/test_faults.py",
    "server/cache/test_memory_erasure.py",
    "server/worker/http/test_overload.py",
    "etcd/test_member.py",
    "cli/clinic/test_training.py",
    "client/test_process_exit.py",
    "simulation/test_simulation.py",
    "client/test_documented_examples.py",
    "etcd/test_damage.py",
)

_client_numbers = itertools.count()


def pytest_collection_modifyitems(items):
    ranks = {Path(__file__).parent / name: rank for rank, name in enumerate(SLOW_FILES)}
    assert all(map(Path.exists, ranks)), "SLOW_FILES names a file that does not exist"
    items.sort(key=lambda item: ranks.get(item.path, len(ranks)))


@pytest.hookimpl(wrapper=True)
def pytest_make_collect_report():
    """Seed the global generators for each module's constants."""
    with use_fixed_seed():
        return (yield)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_protocol():
    """Seed the global generators for each test and its fixtures, whichever tests ran before."""
    with use_fixed_seed():
        return (yield)


def _run_cluster(tmp_path_factory, server_count):
    from cutlayer.bench.cluster.local import LocalCluster

    with LocalCluster(tmp_path_factory.mktemp("cluster"), server_count) as local_cluster:
        yield local_cluster


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """One server with one worker and the reference task."""
    yield from _run_cluster(tmp_path_factory, 1)


@pytest.fixture(scope="session")
def replicated_cluster(tmp_path_factory):
    """Three servers with one worker each and the reference task."""
    yield from _run_cluster(tmp_path_factory, 3)


@pytest.fixture
def client_name():
    """A name that no other test uses."""
    return f"test-client-{next(_client_numbers)}"


@pytest.fixture
def state_directory(cluster, client_name):
    """The state directory of a new client of `cluster`."""
    return cluster.join_clients([client_name])[0]


@pytest.fixture
def client(state_directory):
    """A new blocking client of `cluster`."""
    from cutlayer import Client

    new_client = Client(state_directory)
    yield new_client
    new_client.close()


@pytest.fixture
def make_batch():
    """A function that returns new seeded (activations, labels) for the reference task."""
    generator = torch.Generator().manual_seed(0)

    def make_reference_batch(row_count=4):
        activations = torch.rand(row_count, 64, 16, 16, generator=generator)
        return activations, torch.randint(10, (row_count,), generator=generator)

    return make_reference_batch


@pytest.fixture
async def mock(tmp_path):
    """Three scripted servers on the test's event loop."""
    from tests.client.mock_cluster import MockCluster

    async with MockCluster(tmp_path, 3) as cluster:
        yield cluster
