import contextlib
import multiprocessing
import os
import re
import sqlite3
import stat
import types
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from cutlayer.clinic.leakage import sampling
from cutlayer.clinic.scans import decoder_pool, image_cache
from cutlayer.clinic.scans.headers import read_header
from cutlayer.clinic.scans.image_cache import ImageCache
from cutlayer.clinic.scans.image_directory import ImageDirectory
from cutlayer.clinic.scans.images import DecodeFailure, decode_image
from cutlayer.clinic.scans.labels import LabelOptions, read_labels
from cutlayer.clinic.scans.patients import PatientIds, assign_patients
from cutlayer.clinic.scans.samples import (
    Sample,
    collect_samples,
    split_by_patient,
)
from cutlayer.clinic.scans.training_record import RelatedIds, TrainingRecord
from cutlayer.clinic.schedule import compute_sample_ids
from cutlayer.clinic.tensor_file import read_tensor_file, write_tensor_file
from cutlayer.protocol.errors import ConfigurationError, FormatVersionError
from cutlayer.protocol.task import ClinicSettings
from tests.scan_files import write_dicom, write_png, write_report


@pytest.fixture
def decoded_paths(monkeypatch):
    """Decode in this process, and record which files were decoded."""
    recorded = []

    def decode_images(paths, image_size):
        recorded.extend(paths)
        return (decode_image(path, image_size) for path in paths)

    monkeypatch.setattr(image_cache, "decode_images", decode_images)
    return recorded


@pytest.fixture
def cache(tmp_path, decoded_paths):
    with contextlib.closing(ImageCache(tmp_path / "cache", 8)) as new_cache:
        yield new_cache


def test_every_skipped_row_has_a_number_and_a_reason(tmp_path, cache):
    images = tmp_path / "images"
    for name in ("b.png", "patient07/c.png", "unlisted.png"):
        write_png(images / name)
    write_dicom(images / "a.png", np.eye(8, dtype="u2"), PatientID="overridden")
    write_dicom(images / "d", np.eye(8, dtype="u2"), PatientID="from-header")
    write_report(images / "report")
    rows = ["a.png,0,P1", "A.PNG,0,P1", "b.png,0", "b,1", "c.png,1", "d,1", "report,0", "e.png,0"]
    (tmp_path / "labels.csv").write_text("\n".join(["image,label,patient", *rows]))
    label_file = read_labels(tmp_path / "labels.csv", ("x", "y"), False, LabelOptions())

    inventory = collect_samples(label_file, ImageDirectory(images), cache)

    assert [sample.patient for sample in inventory.samples] == ["P1", "patient07", "from-header"]
    assert inventory.count_classes(("x", "y")) == {"x": 1, "y": 2}
    assert [(problem.row, problem.reason) for problem in inventory.problems] == [
        (3, "duplicate_row"),
        (4, "conflicting_rows"),
        (5, "conflicting_rows"),
        (8, "not_an_image"),
        (9, "missing_image"),
    ]
    assert inventory.count_skipped()["unlisted_file"] == 1


def test_patient_id_that_all_files_share_is_ignored(tmp_path, cache):
    for name in "ab":
        write_dicom(tmp_path / name, np.eye(8, dtype="u2"), PatientID="Anonymous")
    (tmp_path / "labels.csv").write_text("image,label\na,0\nb,0")
    label_file = read_labels(tmp_path / "labels.csv", ("x",), False, LabelOptions())
    inventory = collect_samples(label_file, ImageDirectory(tmp_path), cache)
    assert len({sample.group for sample in inventory.samples}) == 2
    assert "no patient ID" in inventory.notes[1]


def collect(tmp_path, cache, rows):
    (tmp_path / "labels.csv").write_text("\n".join(["image,label,patient", *rows]))
    label_file = read_labels(tmp_path / "labels.csv", ("x", "y"), False, LabelOptions())
    return collect_samples(label_file, ImageDirectory(tmp_path), cache)


def test_a_misspelled_row_invalidates_the_other_rows_of_its_image(tmp_path, cache):
    write_png(tmp_path / "a.png")
    inventory = collect(tmp_path, cache, ["a.png,x", "a,yy"])
    assert [problem.reason for problem in inventory.problems] == [
        "conflicting_rows",
        "unknown_label",
    ]
    assert inventory.samples == []


def test_rows_agree_if_their_patient_ids_differ_only_in_format(tmp_path, cache):
    write_png(tmp_path / "a.png")
    inventory = collect(tmp_path, cache, ["a,x,0042", "a,x,42", "a,x,42.0"])
    assert (len(inventory.samples), inventory.count_skipped()["duplicate_row"]) == (1, 2)


def test_copies_of_an_image_are_pointed_out(tmp_path, cache):
    for name, seed in (("a", 0), ("b", 1), ("c", 0)):
        write_png(tmp_path / f"{name}.png", seed)
    note = collect(tmp_path, cache, ["a,x,1", "b,x,2", "c,y,3"]).notes[0]
    assert "1 images have the pixels of another, such as 'c.png' and 'a.png'" in note


@pytest.mark.parametrize(
    ("stated_ids", "expected"),
    [
        ([("7", "H1"), ("", "H1"), ("", "H2")], ["7", "7", "H2"]),
        ([("N/A", "H1"), ("-", "ANON"), ("", "Anonymized")], ["H1", "patient1", "patient2"]),
        ([("#N/A", ""), ("#DIV/0!", ""), ("#12", "")], ["patient0", "patient1", "#12"]),
        ([("7", "H1"), ("8", "H1"), ("", "H1"), ("", "H2")], ["7", "8", "patient2", "H2"]),
        ([("", "H1"), ("", "H1"), ("", "H2")], ["H1", "H1", "H2"]),
        ([("", "X17")] + [("", "123")] * 101, ["X17"] + [f"patient{i + 1}" for i in range(101)]),
    ],
)
def test_patients_come_from_the_ids_that_identify_somebody(stated_ids, expected):
    names = [f"patient{index}/scan" for index in range(len(stated_ids))]
    assigned = assign_patients(names, [PatientIds(*ids) for ids in stated_ids])
    assert [ids.patient for ids in assigned] == expected


def test_trained_patient_is_recognized_by_the_header_or_by_trainer_keys(tmp_path):
    record, trained = TrainingRecord(tmp_path), Sample("a", Path("a"), 0, "digest-a", "7", "H1")
    samples = [
        Sample(f"x/{name}", Path(name), 0, name, *ids)
        for name, ids in (("b", ("H1", "H1")), ("c", ("8", "7")), ("d", ("9",)), ("e", ("09",)))
    ]
    record.split_samples([trained, samples[1]], 0, set(), save=True)
    trained_ids = set(compute_sample_ids([trained.key, "d"]))
    assert record.select_untrained(samples, trained_ids) == [samples[1]]


def create_samples(patients):
    return [Sample("", Path(), 0, str(index), patient) for index, patient in enumerate(patients)]


def test_split_keeps_patients_whole_and_survives_new_rows_and_lost_zeros():
    training, held_out = split_by_patient(create_samples(f"{i % 500:05}" for i in range(2000)), 0.2)
    held_out_patients = {int(sample.patient) for sample in held_out}
    assert 70 < len(held_out_patients) < 130
    assert held_out_patients.isdisjoint(int(sample.patient) for sample in training)
    _, later = split_by_patient(create_samples(map(str, range(900, -1, -1))), 0.2)
    assert {int(sample.patient) for sample in later} & set(range(500)) == held_out_patients


@pytest.mark.parametrize(
    ("patients", "fraction", "expected"),
    [("ab", 0.001, [1, 1]), ("ab", 0.999, [1, 1]), ("aa", 0.5, [2, 0]), ("abc", 0, [3, 0])],
)
def test_small_split_has_training_samples(patients, fraction, expected):
    assert list(map(len, split_by_patient(create_samples(patients), fraction))) == expected


@pytest.mark.parametrize("has_header_ids", [True, False])
def test_new_patient_column_keeps_the_holdout(tmp_path, has_header_ids):
    record = TrainingRecord(tmp_path)
    before = [
        Sample(str(i), Path(str(i)), 0, str(i), *[f"H{i // 2}" * has_header_ids] * 3)
        for i in range(400)
    ]
    training, held_out = record.split_samples(before, 0.3, set(), save=True)
    trained_patients = {int(sample.name) // 2 for sample in training}
    expected = [s.name for s in held_out if int(s.name) // 2 not in trained_patients]
    path = tmp_path / "related-ids.safetensors"  # Reduce it to what release 0.4.0 wrote.
    write_tensor_file(path, RelatedIds(read_tensor_file(path, RelatedIds)[0].by_sample_id), {})
    for prefix in ("M", "M", "respelled-"):
        after = [replace(sample, patient=f"{prefix}{i // 2}") for i, sample in enumerate(before)]
        trained_ids = set(compute_sample_ids(sample.key for sample in training))
        training, held_out = record.split_samples(after, 0.3, trained_ids, save=True)
        assert [sample.name for sample in held_out] == expected != []


def test_cache_decodes_a_file_again_only_after_it_changed(tmp_path, cache, decoded_paths):
    path = write_png(tmp_path / "a.png", seed=1)
    first = cache.update([path])
    assert (cache.update([path]), len(decoded_paths)) == (first, 1)
    status = path.stat()
    while path.stat().st_ctime_ns == status.st_ctime_ns:
        os.utime(write_png(path, seed=2), ns=(status.st_atime_ns, status.st_mtime_ns))
    assert path.stat().st_size == status.st_size
    assert cache.update([path]) != first
    np.testing.assert_array_equal(cache.read_pixels(path), decode_image(path, 8).pixels)


def test_new_decoder_renews_the_pixels_and_keeps_the_digest(tmp_path, cache, monkeypatch):
    path = write_png(tmp_path / "a.png")
    first = cache.update([path])
    new_image = decode_image(write_png(tmp_path / "b.png", seed=1), 8)
    monkeypatch.setattr(image_cache, "DECODER_REVISION", 99)
    monkeypatch.setattr(image_cache, "decode_images", lambda paths, _: (new_image for _ in paths))
    assert cache.update([path]) == first
    np.testing.assert_array_equal(cache.read_pixels(path), new_image.pixels)


def remove_cached_inodes(tmp_path):
    """Reduce the signatures to those that release 0.5.0 wrote."""
    with (
        contextlib.closing(sqlite3.connect(tmp_path / "cache/images.sqlite")) as database,
        database,
    ):
        database.create_function(
            "remove_inode", 1, lambda text: re.sub(r" \d+(/\d+).*", r"\1", text)
        )
        for table in ("images", "headers"):
            database.execute(f"UPDATE {table} SET signature = remove_inode(signature)")


@pytest.mark.parametrize("has_cached_inodes", [True, False])
def test_cache_follows_directories_that_swap_names(tmp_path, cache, monkeypatch, has_cached_inodes):
    class EqualTimesPath(type(tmp_path)):
        def stat(self, **options):
            status = super().stat(**options)
            return types.SimpleNamespace(
                st_size=status.st_size, st_ino=status.st_ino, st_mtime_ns=1, st_ctime_ns=1
            )

    monkeypatch.setattr(image_cache, "read_headers", lambda paths: (read_header(p) for p in paths))
    paths = {name: EqualTimesPath(tmp_path / name / "film") for name in "ab"}
    for index, name in enumerate(paths):
        (tmp_path / name).mkdir()
        pixels = np.eye(8, k=index, dtype="u2") * 4000
        write_dicom(tmp_path / name / "film", pixels, PatientID=name, SOPInstanceUID="1.2.3")
    first, headers = cache.update(list(paths.values())), cache.read_headers(paths)
    if not has_cached_inodes:
        remove_cached_inodes(tmp_path)
    for source, target in ("ac", "ba", "cb"):
        (tmp_path / source).rename(tmp_path / target)
    assert cache.update([paths["a"]])[paths["a"]] == first[paths["b"]] != first[paths["a"]]
    assert cache.read_headers(paths)["a"] == headers["b"] != headers["a"]


def test_digest_of_an_earlier_decoder_survives_the_new_signature(tmp_path, cache, monkeypatch):
    path = write_png(tmp_path / "a.png")
    first = cache.update([path])
    new_image = decode_image(write_png(tmp_path / "b.png", seed=1), 8)
    monkeypatch.setattr(image_cache, "DECODER_REVISION", 99)
    monkeypatch.setattr(image_cache, "decode_images", lambda paths, _: (new_image for _ in paths))
    for _ in range(2):
        remove_cached_inodes(tmp_path)
        assert cache.update([path]) == first


def test_patient_id_of_several_patients_excludes_nobody():
    stated_ids = [PatientIds(str(index), f"XRAY{index % 2}") for index in range(4)]
    assert {ids.header_id for ids in assign_patients("abcd", stated_ids)} == {""}


def test_cache_is_private_and_erases_deleted_files(tmp_path, cache):
    path = write_png(tmp_path / "a.png")
    cache.update([path])
    pixels = cache.read_pixels(path).tobytes()
    for cache_path in [tmp_path / "cache", *(tmp_path / "cache").iterdir()]:
        assert stat.S_IMODE(cache_path.stat().st_mode) & 0o077 == 0
    path.unlink()
    cache.remove_deleted_files()
    with pytest.raises(ConfigurationError, match="deleted"):
        cache.read_pixels(path)
    cache.close()
    assert not any(pixels in file.read_bytes() for file in (tmp_path / "cache").iterdir())


def test_cache_of_another_format_or_a_damaged_one_names_the_fix(tmp_path):
    with contextlib.closing(sqlite3.connect(tmp_path / "images.sqlite")) as database:
        database.execute("PRAGMA user_version = 99")
    with pytest.raises(FormatVersionError, match="delete"):
        ImageCache(tmp_path, 8)
    (tmp_path / "images.sqlite").write_bytes(b"damaged" * 100)
    with pytest.raises(ConfigurationError, match="delete"):
        ImageCache(tmp_path, 8)


@pytest.mark.parametrize("consumer", ["cache", "sample"])
def test_failed_consumer_stops_its_decoder_processes(tmp_path, monkeypatch, consumer):
    def interrupt_consumer(*arguments):
        raise RuntimeError

    def consume_images():
        if consumer == "sample":
            next(sampling.sample_images(ImageDirectory(path.parent), ClinicSettings(), {}))
        with contextlib.closing(ImageCache(tmp_path / "cache", 8)) as cache:
            cache.update([path])

    path = write_png(tmp_path / "images" / "a.png")
    monkeypatch.setattr(image_cache, "_encode_pixels", interrupt_consumer)
    monkeypatch.setattr(sampling, "preprocess_pixels", interrupt_consumer)
    earlier_children = set(multiprocessing.active_children())
    with pytest.raises(RuntimeError) as failure:
        consume_images()
    assert failure.traceback  # It keeps the consumer's frame, and so the generator, alive.
    assert set(multiprocessing.active_children()) <= earlier_children


class CrashingPath:
    """Ends the process that opens it, as a native decoder's segmentation fault would."""

    def __reduce__(self):
        return os._exit, (1,)


def test_decoder_crash_skips_only_its_file(tmp_path):
    paths = [write_png(tmp_path / "a.png")] * 40
    paths[20] = CrashingPath()
    results = list(decoder_pool.decode_images(paths, 8))
    failures = [index for index, result in enumerate(results) if isinstance(result, DecodeFailure)]
    assert (len(results), failures) == (40, [20])


@pytest.mark.parametrize(
    ("rows", "expected"),
    [
        (["a,x,7", "a.png,y,07", "a,x,7"], [((1, 1), "7")]),
        (["a,x,", "a,y,7"], [((1, 1), "7")]),
        (["a,ignored,7", "a,y,7"], [((0, 1), "7")]),
        (["a,No Finding,7", "a,y,7"], []),
        (["a,x,7", "a,y,8"], []),
        (["a,x|y,7", "a,y,7"], []),
        (["a,x,7", "a,yy,7"], []),
        (["a,x,7", ",y,"], []),
        (["a,x,7", "a,y,7,extra"], []),
        (["a,x,7", ",Total: 1,"], [((1, 0), "7")]),
    ],
)
def test_rows_of_one_finding_each_are_merged_unless_they_contradict(
    tmp_path, cache, rows, expected
):
    write_png(tmp_path / "a.png")
    (tmp_path / "labels.csv").write_text("\n".join(["image,label,patient", *rows]))
    options = LabelOptions(aliases={"ignored": ""}, unreported="negative")
    label_file = read_labels(tmp_path / "labels.csv", ("x", "y"), True, options)
    samples = collect_samples(label_file, ImageDirectory(tmp_path), cache).samples
    assert [(sample.label, sample.patient) for sample in samples] == expected


@pytest.mark.parametrize("column", ["pixels", "digest", "patient"])
def test_damaged_cache_row_is_read_from_the_image_again(tmp_path, cache, column):
    paths = {name: tmp_path / name for name in "ab"}
    for index, (name, path) in enumerate(paths.items()):
        pixels = np.eye(8, k=index, dtype="u2") * 4000
        write_dicom(path, pixels, PatientID=name, AccessionNumber=name)
    path, images = paths["a"], cache.update(list(paths.values()))
    pixels, headers = cache.read_pixels(path), cache.read_headers(paths)
    assert headers["a"] != headers["b"]
    with (
        contextlib.closing(sqlite3.connect(tmp_path / "cache/images.sqlite")) as database,
        database,
    ):
        for table, name in (("images", column), ("headers", "content")):
            database.execute(
                f"UPDATE {table} SET {name} = (SELECT {name} FROM {table} WHERE path = ?)",
                [os.fsencode(paths["b"])],
            )
    assert cache.update(list(paths.values())) == images
    assert cache.read_headers(paths) == headers
    np.testing.assert_array_equal(cache.read_pixels(path), pixels)
