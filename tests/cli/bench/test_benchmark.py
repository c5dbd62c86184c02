import json

import pytest
from click.testing import CliRunner

from cutlayer.cli.main import main


def run_command(*arguments):
    return CliRunner().invoke(main, [str(argument) for argument in arguments])


def test_bench_writes_a_history_that_gives_the_same_report(cluster, tmp_path):
    history = tmp_path / "history.gz"
    result = run_command(
        *("bench", "--admin", cluster.admin_directory, "--clients", 3, "--rate", "200,max"),
        *("--duration", 2, "--warmup", 0, "--history", history, "--json"),
    )
    assert result.exit_code == 0, result.output
    summary = json.loads(result.stdout)
    assert summary["violations"] == 0
    assert summary["gradient_p50_ms"] < summary["latency_p50_ms"]
    assert summary["loads"] == ["default (sparse)"]
    assert summary["outcomes"]["acknowledged"] >= 3
    assert [phase["offered_samples_per_second"] for phase in summary["phases"]] == [200, None]
    assert {"samples_per_second", "latency_p50_ms", "latency_p99_ms", "min_client_steps"} < {
        *summary
    }
    assert json.loads(run_command("bench-report", history, "--json").stdout) == summary


def test_absent_clients_have_a_full_share_and_quota_and_are_not_measured(cluster):
    result = run_command(
        *("bench", "--admin", cluster.admin_directory, "--clients", 1, "--absent-clients", 2),
        *("--name-prefix", "peak-", "--duration", 1, "--warmup", 0, "--json"),
    )
    assert result.exit_code == 0, result.output
    summary = json.loads(result.stdout)
    assert (summary["clients"], summary["violations"]) == (1, 0)
    status = json.loads(run_command("status", "--admin", cluster.admin_directory, "--json").stdout)
    clients = [client for client in status["clients"] if client["name"].startswith("peak-")]
    assert [client["cached_samples"] for client in clients] == [384] * 3
    assert min(client["sample_count"] for client in clients) >= 1024


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ("--rate 100,nan", "--rate"),
        ("--rate 0", "--rate"),
        ("--max-pending-steps 65", "--max-pending-steps"),
        ("--clients 0", "--clients"),
        ("--duration inf", "--duration"),
        ("--server-cpus 9999", "CPU list"),
        ("--admin missing --servers 3", "omit --servers"),
        ("--servers 1 --fault wipe", "--servers 3"),
        ("--history missing/history.gz", "--history"),
    ],
)
def test_bad_option_is_named(arguments, message):
    result = run_command("bench", *arguments.split())
    assert result.exit_code != 0
    assert message in result.stderr
