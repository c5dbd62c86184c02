"""How many of each client's steps a version must and may contain, as the replies prove."""

from collections.abc import Mapping, Sequence

import numpy as np

from cutlayer.bench.history.events import (
    ACKNOWLEDGED,
    Export,
    FinalEntry,
    History,
    Participant,
    StepCall,
)
from cutlayer.protocol.errors import ConfigurationError


class StepBounds:
    """Bounds on the counts of the counting tail, by row and version. Row None is the total.

    A step is in the version that its reply names and in all later ones. It is in no version that
    its client had seen before first sending it.
    """

    def __init__(
        self, history: History, batches_by_client: Mapping[str, Sequence[Sequence[StepCall]]]
    ) -> None:
        participants, exports = history.select(Participant), history.select(Export)
        self.rows = {participant.row: index for index, participant in enumerate(participants)}
        if len(self.rows) < len(participants):
            raise ConfigurationError(
                "two clients share a row of the counting tail; "
                "give each load machine its own range with --first-client"
            )
        versions = {export.version for export in exports}
        versions.update(v for c in history.select(StepCall) for v in (c.version, c.seen_version))
        self._columns = {version: index for index, version in enumerate(sorted(versions))}

        final_counts = {entry.client: entry.last_step_id for entry in history.select(FinalEntry)}
        self._minimum = np.zeros((len(participants) + 1, len(versions)), np.float32)
        self._maximum = np.full_like(self._minimum, np.inf)
        for participant, minimum, maximum in zip(
            participants, self._minimum, self._maximum, strict=False
        ):
            maximum[:] = final_counts.get(participant.name, np.inf)
            for calls in batches_by_client[participant.name]:
                seen = self._columns[min(call.seen_version for call in calls)]
                for call in calls:
                    if call.outcome == ACKNOWLEDGED:
                        column = self._columns[call.version]
                        minimum[column] = max(minimum[column], call.step_id)
                        maximum[seen] = min(maximum[seen], call.step_id - 1)
            minimum[:] = np.maximum.accumulate(minimum)
            maximum[:] = np.minimum.accumulate(maximum[::-1])[::-1]

        self._minimum[-1] = self._minimum[:-1].sum(axis=0)
        # Clients outside the history leave the total without an upper bound.
        witness_rows = {call.view.witness_row for call in history.select(StepCall) if call.view}
        if witness_rows.union(*(export.counts for export in exports)) <= self.rows.keys():
            self._maximum[-1] = self._maximum[:-1].sum(axis=0)

    def get_minimum(self, row: int | None, version: int) -> float:
        return self._get_bound(self._minimum, row, version, default=0)

    def get_maximum(self, row: int | None, version: int) -> float:
        return self._get_bound(self._maximum, row, version, default=np.inf)

    def _get_bound(self, table: np.ndarray, row: int | None, version: int, default: float) -> float:
        index = -1 if row is None else self.rows.get(row)
        return default if index is None else float(table[index, self._columns[version]])
