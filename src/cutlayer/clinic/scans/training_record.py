"""Which pixels and patients stand behind the sample IDs that a schedule or a model has trained.

Short patient IDs can be guessed from their hashes, so these stay in the state directory and never
enter a model file.
"""

from collections import defaultdict
from collections.abc import Sequence, Set
from dataclasses import replace
from pathlib import Path

import filelock
import msgspec

from cutlayer.clinic.checkpoint import CheckpointStore
from cutlayer.clinic.scans.image_digests import ImageDigests
from cutlayer.clinic.scans.patients import normalize_patient_id
from cutlayer.clinic.scans.samples import Inventory, Sample, split_by_patient
from cutlayer.clinic.schedule import compute_sample_id, compute_sample_ids
from cutlayer.clinic.tensor_file import read_tensor_file, write_tensor_file
from cutlayer.protocol.errors import ConfigurationError


class UnknownTrainingSetError(ConfigurationError):
    """No patient is known to be untrained."""


class RelatedIds(msgspec.Struct, frozen=True):
    """For each sample ID, the hashes of the sample's pixels and patient. No entry is ever removed.

    The entries are in the order of their first split. `is_held_out` overrides the split for the
    hashes of patients whose IDs have changed.
    `held_out_ids` has the hashes of every sample that was ever held out. Release 0.5.0 wrote only
    the sample IDs of the latest holdout there, and release 0.4.0 wrote neither field.
    `has_held_out_pixels` is false until a later release has added to the record.
    """

    by_sample_id: dict[int, frozenset[int]]
    is_held_out: dict[int, bool] = {}
    held_out_ids: frozenset[int] = frozenset()
    has_held_out_pixels: bool = False

    def merge(self, newer: "RelatedIds") -> "RelatedIds":
        by_sample_id = dict(self.by_sample_id)
        for sample_id, ids in newer.by_sample_id.items():
            by_sample_id[sample_id] = ids.union(by_sample_id.get(sample_id, ()))
        return RelatedIds(
            by_sample_id,
            self.is_held_out | newer.is_held_out,
            self.held_out_ids | newer.held_out_ids,
            self.has_held_out_pixels or newer.has_held_out_pixels,
        )

    def identify_samples(self, samples: Sequence[Sample], *known_id_sets: Set[int]) -> list[int]:
        """Return the sample IDs. A renamed file gets the ID that its pixels had before.

        An ID of an earlier set of `known_id_sets` has priority, and no ID is returned twice.
        """
        own_ids = compute_sample_ids(sample.key for sample in samples)
        assigned_ids: dict[int, int] = {}
        for known_ids in known_id_sets:
            for index, own_id in enumerate(own_ids):
                if own_id in known_ids:
                    assigned_ids.setdefault(index, own_id)
            free_ids = defaultdict(list)
            for sample_id in sorted(known_ids - set(assigned_ids.values()), reverse=True):
                for related_id in self.by_sample_id.get(sample_id, ()):
                    free_ids[related_id].append(sample_id)
            for index, sample in enumerate(samples):
                if index not in assigned_ids and (ids := free_ids.get(_compute_pixel_id(sample))):
                    assigned_ids[index] = ids.pop()
        return [assigned_ids.get(index, own_id) for index, own_id in enumerate(own_ids)]

    def select_untrained(self, samples: Sequence[Sample], trained_ids: Set[int]) -> list[Sample]:
        known_ids = set(trained_ids).union(*(self.by_sample_id.get(i, ()) for i in trained_ids))
        trained_groups = {
            sample.group
            for sample in samples
            if not known_ids.isdisjoint(map(compute_sample_id, _list_lookup_keys(sample)))
        }
        # An image without a patient can belong to any patient of its row.
        trained_studies = {each.study for each in samples if each.group in trained_groups} - {""}
        return [
            sample
            for sample in samples
            if sample.group not in trained_groups
            and (sample.patient or sample.study not in trained_studies)
        ]

    def compute_overrides(
        self, samples: Sequence[Sample], fraction: float, trained_ids: Set[int]
    ) -> dict[int, bool]:
        """Return `is_held_out`, with the entries that keep regrouped `samples` in their part."""
        overrides, untrained = dict(self.is_held_out), self.select_untrained(samples, trained_ids)
        for sample in untrained:
            group_id = _compute_group_id(sample)
            if _compute_pixel_id(sample) in self.held_out_ids and group_id not in self.held_out_ids:
                overrides[group_id] = True
        sample_ids = self.identify_samples(samples, trained_ids)
        if regrouped := {
            sample_id: sample
            for sample, sample_id in zip(samples, sample_ids, strict=True)
            if sample_id in trained_ids and self._is_regrouped(sample, sample_id)
        }:
            earlier_ids = self.held_out_ids or _find_holdout_of_files(samples, fraction)
            trained_groups = set(map(_compute_group_id, set(samples).difference(untrained)))
            overrides |= dict.fromkeys(trained_groups, False)
            for sample in untrained:
                if not earlier_ids.isdisjoint(_compute_key_ids(sample)):
                    overrides[_compute_group_id(sample)] = True
            if any(compute_sample_id(each.key) != i for i, each in regrouped.items()):
                overrides |= dict.fromkeys(self._find_unnamed_holdout(samples, untrained), True)
        return overrides

    def _find_unnamed_holdout(
        self, samples: Sequence[Sample], untrained: Sequence[Sample]
    ) -> list[int]:
        """Return a group ID for each held-out file of release 0.5.0 whose earlier name is lost.

        Such files are those whose pixels were never in training. New files look the same, so
        among more of them the ranks of `split_by_patient` decide.
        """
        pixel_ids = map(_compute_pixel_id, samples)
        if self.has_held_out_pixels or not self.held_out_ids.isdisjoint(pixel_ids):
            return []
        lost_ids = self.held_out_ids.difference(*map(_compute_key_ids, samples))
        known_ids = self.held_out_ids.union(*self.by_sample_id.values())
        group_ids = [
            _compute_group_id(sample)
            for sample in untrained
            if known_ids.isdisjoint({_compute_pixel_id(sample), *_compute_key_ids(sample)})
        ]
        return sorted(group_ids)[: len(lost_ids)]

    def find_renamed_holdout(self, samples: Sequence[Sample], fraction: float) -> set[int]:
        """Return the group IDs of the files without a patient that their first names hold out."""
        first_ids: dict[int, int] = {}
        for sample_id, related_ids in reversed(self.by_sample_id.items()):
            first_ids |= dict.fromkeys(related_ids, sample_id)
        group_ids = set()
        for sample in samples:
            group_id = _compute_group_id(sample)
            first_id = first_ids.get(_compute_pixel_id(sample), group_id)
            # A sample ID is the upper 63 bits of the file's rank in `split_by_patient`.
            if sample.group == sample.key and first_id != group_id and first_id < fraction * 2**63:
                group_ids.add(group_id)
        return group_ids

    def _is_regrouped(self, sample: Sample, sample_id: int) -> bool:
        known_ids = self.by_sample_id.get(sample_id, frozenset())
        group_id = _compute_group_id(sample)
        if sample.group == sample.key and group_id not in self.is_held_out:
            # The key is always recorded, so only a further ID reveals an earlier study or patient.
            return known_ids != _compute_ids(sample)
        return group_id not in known_ids


class TrainingRecord:
    """Adding a sample does not make it count as trained. `train` and `finetune` may add at once."""

    def __init__(self, state_directory: Path) -> None:
        self._path = state_directory / "related-ids.safetensors"
        self._lock = filelock.FileLock(self._path.with_suffix(".lock"), mode=0o600)
        self._store = CheckpointStore(state_directory)

    def split_samples(
        self, samples: Sequence[Sample], fraction: float, trained_ids: Set[int], *, save: bool
    ) -> tuple[list[Sample], list[Sample]]:
        """Return the training and the held-out samples. With `save`, add both.

        New or respelled patient IDs and new file names move no patient to the other part.
        """
        with self._lock:
            stored = self._read_related_ids()
            overrides = stored.compute_overrides(samples, fraction, trained_ids)
            held_out_groups = set(map(_compute_group_id, split_by_patient(samples, fraction)[1]))
            renamed_groups = stored.find_renamed_holdout(samples, fraction) if overrides else ()
            decisions = overrides | dict.fromkeys(overrides.keys() & renamed_groups, True)
            training: list[Sample] = []
            held_out: list[Sample] = []
            for sample, group_id in zip(samples, map(_compute_group_id, samples), strict=True):
                is_held_out = fraction > 0 and decisions.get(group_id, group_id in held_out_groups)
                (held_out if is_held_out else training).append(sample)
            if save:
                related_ids = list(map(_compute_ids, training))
                by_sample_id: dict[int, frozenset[int]] = {}
                # `finetune` records the IDs of the current names, and `train` the earlier ones.
                for known_ids in (frozenset(), trained_ids):
                    sample_ids = stored.identify_samples(training, known_ids)
                    by_sample_id.update(zip(sample_ids, related_ids, strict=True))
                held_out_ids = frozenset[int]().union(*map(_compute_ids, held_out))
                added = RelatedIds(by_sample_id, overrides, held_out_ids, has_held_out_pixels=True)
                self._add_related_ids(stored, added)
        return training, held_out

    def identify_samples(self, samples: Sequence[Sample]) -> list[int]:
        """Return the IDs under which the schedule has `samples`, or will have them."""
        schedule = self._store.read_schedule()
        return self._read_related_ids().identify_samples(
            samples,
            schedule.sample_ids if schedule else frozenset(),
            self._store.read_trained_ids(),
        )

    def select_untrained(self, samples: Sequence[Sample], trained_ids: Set[int]) -> list[Sample]:
        """Return the samples of the patients of whom no image is among `trained_ids`.

        If `trained_ids` can be incomplete, only patients that were always held out qualify.
        Raises UnknownTrainingSetError if not even those do.
        """
        if self._store.read_origin().unknown_digest:
            raise UnknownTrainingSetError(
                "no score is known to be a held-out one: --head-weights was a checkpoint outside "
                "its state directory, which records the trained patients; run `cutlayer train` "
                "once with --head-weights OLD_STATE/training/head.safetensors, or pass a separate "
                "test set to `cutlayer evaluate --all`"
            )
        stored = self._read_related_ids()
        if unknown_ids := trained_ids - stored.by_sample_id.keys() - self._store.read_trained_ids():
            _require_samples(samples, unknown_ids, self._path.parent)
        if not self._store.is_record_incomplete():
            return stored.select_untrained(samples, trained_ids)
        untrained = stored.select_untrained(samples, trained_ids | stored.by_sample_id.keys())
        held_out_groups = {
            sample.group
            for sample in untrained
            if not stored.held_out_ids.isdisjoint(_compute_ids(sample) | _compute_key_ids(sample))
        }
        return [sample for sample in untrained if sample.group in held_out_groups]

    def select_scorable_samples(self, inventory: Inventory, trained_ids: Set[int]) -> list[Sample]:
        """Like `select_untrained`, but a skipped or unselected row reveals a patient too."""
        samples = inventory.samples
        untrained = self.select_untrained(samples, trained_ids)
        listed_ids = set(compute_sample_ids(sample.key for sample in samples))
        if trained_ids <= listed_ids and not self._store.is_record_incomplete():
            return untrained
        images = [*samples, *inventory.load_unused_images(untrained)]
        groups = {image.group for image in self.select_untrained(images, trained_ids)}
        return [sample for sample in untrained if sample.group in groups]

    def import_record(self, state_directory: Path) -> None:
        """Add the record of another state directory, whose head this one continues."""
        ImageDigests(self._path.parent).add_digests(ImageDigests(state_directory).read_digests())
        imported = TrainingRecord(state_directory)._read_related_ids()
        with self._lock:
            self._add_related_ids(self._read_related_ids(), imported)

    def _add_related_ids(self, stored: RelatedIds, added: RelatedIds) -> None:
        if (updated := stored.merge(added)) != stored:
            write_tensor_file(self._path, updated, {})

    def _read_related_ids(self) -> RelatedIds:
        if not self._path.exists():
            return RelatedIds({})
        return read_tensor_file(self._path, RelatedIds)[0]


def _require_samples(samples: Sequence[Sample], sample_ids: Set[int], state: Path) -> None:
    """Without an entry in `by_sample_id`, only a sample's own row reveals its patient."""
    listed_ids = {compute_sample_id(key) for each in samples for key in _list_lookup_keys(each)}
    if missing_ids := sample_ids - listed_ids:
        raise UnknownTrainingSetError(
            f"the trained patients are unknown: the head has trained on {len(missing_ids)} images "
            f"that neither --state {state} records nor --labels names; pass the state directory "
            "of that training, or pass a separate test set to `cutlayer evaluate --all`"
        )


def _find_holdout_of_files(samples: Sequence[Sample], fraction: float) -> set[int]:
    """Return the IDs of the samples that are held out if no patient column is read."""
    files = [replace(sample, patient=sample.file_patient, study="") for sample in samples]
    _, held_out = split_by_patient(files, fraction)
    return {compute_sample_id(sample.key) for sample in held_out}


def _compute_group_id(sample: Sample) -> int:
    return compute_sample_id(sample.group)


def _compute_pixel_id(sample: Sample) -> int:
    return compute_sample_id(f"pixels {sample.digest}")


def _compute_key_ids(sample: Sample) -> set[int]:
    names = (sample.path.name, *sample.other_names)
    return {compute_sample_id(sample.format_key(name)) for name in names}


def _compute_ids(sample: Sample) -> frozenset[int]:
    """Return the IDs that recognize this image or its patient in any later label file."""
    keys = _list_keys(sample)
    if sample.ambiguous_id:
        keys.append(f"ambiguous header {sample.ambiguous_id}")
    return frozenset(map(compute_sample_id, keys))


def _list_keys(sample: Sample) -> list[str]:
    keys = [sample.key, sample.group, f"pixels {sample.digest}"]
    return [*keys, f"header {sample.header_id}"] if sample.header_id else keys


def _list_lookup_keys(sample: Sample) -> list[str]:
    """The file names count too, since they are the usual `sample_keys` of Trainer.

    An ambiguous PatientID matches if the other label file shows that it identifies a patient.
    """
    keys = [*_list_keys(sample), sample.name, sample.path.name]
    if sample.header_id:
        keys.append(f"ambiguous header {sample.header_id}")
    if header_id := sample.ambiguous_id:
        keys += [f"header {header_id}", f"patient {normalize_patient_id(header_id)}"]
    return keys
