"""Which pixels and patients stand behind the sample IDs that a schedule or a model has trained.

Short patient IDs can be guessed from their hashes, so these stay in the state directory and never
enter a model file.
"""

from collections.abc import Sequence, Set
from dataclasses import replace
from pathlib import Path

import filelock
import msgspec

from cutlayer.clinic.scans.samples import Sample, split_by_patient
from cutlayer.clinic.schedule import compute_sample_id
from cutlayer.clinic.tensor_file import read_tensor_file, write_tensor_file


class RelatedIds(msgspec.Struct, frozen=True):
    """For each sample ID, the hashes of the sample's pixels and patient.

    `is_held_out` overrides the split for the hashes of patients whose IDs have changed.
    `held_out_ids` are the samples of the latest holdout. Release 0.4.0 wrote neither.
    """

    by_sample_id: dict[int, frozenset[int]]
    is_held_out: dict[int, bool] = {}
    held_out_ids: frozenset[int] = frozenset()


class TrainingRecord:
    """Adding a sample does not make it count as trained. `train` and `finetune` may add at once."""

    def __init__(self, state_directory: Path) -> None:
        self._path = state_directory / "related-ids.safetensors"

    def split_samples(
        self, samples: Sequence[Sample], fraction: float, trained_ids: Set[int], *, save: bool
    ) -> tuple[list[Sample], list[Sample]]:
        """Return the training and the held-out samples. With `save`, add the former.

        New or respelled patient IDs move no patient to the other part.
        """
        with filelock.FileLock(self._path.with_suffix(".lock"), mode=0o600):
            stored = self._read_related_ids()
            related_ids, overrides = dict(stored.by_sample_id), dict(stored.is_held_out)
            if any(
                _compute_group_id(sample) not in related_ids.get(sample_id, ())
                for sample in samples
                if (sample_id := compute_sample_id(sample.key)) in trained_ids
            ):
                earlier_ids = stored.held_out_ids or _find_holdout_of_files(samples, fraction)
                untrained = self.select_untrained(samples, trained_ids)
                trained_groups = set(map(_compute_group_id, set(samples).difference(untrained)))
                overrides |= dict.fromkeys(trained_groups, False)
                for sample in untrained:
                    if compute_sample_id(sample.key) in earlier_ids:
                        overrides[_compute_group_id(sample)] = True
            held_out_groups = set(map(_compute_group_id, split_by_patient(samples, fraction)[1]))
            training: list[Sample] = []
            held_out: list[Sample] = []
            for sample, group_id in zip(samples, map(_compute_group_id, samples), strict=True):
                is_held_out = fraction > 0 and overrides.get(group_id, group_id in held_out_groups)
                (held_out if is_held_out else training).append(sample)
            for sample in training:
                sample_id = compute_sample_id(sample.key)
                related_ids[sample_id] = _compute_ids(sample).union(related_ids.get(sample_id, ()))
            held_out_ids = frozenset(compute_sample_id(sample.key) for sample in held_out)
            if save and (updated := RelatedIds(related_ids, overrides, held_out_ids)) != stored:
                write_tensor_file(self._path, updated, {})
        return training, held_out

    def select_untrained(self, samples: Sequence[Sample], trained_ids: Set[int]) -> list[Sample]:
        """Return the samples of the patients of whom no image is among `trained_ids`.

        The file names count too, since they are the usual `sample_keys` of Trainer.
        """
        related_ids = self._read_related_ids().by_sample_id
        known_ids = set(trained_ids).union(*(related_ids.get(i, ()) for i in trained_ids))
        trained_groups = {
            sample.group
            for sample in samples
            if not known_ids.isdisjoint(_compute_ids(sample))
            or not known_ids.isdisjoint(map(compute_sample_id, (sample.name, sample.path.name)))
        }
        return [sample for sample in samples if sample.group not in trained_groups]

    def _read_related_ids(self) -> RelatedIds:
        if not self._path.exists():
            return RelatedIds({})
        return read_tensor_file(self._path, RelatedIds)[0]


def _find_holdout_of_files(samples: Sequence[Sample], fraction: float) -> set[int]:
    """Return the IDs of the samples that are held out if no patient column is read."""
    files = [replace(sample, patient=sample.file_patient, study="") for sample in samples]
    _, held_out = split_by_patient(files, fraction)
    return {compute_sample_id(sample.key) for sample in held_out}


def _compute_group_id(sample: Sample) -> int:
    return compute_sample_id(sample.group)


def _compute_ids(sample: Sample) -> frozenset[int]:
    """Return the IDs that recognize this image or its patient in any later label file."""
    keys = [sample.key, sample.group, f"pixels {sample.digest}"]
    if sample.header_id:
        keys.append(f"header {sample.header_id}")
    return frozenset(map(compute_sample_id, keys))
