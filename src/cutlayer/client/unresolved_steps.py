"""The steps whose calls ended with an unknown outcome, by ID and payload."""

import xxhash

_MAX_STEP_COUNT = 1024


class UnresolvedSteps:
    """Hashes no payload while it is empty, which is the normal case."""

    def __init__(self) -> None:
        self._steps: list[tuple[int, bytes]] = []

    def add(self, payload: bytes, step_id: int) -> None:
        self._steps.append((step_id, xxhash.xxh3_128_digest(payload)))
        del self._steps[:-_MAX_STEP_COUNT]

    def find(self, payload: bytes, step_id: int | None) -> int | None:
        """Return the ID under which `payload` is unresolved; `step_id` restricts the search."""
        return next((step[0] for step in self._select(payload, step_id)), None)

    def discard(self, payload: bytes | None, step_id: int) -> None:
        """Remove `payload`, or with None every payload, of step `step_id`."""
        for step in self._select(payload, step_id):
            self._steps.remove(step)

    def _select(self, payload: bytes | None, step_id: int | None) -> list[tuple[int, bytes]]:
        steps = [step for step in self._steps if step_id in (None, step[0])]
        if payload is None or not steps:
            return steps
        digest = xxhash.xxh3_128_digest(payload)
        return [step for step in steps if step[1] == digest]
