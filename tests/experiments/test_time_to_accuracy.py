import msgspec
import pytest
from click.testing import CliRunner

from experiments.time_to_accuracy import Curve, RunSettings, interpolate_crossing, main


@pytest.mark.parametrize(
    ("accuracies", "expected_seconds"),
    [([80, 88, 92], 25), ([95, 88, 92], 25), ([80, 95, 88], None), ([90, 91, 92], 10)],
)
def test_target_counts_only_once_the_accuracy_stays_there(accuracies, expected_seconds):
    assert interpolate_crossing([10, 20, 30], accuracies, 90) == expected_seconds


def test_report_averages_the_machines_and_refuses_a_repeated_client(tmp_path):
    settings = RunSettings(0, 3.4, False, None, 0, "synthetic")
    paths = [tmp_path / "0", tmp_path / "1"]
    for index, path in enumerate(paths):
        curve = Curve(settings, index, [100, 200], [70 + 20 * index, 100], 0.5)
        path.write_bytes(msgspec.json.encode([curve]))
    result = CliRunner().invoke(main, ["report", "--target=88", *map(str, paths)])
    assert "88%: 3.2 s, 280 samples" in result.stdout
    assert "once" in CliRunner().invoke(main, ["report", *[str(paths[0])] * 2]).stderr
