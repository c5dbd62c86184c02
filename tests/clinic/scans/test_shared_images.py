import csv

import numpy as np
import openpyxl
import pytest

from cutlayer.clinic.scans.class_coverage import describe_class_losses
from cutlayer.clinic.scans.image_directory import ImageDirectory
from cutlayer.clinic.scans.labels import LabelOptions, read_labels
from cutlayer.clinic.scans.samples import collect_samples
from tests.clinic.scans.test_samples import cache, decoded_paths  # noqa: F401
from tests.scan_files import write_dicom, write_png, write_report

FILM_COUNTS = {"P1": 2, "one": 1, "two": 2}
ALL_FORMATS = pytest.mark.parametrize("file_format", ["merged.csv", "merged.xlsx", "written.csv"])
UNREAD_LABELS = pytest.mark.parametrize(
    ("header", "first", "later"),
    [("Edema", "1", later) for later in ("1?", "2", "-1", "", "n/a")]
    + [("label", "Edema", later) for later in ("not read", "pending", "")],
)


@pytest.fixture
def collect(tmp_path, cache):  # noqa: F811
    for name, film_count in FILM_COUNTS.items():
        for index in range(film_count):
            write_png(tmp_path / "images" / name / f"IM{index}.png")
    write_report(write_png(tmp_path / "images/reported/IM0.png").with_name("SR0.dcm"))
    for name, study_uids in {"study": ["1.1", "1.1"], "studies": ["1.2", "1.3"]}.items():
        (tmp_path / "images" / name).mkdir()
        for index, study_uid in enumerate(study_uids):
            path, pixels = tmp_path / "images" / name / f"IM{index}.dcm", np.eye(8, dtype="u2")
            write_dicom(path, pixels, StudyInstanceUID=study_uid, ViewPosition="PA")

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
        label_file = read_labels(path, ("Edema", "Effusion"), True, options, ("PA", "AP"))
        return collect_samples(label_file, ImageDirectory(tmp_path / "images"), cache)

    return collect_rows


def assert_skipped(inventory, directory):
    assert [sample for sample in inventory.samples if sample.path.parent.name == directory] == []
    assert any(f"'{directory}/IM1." in problem.message for problem in inventory.problems)


@ALL_FORMATS
@pytest.mark.parametrize("date_header", ["StudyDate", "Date"])
@UNREAD_LABELS
def test_unread_visit_skips_a_directory_with_several_studies(
    collect, file_format, date_header, header, first, later
):
    rows = [f"studies,P1,2026-01-05,{first}", f"studies,P1,2026-02-09,{later}"]
    rows = [f"image,patient,{date_header},{header}", *rows, f"two,P2,2026-01-05,{first}"]
    inventory = collect(rows, file_format)
    assert_skipped(inventory, "studies")
    assert len(inventory.samples) == 2


@pytest.mark.parametrize("file_format", ["merged.xlsx", "written.csv"])
@UNREAD_LABELS
def test_unread_visit_skips_the_directory_that_it_names(collect, file_format, header, first, later):
    rows = [f"image,visit,{header}", f"two,1,{first}", f"two,2,{later}"]
    assert_skipped(collect(rows, file_format), "two")


@pytest.mark.parametrize("later", ["1?", "2"])
def test_invalid_reading_of_the_same_patient_skips_the_directory(collect, later):
    assert_skipped(collect(["image,patient,Edema", "two,P1,1", f",P1,{later}"]), "two")


@pytest.mark.parametrize(
    ("image", "file_format"),
    [("studies", "merged.csv"), ("two", "merged.xlsx"), ("two", "written.csv")],
)
@pytest.mark.parametrize("later", ["Effusion", "No Finding"])
def test_excluded_visit_skips_the_directory(collect, image, file_format, later):
    rows = ["image,visit,label,age", f"{image},1,Edema,17", f"{image},2,{later},18"]
    assert_skipped(collect(rows, file_format, ["age<18"]), image)


@pytest.mark.parametrize(
    "rows",
    [
        ["image,Accession,label", "{},A1,Edema", "{},A2,Effusion"],
        ["image,visit,reader,Edema", "{},baseline,R1,0", "{},month 6,R2,1"],
        ["image,Accession,Edema", "{},A1,", "absent,A2,1", "{},A3,1"],
        ["image,Accession,Edema", "{},A1,1", "{}/,A2,"],
    ],
    ids=["findings", "readers", "earlier_visit", "trailing_slash"],
)
def test_labels_of_different_examinations_do_not_combine(collect, rows):
    assert_skipped(collect([row.format("two") for row in rows]), "two")
    for image, expected_count in {"one": 1, "reported": 1, "study": 2}.items():
        assert len(collect([row.format(image) for row in rows]).samples) == expected_count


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
        (["StudyDate,label", "P1,P1,2026-01-05,Edema", ",P1,2026-01-05,cancelled"], []),
        (["StudyDate,label", "P1,P1,2026-01-05,Edema", ",P1,2026-09-01,"], []),
        (
            ["date,report,Edema", "P1,P1,2026-01-05,draft,1", "P1,P1,2026-01-06,final,1"],
            ["report=final"],
        ),
        (["Order No,reader,Edema", "P1,P1,71,R1,1", "P1,P1,72,R2,0"], []),
        (["Accession,StudyDate,Edema", "P1,P1,A1,2026-01-05,1", "P1,P1,A2,2026-01-05,"], []),
        (
            ["StudyDate,label", "P1,P1,2026-01-05 10:01,Edema", "P1,P1,2026-01-05 10:02,Effusion"],
            [],
        ),
    ],
)
def test_further_rows_without_evidence_of_further_films_skip_nothing(collect, rows, conditions):
    inventory = collect([f"image,patient,{rows[0]}", *rows[1:]], conditions=conditions)
    assert len(inventory.samples) == 2


@pytest.mark.parametrize(
    "later", ["studies,P1,2,PA,1", ",P1,2,PA,1", ",P2,2,PA,", "studies,P1,2,LL,"]
)
def test_several_studies_without_a_conflicting_visit_are_used(collect, later):
    rows = ["image,patient,visit,view,Edema", "studies,P1,1,PA,1", later]
    assert len(collect(rows).samples) == 2


def test_skipped_visits_count_as_the_loss_of_a_class(collect):
    inventory = collect(["image,Accession,Edema", "two,A1,1", "two,A2,", "one,A3,0"])
    (message,) = describe_class_losses(inventory.listed_images, ["Edema"], True)
    assert "2 of 2 images of 'Edema'" in message


@pytest.mark.xfail(strict=True, reason="the row equals that of an examination without a film")
def test_unread_visit_without_an_image_cell_or_a_study_uid_skips_the_directory(collect):
    assert_skipped(collect(["image,patient,Accession,Edema", "P1,P1,A1,1", ",P1,A2,"]), "P1")


@pytest.mark.xfail(strict=True, reason="the row equals a pending second reading or order")
@pytest.mark.parametrize("header", ["site,date", "Study ID,Visit Date"])
def test_unread_visit_with_ambiguous_columns_skips_the_directory(collect, header):
    rows = [f"image,{header},Edema", "two,X1,2026-01-05,1", "two,X1,2026-02-09,"]
    assert_skipped(collect(rows), "two")


@pytest.mark.xfail(strict=True, reason="the row equals a preliminary report of the same visit")
def test_excluded_visit_without_a_date_skips_the_directory(collect):
    rows = ["image,Edema,site", "two,1,north", "two,0,south"]
    assert_skipped(collect(rows, conditions=["site=north"]), "two")


@pytest.mark.parametrize(
    ("accession", "first_view", "sample_count"), [("A7", "PA", 2), ("", "LL", 0), ("0", "PA", 0)]
)
def test_headers_of_all_files_count_the_studies(
    collect, tmp_path, accession, first_view, sample_count
):
    for index, view in enumerate((first_view, "PA")):
        tags = {
            "StudyInstanceUID": f"1.{index}",
            "AccessionNumber": accession,
            "ViewPosition": view,
        }
        write_dicom(tmp_path / f"images/studies/IM{index}.dcm", np.eye(8, dtype="u2"), **tags)
    inventory = collect(["image,Date,Edema", "studies,2026-01-05,1", "studies,2026-02-09,"])
    assert len(inventory.samples) == sample_count
    rows = ["studies,,2026-01-05,1", "studies,,2026-02-09,"]
    rows.insert(0, "image,AccessionNumber,StudyDate,Edema")
    assert_skipped(collect(rows), "studies")  # An anonymizer can also write one constant accession.


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no known column tells them apart")
@pytest.mark.parametrize(("header", "later"), [("Scan Date", "2026-02-09"), ("Date", "2026-01-05")])
def test_unread_study_skips_a_directory_without_a_visit_column(collect, header, later):
    rows = [f"image,{header},Edema", "studies,2026-01-05,1", f"studies,{later},"]
    assert_skipped(collect(rows), "studies")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an equal accession means one visit")
def test_unread_study_skips_a_directory_with_a_constant_accession_in_the_table(collect, tmp_path):
    for index in range(2):
        tags = {"StudyInstanceUID": f"1.{index}", "AccessionNumber": "A7", "ViewPosition": "PA"}
        write_dicom(tmp_path / f"images/studies/IM{index}.dcm", np.eye(8, dtype="u2"), **tags)
    rows = ["studies,A7,2026-01-05,1", "studies,A7,2026-02-09,"]
    assert_skipped(collect(["image,AccessionNumber,StudyDate,Edema", *rows]), "studies")
