"""The counting tail: one weight per (client, step), which counts how often that step was merged."""

import numpy as np

from cutlayer.commit.log import CommitRecord
from cutlayer.protocol.records import ClientRecord
from cutlayer.state.version import Version

CLIENT_NAMES = ("a", "b", "c")
MAX_STEP_COUNT = 48


def create_slot(client, step_id):
    slot = np.zeros(len(CLIENT_NAMES) * MAX_STEP_COUNT, np.float32)
    slot[CLIENT_NAMES.index(client) * MAX_STEP_COUNT + step_id - 1] = 1
    return slot


def get_counts(version, client):
    start = CLIENT_NAMES.index(client) * MAX_STEP_COUNT
    return version.tensors["counts"][start : start + MAX_STEP_COUNT]


def create_first_state(padding_size):
    """`padding_size` decides whether a lagging node is sent deltas or a snapshot."""
    tensors = {"counts": bytes(len(CLIENT_NAMES) * MAX_STEP_COUNT), "padding": bytes(padding_size)}
    clients = {name: ClientRecord("active", name, 0.0) for name in CLIENT_NAMES}
    version = Version(0, b"first", tensors, (), clients=clients)
    return version, CommitRecord(0, 0, version.digest, 0)


class CountingRule:
    """A MergeRule. `should_overflow` makes a merge report weights that are not finite."""

    def __init__(self, should_overflow):
        self._should_overflow = should_overflow

    def encode_sum(self, *slots):
        return sum(slots).astype(np.uint8).tobytes()

    def compute_update(self, state, sums, *, batch_count, replica_count, merged_sample_count):
        return None if self._should_overflow() else {"counts": _add_counts(sums)}

    def apply_update(self, state, update):
        return state | {"counts": _add_counts([state["counts"], update["counts"]])}


def _add_counts(encoded_counts):
    total = sum(int.from_bytes(counts) for counts in encoded_counts)
    return total.to_bytes(len(encoded_counts[0]))
