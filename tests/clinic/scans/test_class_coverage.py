import contextlib

import pytest

from cutlayer.clinic.scans import image_cache
from cutlayer.clinic.scans.class_coverage import describe_class_losses
from cutlayer.clinic.scans.image_directory import ImageDirectory
from cutlayer.clinic.scans.images import decode_image
from cutlayer.clinic.scans.labels import LabelOptions, read_labels
from cutlayer.clinic.scans.samples import collect_samples
from tests.scan_files import write_png

CLASSES = ("a", "b", "c", "d", "e", "f")


@pytest.fixture
def describe_losses(tmp_path, monkeypatch):
    monkeypatch.setattr(
        image_cache, "decode_images", lambda paths, size: (decode_image(p, size) for p in paths)
    )

    def describe_groups(groups, is_multilabel, header="label"):
        """Each group is (row count, label cells, state of the files)."""
        lines = [f"image,{header}"]
        for row_count, cells, file_state in groups:
            for _ in range(row_count):
                path = tmp_path / f"{len(lines)}.png"
                lines.append(f"{path.name},{cells}")
                if file_state == "valid":
                    write_png(path)
                elif file_state == "empty":
                    path.touch()
                elif file_state == "ambiguous":
                    for name in ("north", "south"):
                        write_png(tmp_path / name / path.name)
        (tmp_path / "labels.csv").write_text("\n".join(lines) + "\n")
        label_file = read_labels(tmp_path / "labels.csv", CLASSES, is_multilabel, LabelOptions())
        with contextlib.closing(image_cache.ImageCache(tmp_path / "cache", 8)) as cache:
            inventory = collect_samples(label_file, ImageDirectory(tmp_path), cache)
        return describe_class_losses(inventory.listed_images, CLASSES, is_multilabel)

    return describe_groups


@pytest.mark.parametrize("is_multilabel", [False, True])
@pytest.mark.parametrize(
    ("groups", "expected"),
    [
        ([(5, "b", "empty"), (14, "b", "valid")], "5 of 19 images of 'b' are skipped, 5 as not_an"),
        ([(5, "b", "missing"), (5, "b", "valid")], "5 as missing_image (row 32:"),
        ([(2, "b", "missing")], "2 of 2 images of 'b'"),
        ([(30, name, "missing") for name in CLASSES[1:]], "30 of 30 images of 'b'"),
        ([(5, "bb", "valid")], "5 as unknown_label (row 32: label 'bb'"),
        ([(5, "", "valid")], "may be healthy"),
    ],
)
def test_large_loss_names_its_cause(describe_losses, is_multilabel, groups, expected):
    assert expected in describe_losses([(30, "a", "valid"), *groups], is_multilabel)[0]


@pytest.mark.parametrize("is_multilabel", [False, True])
@pytest.mark.parametrize(
    "groups",
    [
        [(5, "b", "empty"), (15, "b", "valid")],
        [(4, "b", "empty"), (1, "b", "valid")],
        [(1, "b", "empty"), (1, "c", "missing"), (1, "typo", "valid")],
        [(90, "a", "missing"), (3, "b", "valid"), (40, "b", "missing"), (9, "c", "missing")],
    ],
)
def test_small_loss_or_sample_of_an_archive_is_accepted(describe_losses, is_multilabel, groups):
    assert describe_losses([(10, "a", "valid"), *groups], is_multilabel) == []


def test_unread_images_beside_a_healthy_class_are_accepted(describe_losses):
    groups = [(2, "a", "valid"), (2, "No Finding", "valid"), (20, "", "valid")]
    assert describe_losses(groups, is_multilabel=True) == []


def test_images_without_findings_are_a_class(describe_losses):
    (message,) = describe_losses([(9, "a", "valid"), (5, "No Finding", "empty")], True)
    assert "5 of 5 images of 'No Finding'" in message


def test_only_positive_is_unreadable(describe_losses):
    (message,) = describe_losses([(20, "0", "valid"), (1, "left apex", "valid")], True, "a")
    assert "column 'a' has 'left apex'" in message


def test_ambiguous_images_are_no_sign_of_a_larger_archive(describe_losses):
    groups = [(10, name, state) for name in "ab" for state in ("valid", "ambiguous")]
    assert "10 of 20 images of 'a' are skipped, 10 as ambig" in describe_losses(groups, False)[0]
