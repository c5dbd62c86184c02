import gzip

import pytest

from cutlayer.bench.history.events import (
    FinalEntry,
    GeneratorUsage,
    History,
    Participant,
    Phase,
    StepCall,
    open_recorder,
    read_events,
)
from cutlayer.bench.history.report import format_summary
from cutlayer.bench.history.summary import summarize_history
from cutlayer.protocol.errors import ConfigurationError, FormatVersionError


def write_history(path, name, start=100, cpu_share=0.1):
    """One step of 10 samples takes 2.5 s with its retry. It is then resent."""
    with open_recorder(path) as record:
        record(Participant(name, 0))
        record(Phase(0, start, start + 10, 5))
        record(StepCall(name, 0, 10, 101, 102, 0, outcome="outcome_unknown"))
        record(StepCall(name, 0, 10, 103, 103.5, 0, step_id=1, version=1))
        record(StepCall(name, 0, 10, 104, 105, 1, "resend", step_id=1, version=1, duplicate=True))
        record(GeneratorUsage(name, 105, cpu_share, 0.001))
        record(FinalEntry(name, 1, 10))
    return path


def summarize_files(*paths):
    return summarize_history(History(read_events(paths)), with_series=True)


def test_histories_merge_with_retries_in_the_latency_and_duplicates_uncounted(tmp_path):
    summary = summarize_files(*(write_history(tmp_path / name, name) for name in "ab"))
    assert summary["violations"] == 0
    assert (summary["offered_samples_per_second"], summary["samples_per_second"]) == (10, 2)
    assert (summary["latency_p99_ms"], summary["min_client_steps"]) == (2500, 1)
    series = {point["time"]: point["samples_per_second"] for point in summary["series"]}
    assert {time: rate for time, rate in series.items() if rate} == {103: 20}
    assert "generator was the limit" not in format_summary(summary)


def test_gradient_latency_ends_before_the_acknowledgement_and_includes_retries():
    events = [
        Participant("a", 0),
        Phase(0, 100, 110),
        StepCall("a", 0, 10, 101, 102, 0, outcome="unavailable"),
        StepCall("a", 0, 10, 102, 104, 0, outcome="outcome_unknown", step_id=1, gradient_at=102.25),
        StepCall("a", 0, 10, 104, 105, 0, step_id=1, version=1, gradient_at=102.25),
        FinalEntry("a", 1, 10),
    ]
    summary = summarize_history(History(events))
    assert (summary["gradient_p99_ms"], summary["latency_p99_ms"]) == (1250, 4000)
    assert (summary["samples_per_second"], summary["violations"]) == (1, 0)


def test_history_of_format_version_1_is_read(tmp_path):
    path = write_history(tmp_path / "a", "a")
    _, *lines = gzip.decompress(path.read_bytes()).splitlines()
    assert not any(b"gradient_at" in line for line in lines)
    path.write_bytes(gzip.compress(b"\n".join([b'{"type":"Header","format_version":1}', *lines])))
    summary = summarize_files(path)
    assert summary["gradient_p99_ms"] == summary["latency_p99_ms"] == 2500


def test_saturated_generator_is_reported(tmp_path):
    summary = summarize_files(write_history(tmp_path / "a", "a", cpu_share=0.99))
    assert "generator was the limit" in format_summary(summary)


def test_histories_that_do_not_belong_together_are_refused(tmp_path):
    path = write_history(tmp_path / "a", "a")
    with pytest.raises(ConfigurationError, match="once"):
        summarize_files(path, path)
    with pytest.raises(ConfigurationError, match="overlap"):
        summarize_files(path, write_history(tmp_path / "b", "b", start=200))


def test_unreadable_history_is_refused(tmp_path):
    path = write_history(tmp_path / "a", "a")
    path.write_bytes(path.read_bytes()[:-20])
    with pytest.raises(ConfigurationError, match="unreadable"):
        summarize_files(path)
    path.write_bytes(gzip.compress(b'{"type": "Header", "format_version": 99}\n'))
    with pytest.raises(FormatVersionError, match="99"):
        summarize_files(path)
