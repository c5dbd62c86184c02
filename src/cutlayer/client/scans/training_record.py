"""Which pixels and patients stand behind the sample IDs that a schedule or a model has trained.

Short patient IDs can be guessed from their hashes, so these stay in the state directory and never
enter a model file.
"""

from collections.abc import Sequence, Set
from pathlib import Path

import filelock
import msgspec

from cutlayer.client.scans.samples import Sample
from cutlayer.client.schedule import compute_sample_id
from cutlayer.client.tensor_file import read_tensor_file, write_tensor_file


class RelatedIds(msgspec.Struct, frozen=True):
    """For each sample ID, the hashes of the sample's pixels and patient."""

    by_sample_id: dict[int, frozenset[int]]


class TrainingRecord:
    """Adding a sample does not make it count as trained. `train` and `finetune` may add at once."""

    def __init__(self, state_directory: Path) -> None:
        self._path = state_directory / "related-ids.safetensors"

    def add_samples(self, samples: Sequence[Sample]) -> None:
        with filelock.FileLock(self._path.with_suffix(".lock"), mode=0o600):
            stored = self._read_related_ids()
            updated = dict(stored)
            for sample in samples:
                sample_id = compute_sample_id(sample.key)
                updated[sample_id] = _compute_ids(sample).union(updated.get(sample_id, ()))
            if updated != stored:
                write_tensor_file(self._path, RelatedIds(updated), {})

    def select_untrained(self, samples: Sequence[Sample], trained_ids: Set[int]) -> list[Sample]:
        """Return the samples of the patients of whom no image is among `trained_ids`.

        The file names count too, since they are the usual `sample_keys` of Trainer.
        """
        related_ids = self._read_related_ids()
        known_ids = set(trained_ids).union(*(related_ids.get(i, ()) for i in trained_ids))
        trained_groups = {
            sample.group
            for sample in samples
            if not known_ids.isdisjoint(_compute_ids(sample))
            or not known_ids.isdisjoint(map(compute_sample_id, (sample.name, sample.path.name)))
        }
        return [sample for sample in samples if sample.group not in trained_groups]

    def _read_related_ids(self) -> dict[int, frozenset[int]]:
        if not self._path.exists():
            return {}
        return read_tensor_file(self._path, RelatedIds)[0].by_sample_id


def _compute_ids(sample: Sample) -> frozenset[int]:
    """Return the IDs that recognize this image or its patient in any later label file."""
    keys = [sample.key, sample.group, f"pixels {sample.digest}"]
    if sample.header_id:
        keys.append(f"header {sample.header_id}")
    return frozenset(map(compute_sample_id, keys))
