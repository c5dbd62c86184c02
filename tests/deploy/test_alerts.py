import re
import shutil
import subprocess
from pathlib import Path

import pytest

from cutlayer.protocol.metrics import format_metrics
from tests.admin.dashboard.statuses import create_client, create_status


@pytest.mark.skipif(not shutil.which("promtool"), reason="promtool is not installed")
def test_alerts_fire_only_in_the_expected_cases():
    command = ["promtool", "test", "rules", Path(__file__).with_name("alert_cases.yml")]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stdout + result.stderr


def test_every_alert_has_a_case_and_reads_metrics_that_a_status_exports():
    rules = (Path(__file__).parents[2] / "deploy" / "alerts.yml").read_text()
    cases = Path(__file__).with_name("alert_cases.yml").read_text()
    assert set(re.findall(r"alert: (\w+)", rules)) == set(re.findall(r"alertname: (\w+)", cases))
    metrics = format_metrics(create_status([create_client("clinic")]))
    exported_names = set(re.findall(r"^cutlayer_\w+", metrics, re.MULTILINE))
    assert set(re.findall(r"(?<!:)cutlayer_\w+", rules)) <= exported_names
