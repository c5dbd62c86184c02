"""The figures of a load, from the records that its clients print, and their plot."""

import bisect
import math
import re
from collections import Counter

import numpy as np
from matplotlib.figure import Figure

PANELS = {
    "samples_per_second": "samples/s",
    "min_share": "worst client / fair share",
    "resent_share": "repeated uploads / steps",
    "worker_mib": "largest worker, MiB",
}


def compute_fair_shares(demands, total):
    """Return the max-min fair division of `total` among clients that can use `demands`."""
    shares = [0.0] * len(demands)
    for rank, index in enumerate(np.argsort(demands)):
        shares[index] = min(demands[index], total / (len(demands) - rank))
        total -= shares[index]
    return shares


def estimate_demand(record):
    """Return the samples/s of a client that only pauses, and transfers batches and gradients."""
    step_seconds = record["pause_seconds"]
    if record["bytes_per_second"] and record["upload_times"]:
        body_size = record["uploaded_bytes"] / len(record["upload_times"])
        step_seconds += 2 * body_size / record["bytes_per_second"]
    return record["batch_size"] / step_seconds if step_seconds else math.inf


def measure_rate(record, start, end):
    """A step that overlaps the interval counts in proportion, since one can last a minute."""
    step_count = sum(
        max(0, min(end, finished_at) - max(start, started_at)) / (finished_at - started_at)
        for started_at, finished_at in record["steps"]
    )
    return step_count * record["batch_size"] / (end - start)


def count_resends(record, start, end):
    """Count the uploads in the interval that are not the first since a step ended."""
    step_ends = [finished_at for _, finished_at in record["steps"]]
    times = record["upload_times"]
    step_indexes = [bisect.bisect(step_ends, each) for each in times]
    return sum(
        step_indexes[index - 1] == step_indexes[index] and start <= times[index] < end
        for index in range(1, len(times))
    )


def summarize_records(records, start, end):
    """Return the figures between two Unix times. Latencies run to the gradient."""
    rates = [measure_rate(record, start, end) for record in records]
    shares = np.divide(rates, compute_fair_shares(list(map(estimate_demand, records)), sum(rates)))
    steps = [
        (record["batch_size"], finished_at - started_at, bool(record["bytes_per_second"]))
        for record in records
        for started_at, finished_at in record["steps"]
        if start <= finished_at < end
    ]
    healthy_records = [record for record in records if not record["has_reconnected"]]
    resent_count = sum(count_resends(record, start, end) for record in healthy_records)
    failures = Counter(
        re.sub(r"[\d.]+", "N", message)
        for record in healthy_records
        for failed_at, message in record["failures"]
        if start <= failed_at < end
    )
    latencies = [seconds for _, seconds, is_slow in steps if not is_slow] or [math.nan]
    return {
        "clients": len(records),
        "samples_per_second": round(sum(size for size, *_ in steps) / (end - start), 1),
        "min_share": round(shares.min(), 2),
        "max_share": round(shares.max(), 2),
        "worst_client": records[shares.argmin()]["index"],
        "resent_count": resent_count,
        "resent_share": round(resent_count / max(1, len(steps)), 3),
        "failures": dict(failures.most_common(5)),
        "p50_seconds": round(np.percentile(latencies, 50), 2),
        "p99_seconds": round(np.percentile(latencies, 99), 2),
        "verified_clients": sum(record["is_verified"] for record in records),
        "errors": [record["error"] for record in records if record["error"]],
    }


def draw_plot(results, output_file):
    """Draw each run as a point, and each release's medians as a line."""
    models = list(dict.fromkeys(result["model"] for result in results))
    releases = sorted({result["release"] for result in results}, reverse=True)
    figure = Figure(figsize=(3 * len(models), 2.3 * len(PANELS)), layout="constrained")
    grid = figure.subplots(len(PANELS), len(models), sharex="col", squeeze=False)
    for model, column in zip(models, grid.T, strict=True):
        for axes, key in zip(column, PANELS, strict=True):
            for release in releases:
                runs = [r for r in results if (r["model"], r["release"]) == (model, release)]
                loads = sorted({run["load"] for run in runs})
                medians = [np.median([r[key] for r in runs if r["load"] == each]) for each in loads]
                axes.plot(loads, medians, label=release)
                axes.scatter([run["load"] for run in runs], [run[key] for run in runs], s=10)
            axes.set_ylim(0, 1.05 * axes.get_ylim()[1])
        column[0].set_title(model)
        column[-1].set_xlabel("multiple of the saturating load")
    for axes, label in zip(grid[:, 0], PANELS.values(), strict=True):
        axes.set_ylabel(label)
    grid[0, 0].legend()
    figure.savefig(output_file, dpi=85)
