"""A worker's slots: the shared arrays that carry sums of its gradients to the node."""

import contextlib
from collections.abc import Callable, Iterator

from cutlayer.model.layout import FlatArray
from cutlayer.server.ipc.worker_messages import Computed
from cutlayer.state.ledger import Step


class SlotPool:
    """Steps add up in the open slot, which is submitted as soon as a free one can replace it.

    So a fixed number of slots holds any number of pending steps, and no step waits for a commit.
    `has_replay` says that the open slot holds a replay gradient, which is submitted with a step.
    """

    def __init__(self, slots: FlatArray, submit: Callable[[Computed], None]) -> None:
        self.has_replay = False
        self._slots = slots
        self._submit = submit
        *self._free_indexes, self._open_index = reversed(range(len(slots)))
        self._open_steps: dict[int, Step] = {}
        self._indexes_by_request: dict[int, int] = {}
        self._is_locked = False

    @contextlib.contextmanager
    def lock_open_slot(self) -> Iterator[tuple[FlatArray, bool]]:
        """Yield the slot to write, and whether it already holds a sum. Then call `add_step`."""
        self._is_locked = True
        try:
            yield self._slots[self._open_index], self._has_open_sum()
        finally:
            self._is_locked = False
            self._submit_open_slot()

    def add_step(self, request_id: int, step: Step) -> None:
        self._open_steps[request_id] = step

    def remove_step(self, request_id: int) -> bool:
        """Forget a merged or failed step. Return whether the unmerged slots have changed.

        The steps of a slot end together, so the first stands for a submitted slot.
        """
        if request_id in self._open_steps:
            self._open_steps, self.has_replay = {}, False
        elif request_id in self._indexes_by_request:
            self._free_indexes.append(self._indexes_by_request.pop(request_id))
            self._submit_open_slot()
        else:
            return False
        return True

    def list_unmerged_slots(self) -> list[FlatArray]:
        indexes = [*self._indexes_by_request.values(), *[self._open_index] * self._has_open_sum()]
        return [self._slots[index] for index in indexes]

    def _has_open_sum(self) -> bool:
        return self.has_replay or bool(self._open_steps)

    def _submit_open_slot(self) -> None:
        if self._open_steps and self._free_indexes and not self._is_locked:
            self._submit(Computed(self._open_index, self._open_steps))
            self._indexes_by_request[next(iter(self._open_steps))] = self._open_index
            self._open_index, self._open_steps = self._free_indexes.pop(), {}
            self.has_replay = False
