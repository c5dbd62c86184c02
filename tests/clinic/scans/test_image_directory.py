import os

import pytest

from cutlayer.clinic.scans.image_directory import ImageDirectory
from cutlayer.clinic.scans.problems import RowError

NAMES = ["a.png", "2024/Zoë.JPG", "00042.dcm", "1.2.840.5", "p1/view.jpg", "p2/view.jpg"]


@pytest.fixture
def directory(tmp_path):
    root = tmp_path / "train"
    for name in [*NAMES, "../a.png"]:
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).touch()
    (root / "link.png").symlink_to(tmp_path / "a.png")
    (root / "parent").symlink_to(tmp_path)
    os.mkfifo(root / "pipe.png")
    return ImageDirectory(root)


def test_only_regular_files_inside_are_listed(directory):
    assert sorted(directory.paths) == sorted(NAMES)


@pytest.mark.parametrize(
    ("reference", "expected"),
    [
        ("./a.png", "a.png"),
        ("{root}/a.png", "a.png"),
        ("zoe\u0308.jpg", "2024/Zoë.JPG"),
        ("p1\\view.jpg", "p1/view.jpg"),
        ("train/p2/view.jpg", "p2/view.jpg"),
        ("00042", "00042.dcm"),
        ("42", "00042.dcm"),
        ("42.0", "00042.dcm"),
        ("1.2.840.5", "1.2.840.5"),
    ],
)
def test_reference_finds_its_file(directory, tmp_path, reference, expected):
    assert directory.find_name(reference.format(root=tmp_path / "train")) == expected


@pytest.mark.parametrize(
    ("reference", "reason"),
    [
        ("../a.png", "outside_images"),
        ("p1\\..\\..\\a.png", "outside_images"),
        ("{root}/../a.png", "outside_images"),
        ("{root}-other/a.png", "outside_images"),
        ("C:\\scans\\a.png", "outside_images"),
        ("link.png", "outside_images"),
        ("parent/a.png", "missing_image"),
        ("valid/p2/view.jpg", "missing_image"),
        ("042", "missing_image"),
        ("1.2.840", "missing_image"),
        (".", "missing_image"),
        ("view.jpg", "ambiguous_image"),
    ],
)
def test_other_references_are_refused(directory, tmp_path, reference, reason):
    with pytest.raises(RowError) as error:
        directory.find_name(reference.format(root=tmp_path / "train"))
    assert error.value.reason == reason


def test_unreadable_directory_is_reported(directory, tmp_path, monkeypatch):
    def scan_directory(path, scandir=os.scandir):
        if path.name == "p1":
            raise PermissionError
        return scandir(path)

    with monkeypatch.context() as patch:
        patch.setattr(os, "scandir", scan_directory)
        listing = ImageDirectory(tmp_path / "train")
    assert listing.unreadable_directories == ["p1"]
    assert directory.paths.keys() - listing.paths.keys() == {"p1/view.jpg"}
