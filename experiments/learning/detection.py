"""Checks the forgetting warning against true held-out scores. Losses are in points."""

import contextlib
import math
import threading
import time
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field

import numpy as np

from cutlayer import Admin
from cutlayer.protocol.api import ClientStatus
from experiments.learning.results import Result

REAL_LOSS = 10.0
NEGLIGIBLE_LOSS = 3.0
MAX_DELAY_SECONDS = 60.0
SETTLE_SECONDS = 10.0


@dataclass
class DetectionLog:
    """The clients' statuses and the absent clients' true losses, by monotonic time."""

    admin: Admin
    statuses: dict[float, dict[str, ClientStatus]] = field(default_factory=dict)
    losses: dict[float, Mapping[str, float]] = field(default_factory=dict)

    @contextlib.contextmanager
    def poll_status(self) -> Iterator[None]:
        stop = threading.Event()

        def record_statuses() -> None:
            while not stop.wait(1):
                clients = self.admin.get_status().clients
                self.statuses[time.monotonic()] = {client.name: client for client in clients}

        thread = threading.Thread(target=record_statuses)
        thread.start()
        try:
            yield
            time.sleep(SETTLE_SECONDS)
        finally:
            stop.set()
            thread.join()

    def summarize(self) -> Result:
        """Count clients. One that has no true score and is flagged counts as `unverified`."""
        absent = list(self.losses[max(self.losses)])
        flagged_at: dict[str, float] = {}
        suspects = set()
        for at, clients in self.statuses.items():
            flagged_at = {name: at for name, each in clients.items() if each.forgotten} | flagged_at
            suspects |= {name for name, each in clients.items() if each.labels_suspect}
        lost_at: dict[str, float] = {}
        for at, losses in sorted(self.losses.items()):
            lost_at = {name: at for name in absent if losses[name] >= REAL_LOSS} | lost_at
        delays = [flagged_at.get(name, math.inf) - at for name, at in lost_at.items()]
        largest = {name: max(losses[name] for losses in self.losses.values()) for name in absent}
        final, final_losses = self.statuses[max(self.statuses)], self.losses[max(self.losses)]
        drops = {
            name: 100 * max(score.drop for score in final[name].cache_scores.values())
            for name in absent
            if final[name].cache_scores
        }
        return {
            "absent": len(absent),
            "real_losses": len(lost_at),
            "missed": [
                round(largest[n], 1)
                for n, d in zip(lost_at, delays, strict=True)
                if d > MAX_DELAY_SECONDS
            ],
            "false_alarms": sum(largest[n] < NEGLIGIBLE_LOSS for n in absent if n in flagged_at),
            "small_losses_flagged": sum(
                largest[n] >= NEGLIGIBLE_LOSS for n in absent if n in flagged_at.keys() - lost_at
            ),
            "unverified": len(flagged_at.keys() - absent),
            "suspect_labels": len(suspects),
            "max_delay": max((d for d in delays if d <= MAX_DELAY_SECONDS), default=None),
            "final_loss": float(np.mean([final_losses[name] for name in drops])),
            "final_estimate": float(np.mean(list(drops.values()))),
            "absent_harm_share": sum(final[name].harm_share for name in absent),
        }
