"""Three servers whose task directories are edited, and `cutlayer configure`."""

import pytest
from click.testing import CliRunner

from cutlayer import Client, InvalidBatchError
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.cli.main import main
from tests.task.task_harness import TASK_FILE, edit_file, read_warnings, read_weight, train_step


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("task"), 3, TASK_FILE) as cluster:
        (cluster.state_directory,) = cluster.join_clients(["clinic"])
        yield cluster


def connect_client(cluster, index):
    addresses = dict.fromkeys(range(3), str(cluster.addresses[index]))
    return Client(cluster.state_directory, addresses=addresses)


def measure_step(cluster, index):
    """Return the change of a weight by one step on server `index`."""
    weight = read_weight(cluster)
    with connect_client(cluster, index) as client:
        train_step(client)
    return read_weight(cluster) - weight


def run_configure(cluster, *assignments):
    arguments = ["configure", *assignments, "--admin", str(cluster.admin_directory)]
    return CliRunner().invoke(main, arguments)


def test_feature_level_rises_to_what_all_servers_support(cluster):
    wait_until(lambda: cluster.admin.get_status().feature_level == 5)
    servers = cluster.admin.get_status().servers
    assert [server.supported_feature_level for server in servers] == [5, 5, 5]


def test_configure_reaches_the_merge_the_workers_and_the_session(cluster):
    assignments = ["merge.learning_rate=0.25", "task.max_batch_size=2", "task.max_activation=inf"]
    result = run_configure(cluster, *assignments)
    assert result.exit_code == 0, result.output
    assert "merge.learning_rate = 0.25\n" in run_configure(cluster).output
    for index in range(3):
        assert measure_step(cluster, index) == 0.25
        with connect_client(cluster, index) as client:
            assert client.get_session().task.max_batch_size == 2
            with pytest.raises(InvalidBatchError, match="max_batch_size"):
                train_step(client, row_count=3)
    assert "task.toml" not in read_warnings(cluster)


@pytest.mark.parametrize(
    ("assignment", "expected_message"),
    [
        ("merge.rule=muon", "merge.rule is fixed"),
        ("merge.learnig_rate=1", "merge.learnig_rate is unknown"),
        ("merge.learning_rate=-1", "merge.learning_rate=-1 is invalid"),
        ("merge.learning_rate=nan", "is invalid"),
        (f"task.max_batch_size={2**70}", "is invalid"),
        ("merge.learning_rate", "has no value"),
    ],
)
def test_refused_assignment_changes_nothing(cluster, assignment, expected_message):
    settings = cluster.admin.get_settings()
    result = run_configure(cluster, "merge.weight_decay=0.5", assignment)
    assert result.exit_code != 0
    assert expected_message in result.output
    assert cluster.admin.get_settings() == settings


def test_lower_replay_quota_needs_confirmation_and_applies_in_the_same_commit(cluster):
    def count_cached_rows():
        return cluster.admin.get_status().clients[0].cached_samples

    cluster.admin.configure({"task.max_batch_size": 512})
    with connect_client(cluster, 0) as client:
        wait_until(lambda: train_step(client, row_count=64) and count_cached_rows() > 4)
    assert run_configure(cluster, "replay.max_samples_per_client=4", "--yes").exit_code == 0
    assert count_cached_rows() == 4
    row_counts = {"max_samples_per_client=3": 1, "ratio=0": 4, "budget_mib=1e-9": 4}
    for assignment, row_count in row_counts.items():
        result = run_configure(cluster, f"replay.{assignment}")
        assert result.exit_code == 1 and f"evict {row_count} cached rows of 1 " in result.output
    assert count_cached_rows() == 4


def test_replaced_worker_runs_the_code_of_its_node(cluster):
    server_directory = cluster.get_server_directory(0)
    with (
        edit_file(server_directory / "task/small_tail.py", "-outputs", "+outputs"),
        edit_file(server_directory / "data/code/small_tail.py", "-outputs", "+outputs"),
    ):
        cluster.admin.configure(
            {"replay.ratio": 0, "merge.learning_rate": 0.5}, allow_eviction=True
        )
        wait_until(lambda: "worker 0 was replaced" in cluster.get_log_file(0).read_text(), 120)
        assert measure_step(cluster, 0) == pytest.approx(0.5, abs=1e-3)
        wait_until(lambda: "code or files changed on its disk" in read_warnings(cluster))


@pytest.mark.parametrize(
    ("name", "old_text", "new_text", "is_wiped", "expected_reason"),
    [
        ("task.toml", '"sum"', '"muon"', False, 'merge.rule is "muon", not "sum"'),
        ("small_tail.py", "-outputs", "+outputs", True, "code and files have digest"),
    ],
)
def test_server_with_another_task_stops_and_says_why(
    cluster, name, old_text, new_text, is_wiped, expected_reason
):
    (cluster.wipe if is_wiped else cluster.kill)(2)
    with edit_file(cluster.get_server_directory(2) / "task" / name, old_text, new_text):
        cluster.start(2)
        wait_until(lambda: not cluster.is_running(2), 120)
    assert expected_reason in cluster.get_log_file(2).read_text()
    assert expected_reason in read_warnings(cluster)
    assert measure_step(cluster, 0) > 0


def test_edited_tunable_setting_is_reported_and_not_used(cluster):
    cluster.admin.configure({"merge.learning_rate": 0.5, "replay.ratio": 0}, allow_eviction=True)
    cluster.kill(2)
    with edit_file(cluster.get_server_directory(2) / "task/task.toml", "= inf", "= 0.001"):
        cluster.start(2)
        cluster.wait_until_healthy()
        assert measure_step(cluster, 2) == pytest.approx(0.5, abs=1e-3)
        wait_until(lambda: "configure merge.max_gradient_norm=0.001" in read_warnings(cluster))
        assert "is refused" not in read_warnings(cluster)
