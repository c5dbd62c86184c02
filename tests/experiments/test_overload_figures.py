import math

from experiments.overload.figures import compute_fair_shares, summarize_records


def create_record(index, batch_size, upload_times):
    return {
        "index": index,
        "batch_size": batch_size,
        "bytes_per_second": None,
        "pause_seconds": 0,
        "upload_times": upload_times,
        "failures": [(each, f"step {index} failed") for each in upload_times[1:-1] if index],
        "steps": [(0, 4), (4, 9.99)],
        "has_reconnected": False,
        "is_verified": True,
        "error": "",
    }


def test_unused_share_goes_to_the_other_clients():
    assert compute_fair_shares([math.inf, 10, 1000], 100) == [45, 10, 45]


def test_summary_shows_an_unfair_share_and_a_repeated_upload():
    summary = summarize_records(
        [create_record(0, 30, [1, 5, 9.995]), create_record(1, 10, [1, 2, 5])], 0, 10
    )
    keys = ("samples_per_second", "min_share", "worst_client", "resent_count", "failures")
    assert [summary[key] for key in keys] == [8, 0.5, 1, 1, {"step N failed": 1}]
