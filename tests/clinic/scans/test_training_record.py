"""No patient is on both sides of the holdout, whatever happens to files and label files."""

import contextlib
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from cutlayer.clinic.scans import image_cache
from cutlayer.clinic.scans.images import decode_image
from cutlayer.clinic.scans.patients import PatientIds, assign_patients
from cutlayer.clinic.scans.samples import Sample, split_by_patient
from cutlayer.clinic.scans.training_record import RelatedIds, TrainingRecord
from cutlayer.clinic.schedule import compute_sample_ids
from cutlayer.clinic.tensor_file import read_tensor_file, write_tensor_file
from tests.clinic.scans.test_samples import cache, collect, decoded_paths  # noqa: F401
from tests.scan_files import write_dicom, write_png


@pytest.fixture
def collect_rows(tmp_path, cache):  # noqa: F811
    return lambda cells: collect(tmp_path, cache, [f"{cell},x" for cell in cells]).samples


def write_film(path, seed, patient_id):
    path.parent.mkdir(parents=True, exist_ok=True)
    pixels = np.random.default_rng(seed).integers(4096, size=(8, 8), dtype="u2")
    write_dicom(path, pixels, PatientID=patient_id)


def get_ids(samples):
    return set(compute_sample_ids(sample.key for sample in samples))


def get_digests(samples):
    return {sample.digest for sample in samples}


def create_anonymous_samples(count):
    return [Sample(f"{i}.png", Path(f"{i}.png"), 0, f"digest-{i}", "") for i in range(count)]


@pytest.mark.parametrize("change", ["deleted cache", "moved file", "imported head", "other film"])
def test_image_keeps_its_id_with_a_new_decoder_and_an_empty_cache(
    tmp_path, collect_rows, monkeypatch, change
):
    path, state_directory = write_png(tmp_path / "a.png"), tmp_path
    samples, record = collect_rows(["a.png"]), TrainingRecord(tmp_path)
    record.split_samples(samples, 0, set(), save=True)

    def decode_as_negatives(paths, image_size):
        images = (decode_image(each, image_size) for each in paths)
        return (replace(image, pixels=~image.pixels) for image in images)

    monkeypatch.setattr(image_cache, "decode_images", decode_as_negatives)
    if change == "moved file":
        (tmp_path / "moved").mkdir()
        path = path.rename(tmp_path / "moved/a.png")
    elif change == "imported head":
        (state_directory := tmp_path / "new-state").mkdir()
        (record := TrainingRecord(state_directory)).import_record(tmp_path)
    elif change == "other film":
        write_png(path, seed=1)
    with contextlib.closing(image_cache.ImageCache(state_directory / "new-cache", 8)) as new_cache:
        new_samples = collect(tmp_path, new_cache, [f"{path.relative_to(tmp_path)},x"]).samples
    assert (get_ids(new_samples) == get_ids(samples)) == (change != "other film")
    assert len(record.select_untrained(new_samples, get_ids(samples))) == (change == "other film")


@pytest.mark.parametrize("has_earlier_split", [False, True])
def test_dicom_file_and_its_rendering_stay_on_one_side(tmp_path, collect_rows, has_earlier_split):
    for index in range(60):
        write_film(tmp_path / f"study{index}/film.dcm", index, f"P{index}")
        write_png(tmp_path / f"study{index}/rendering.png", index)
    samples = collect_rows(f"study{index}" for index in range(60))
    record, trained = TrainingRecord(tmp_path), []
    if has_earlier_split:  # Release 0.5.0 gave the rendering no patient.
        earlier = [replace(sample, patient=sample.file_patient) for sample in samples]
        trained, _ = record.split_samples(earlier, 0.4, set(), save=True)
    untrained = record.select_untrained(samples, get_ids(trained))
    training, held_out = record.split_samples(samples, 0.4, get_ids(trained), save=True)
    assert held_out and {s.study for s in held_out}.isdisjoint(s.study for s in training + trained)
    assert untrained == (held_out if has_earlier_split else samples)


@pytest.mark.parametrize(
    ("name", "cell", "expected"),
    [
        ("many/a.dcm.jpg", "many", "A"),
        ("many/a.png", "many/a.png", "A"),
        ("many/c/other.png", "many", "C"),
        ("many/other.png", "many", ""),
        ("patient01/other.png", "patient01/other.png", "D"),
        ("patient02/other.png", "patient02/other.png", "patient02"),
    ],
)
def test_image_without_an_id_gets_the_only_patient_of_its_scope(name, cell, expected):
    names = ["many/a.dcm", "many/b.dcm", "many/c/1", "patient01/d", name]
    stated_ids = [PatientIds("", header_id) for header_id in (*"ABCD", "")]
    cells = ["many", "many", "many", "patient01/d", cell]
    assert assign_patients(names, stated_ids, cells)[-1].patient == expected


def test_image_of_an_unknown_patient_is_not_scored_if_its_row_was_trained(tmp_path):
    samples = [
        Sample(n, Path(n), 0, n, p, study="row") for n, p in zip("abc", ("A", "B", ""), strict=True)
    ]
    assert TrainingRecord(tmp_path).select_untrained(samples, get_ids(samples[:1])) == [samples[1]]


@pytest.mark.parametrize(
    ("trained_names", "scored_names", "expected"),
    [("ac", "b", []), ("a", "bc", ["c"]), ("a", "b", ["b"])],
    ids=["one_scored_patient", "one_trained_patient", "anonymizer"],
)
def test_patient_is_recognized_in_a_label_file_of_one_patient(
    tmp_path, collect_rows, trained_names, scored_names, expected
):
    for seed, (name, patient_id) in enumerate(zip("abc", ("P7", "P7", "P8"), strict=True)):
        write_film(tmp_path / name, seed, patient_id)
    record = TrainingRecord(tmp_path)
    trained, _ = record.split_samples(collect_rows(trained_names), 0, set(), save=True)
    untrained = record.select_untrained(collect_rows(scored_names), get_ids(trained))
    assert [sample.name for sample in untrained] == expected


def test_split_of_a_subset_keeps_the_other_held_out_images(tmp_path):
    record, samples = TrainingRecord(tmp_path), create_anonymous_samples(300)
    training, held_out = record.split_samples(samples, 0.2, set(), save=True)
    record.split_samples(samples[:50], 0.1, get_ids(training), save=True)
    named = [replace(sample, patient=sample.name) for sample in samples]
    _, later = record.split_samples(named, 0.2, get_ids(training), save=True)
    assert get_digests(later) == get_digests(held_out)


def test_holdout_can_still_be_lowered(tmp_path):
    record, samples = TrainingRecord(tmp_path), create_anonymous_samples(300)
    training, _ = record.split_samples(samples, 0.4, set(), save=True)
    later = record.split_samples(samples, 0.1, get_ids(training), save=True)
    assert later == split_by_patient(samples, 0.1)


@pytest.mark.parametrize("renamed_part", ["all", "held out"])
def test_renamed_files_keep_their_side(tmp_path, renamed_part):
    record, samples = TrainingRecord(tmp_path), create_anonymous_samples(300)
    training, held_out = record.split_samples(samples, 0.2, set(), save=True)
    for prefix in ("first-", "second-"):
        renamed = [
            replace(each, path=Path(prefix + each.name))
            if renamed_part == "all" or each in held_out
            else each
            for each in samples
        ]
        _, later = record.split_samples(renamed, 0.2, get_ids(training), save=True)
        assert get_digests(later) == get_digests(held_out)


@pytest.mark.parametrize("fraction", [0.2, 0.5])
def test_new_head_splits_renamed_files_by_their_first_names(tmp_path, fraction):
    record, samples = TrainingRecord(tmp_path), create_anonymous_samples(300)
    training, _ = record.split_samples(samples, 0.2, set(), save=True)
    for prefix in ("first-", "second-"):
        renamed = [replace(each, path=Path(prefix + each.name)) for each in samples]
        record.split_samples(renamed, 0.2, get_ids(training), save=True)
    trained_ids = set()
    for _ in range(2):
        training, held_out = record.split_samples(renamed, fraction, trained_ids, save=True)
        assert get_digests(held_out) == get_digests(split_by_patient(samples, fraction)[1])
        trained_ids = get_ids(training)


def test_holdout_of_release_0_5_0_survives_a_renaming(tmp_path, collect_rows):
    paths = [write_png(tmp_path / f"{index}.png", index) for index in range(60)]
    record, samples = TrainingRecord(tmp_path), collect_rows(path.name for path in paths)
    training, held_out = record.split_samples(samples, 0.3, set(), save=True)
    record_path = tmp_path / "related-ids.safetensors"
    by_sample_id = read_tensor_file(record_path, RelatedIds)[0].by_sample_id
    write_tensor_file(record_path, RelatedIds(by_sample_id, {}, frozenset(get_ids(held_out))), {})
    renamed = collect_rows([path.rename(tmp_path / f"new-{path.name}").name for path in paths])
    _, later = record.split_samples(renamed, 0.3, get_ids(training), save=True)
    assert get_digests(later) == get_digests(held_out)


@pytest.mark.parametrize("new_count", [0, 100])
def test_holdout_of_release_0_5_0_survives_a_renaming_without_the_image_cache(tmp_path, new_count):
    def rename_samples(count, prefix):
        samples = create_anonymous_samples(count)
        return [replace(each, path=Path(prefix + each.name)) for each in samples]

    record, record_path = TrainingRecord(tmp_path), tmp_path / "related-ids.safetensors"
    training, held_out = record.split_samples(rename_samples(200, ""), 0.2, set(), save=True)
    by_sample_id = read_tensor_file(record_path, RelatedIds)[0].by_sample_id
    write_tensor_file(record_path, RelatedIds(by_sample_id, {}, frozenset(get_ids(held_out))), {})
    renamed = rename_samples(200 + new_count, "new-")
    later_training, later = record.split_samples(renamed, 0.2, get_ids(training), save=True)
    assert get_digests(training) <= get_digests(later_training)
    assert len(later) == len(held_out)
    # Further files are split as usual, whatever happens to the names and the holdout.
    others = [s for s in rename_samples(400, "last-") if s.digest not in get_digests(later)]
    added = [each for each in later_training if each.digest not in get_digests(training)]
    _, last = record.split_samples(others, 0.2, get_ids(training + added), save=False)
    assert last == split_by_patient(others[200 + new_count - len(later) :], 0.2)[1]


def test_copies_of_an_image_keep_distinct_ids_after_a_renaming(tmp_path):
    def create_copies(names):
        return [Sample(name, Path(name), 0, "digest", "P1") for name in names]

    TrainingRecord(tmp_path).split_samples(create_copies("aab"), 0, set(), save=True)
    stored = read_tensor_file(tmp_path / "related-ids.safetensors", RelatedIds)[0]
    known_ids = get_ids(create_copies("aab"))
    ids = stored.identify_samples(create_copies("xbyz"), known_ids)
    assert set(ids[:3]) == known_ids and {ids[3]} == get_ids(create_copies("z"))
    assert {ids[1]} == get_ids(create_copies("b"))
