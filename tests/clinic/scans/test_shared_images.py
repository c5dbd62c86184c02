import csv

import openpyxl
import pytest

from cutlayer.clinic.scans.class_coverage import describe_class_losses
from cutlayer.clinic.scans.image_directory import ImageDirectory
from cutlayer.clinic.scans.labels import LabelOptions, read_labels
from cutlayer.clinic.scans.samples import collect_samples
from tests.clinic.scans.test_samples import cache, decoded_paths  # noqa: F401
from tests.scan_files import write_png

FILM_COUNTS = {"P1": 2, "one": 1, "two": 2, "pair": 2, "four": 4}
ALL_FORMATS = pytest.mark.parametrize("file_format", ["merged.csv", "merged.xlsx", "written.csv"])


@pytest.fixture
def collect(tmp_path, cache):  # noqa: F811
    for name, film_count in FILM_COUNTS.items():
        for index in range(film_count):
            write_png(tmp_path / "images" / name / f"IM{index}.png")

    def collect_rows(rows, file_format="written.csv", conditions=()):
        """The merged formats merge the image cell over the first two rows."""
        workbook, path = openpyxl.Workbook(), tmp_path / file_format
        for row in rows:
            workbook.active.append(row.split(","))
        if path.stem == "merged":
            workbook.active.merge_cells("A2:A3")
        if path.suffix == ".xlsx":
            workbook.save(path)
        else:
            with path.open("w") as file:
                csv.writer(file).writerows(workbook.active.values)
        options = LabelOptions(unreported="negative", conditions=conditions)
        label_file = read_labels(path, ("Edema", "Effusion"), True, options)
        return collect_samples(label_file, ImageDirectory(tmp_path / "images"), cache)

    return collect_rows


def assert_skipped(inventory, directory):
    assert [sample for sample in inventory.samples if sample.path.parent.name == directory] == []
    assert any(f"'{directory}/IM1.png'" in problem.message for problem in inventory.problems)


@ALL_FORMATS
@pytest.mark.parametrize("date_header", ["StudyDate", "Date", "note"])
@pytest.mark.parametrize(
    ("header", "first", "later"),
    [("Edema", "1", later) for later in ("1?", "2", "-1", "", "n/a")]
    + [("label", "Edema", later) for later in ("not read", "pending", "")],
)
def test_visit_without_a_valid_label_skips_the_patients_directory(
    collect, file_format, date_header, header, first, later
):
    rows = [f"P1,P1,2026-01-05,{first}", f"P1,P1,2026-02-09,{later}", f"two,P2,2026-01-05,{first}"]
    inventory = collect([f"image,patient,{date_header},{header}", *rows], file_format)
    assert_skipped(inventory, "P1")
    assert len(inventory.samples) == 2


@ALL_FORMATS
@pytest.mark.parametrize("later", ["Edema", "Effusion", "No Finding"])
def test_excluded_visit_skips_the_directory(collect, file_format, later):
    rows = ["image,StudyDate,label,age", "two,2026-01-05,Edema,17", f"two,2026-09-09,{later},18"]
    assert_skipped(collect(rows, file_format, ["age<18"]), "two")


@pytest.mark.parametrize(
    "rows",
    [
        ["image,Accession,label", "{},A1,Edema", "{},A2,Effusion"],
        ["image,Accession,reader,Edema", "{},A1,R1,0", "{},A2,R2,1"],
        ["image,Accession,Edema", "{},A1,", "absent,A2,1", "{},A3,1"],
        ["image,StudyDate,label", "{},2026-01-05,Edema", ",2026-02-09,"],
    ],
    ids=["findings", "readers", "earlier_visit", "date_alone"],
)
def test_labels_of_different_examinations_do_not_combine(collect, rows):
    assert_skipped(collect([row.format("two") for row in rows]), "two")
    assert len(collect([row.format("one") for row in rows]).samples) == 1


@pytest.mark.parametrize(
    "rows",
    [
        ["image,Edema", "{},1", ",0", "pair,1"],
        ["image,patient,Edema", "{},P1,1", ",,1?", "pair,P2,1"],
        ["image,Accession,label", "{},A1,Edema", ",A2,cancelled", "pair,A3,No Finding"],
        ["image,patient,Accession,Edema", "{},P1,A1,1", ",P1,A2,", "pair,P2,A3,1"],
    ],
)
def test_row_that_may_have_no_film_skips_only_a_directory_with_extra_films(collect, rows):
    assert_skipped(collect([row.format("four") for row in rows]), "four")
    assert len(collect([row.format("two") for row in rows]).samples) == 4


@pytest.mark.parametrize(
    ("rows", "conditions"),
    [
        (["label,present", "P1,P1,Edema,yes", "P1,P1,Effusion,no"], ["present=yes"]),
        (["reader,Edema", "P1,P1,R1,1", "P1,P1,R2,"], []),
        (["reader,date,Edema", "P1,P1,R1,2026-01-05,1", "P1,P1,R2,2026-02-09,0"], ["reader=R1"]),
        (["view,Edema", "P1,P1,PA,1", "P1,P1,AP,"], []),
        (["Accession,Edema", "P1,P1,A1,1", "P1,P1,A2,", "P1,P1,A2,1", "P1,P1,,"], []),
        (["Accession,label", "P1,P1,A1,Edema", "P1,P1,-,Effusion"], []),
        (["StudyDate,Edema", "P1,P1,2026-01-05,1", ",,March 2026,"], []),
        (["Date,Edema", "P1,P1,2026-01-05,1", ",,March 2026,"], []),
        (["Edema,note", "P1,P1,1,", ",,,checked", ",,12,"], []),
    ],
)
def test_further_rows_of_a_labelled_examination_skip_nothing(collect, rows, conditions):
    inventory = collect([f"image,patient,{rows[0]}", *rows[1:]], conditions=conditions)
    assert len(inventory.samples) == 2


@ALL_FORMATS
@pytest.mark.parametrize(("later", "is_refused"), [("", False), ("0", True), ("1?", True)])
def test_only_contradicting_visits_count_as_the_loss_of_a_class(
    collect, file_format, later, is_refused
):
    inventory = collect(["image,Accession,Edema", "four,A1,1", f"four,A2,{later}"], file_format)
    assert_skipped(inventory, "four")
    assert bool(describe_class_losses(inventory.listed_images, ["Edema"], True)) == is_refused


@pytest.mark.xfail(strict=True, reason="the row equals that of an examination without a film")
def test_unread_visit_in_a_directory_without_extra_films_skips_it(collect):
    assert_skipped(collect(["image,Accession,Edema", "two,A1,1", ",A2,", "pair,A3,1"]), "two")


@pytest.mark.xfail(strict=True, reason="the row equals a preliminary report of the same visit")
def test_excluded_visit_without_a_date_skips_the_directory(collect):
    rows = ["image,Edema,site", "two,1,north", "two,0,south"]
    assert_skipped(collect(rows, conditions=["site=north"]), "two")
