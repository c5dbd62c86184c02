"""The size and the costs of a full history: a year of every client's scores and status."""

import json
import random
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import click

from cutlayer.protocol.quality import SCORE_METRICS
from cutlayer.storage.history import FILE_NAME, HistoryPoint, HistoryStore, compute_mean_scores

NOW = 1.8e9
AGES = (
    *range(0, 2400, 60),
    *range(3600, 86400, 3600),
    *range(86400, 14 * 86400, 86400),
    *range(14 * 86400, 371 * 86400, 7 * 86400),
)
STATUS_METRICS = (
    *("sample_count", "loss", "forgotten"),
    *("cache_sensitivity", "cache_sensitivity_drop", "cache_specificity", "cache_specificity_drop"),
)


def create_content(metrics: tuple[str, ...]) -> str:
    return json.dumps({name: round(random.random(), 3) for name in metrics}, separators=(",", ":"))


def print_duration(title: str, function: Callable[[], object]) -> None:
    started_at = time.monotonic()
    function()
    print(f"{title}: {time.monotonic() - started_at:.3f} s")


@click.command(help=__doc__)
@click.option("--clients", "client_count", default=600, show_default=True)
def main(client_count: int) -> None:
    names = [f"clinic-{index:05}" for index in range(client_count)]
    with tempfile.TemporaryDirectory() as directory:
        store = HistoryStore(Path(directory))
        for age in reversed(AGES):
            for kind, metrics in (("scores", SCORE_METRICS), ("status", STATUS_METRICS)):
                content = create_content(metrics)
                store.add_points(HistoryPoint(kind, name, NOW - age, content) for name in names)
        store.sync_file()
        print(f"size: {(Path(directory) / FILE_NAME).stat().st_size / 1e6:.0f} MB")
        points = [HistoryPoint("status", name, NOW + 60, content) for name in names]
        print_duration("a sample of all clients", lambda: store.add_points(points))
        print(f"written for it: {(Path(directory) / f'{FILE_NAME}-wal').stat().st_size / 1e6} MB")
        print_duration("downsampling", lambda: store.downsample_points(names, NOW))
        print_duration(
            "the network's mean scores",
            lambda: compute_mean_scores(store.list_score_changes(names, NOW)),
        )
        print_duration("all clients' series", lambda: [len(store.read_series(n)) for n in names])
        print_duration("an erasure", lambda: store.erase_clients(frozenset(names[:1])))
        store.close()


if __name__ == "__main__":
    main()
