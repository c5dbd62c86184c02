"""Recent durations of the stages of a step and of a commit, which `status` shows as gauges."""

import contextlib
import time
from collections import defaultdict, deque
from collections.abc import Iterator

WINDOW_LENGTH = 500


class StageTimes:
    def __init__(self) -> None:
        self.seconds: dict[str, deque[float]] = defaultdict(lambda: deque(maxlen=WINDOW_LENGTH))

    @contextlib.contextmanager
    def measure(self, stage: str) -> Iterator[None]:
        """Record the block's duration, unless it raises."""
        started_at = time.monotonic()
        yield
        self.seconds[stage].append(time.monotonic() - started_at)

    def take_all(self) -> dict[str, list[float]]:
        taken = {stage: list(values) for stage, values in self.seconds.items()}
        self.seconds.clear()
        return taken

    def add_all(self, seconds: dict[str, list[float]]) -> None:
        for stage, values in seconds.items():
            self.seconds[stage].extend(values)

    def summarize(self) -> dict[str, float]:
        """Return each stage's mean and 99th percentile, in milliseconds."""
        gauges = {}
        for stage, values in self.seconds.items():
            ordered = sorted(values)
            gauges[f"{stage}_mean_ms"] = round(1000 * sum(ordered) / len(ordered), 1)
            gauges[f"{stage}_p99_ms"] = round(1000 * ordered[len(ordered) * 99 // 100], 1)
        return gauges
