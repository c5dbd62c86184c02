"""Tables that label studies, as a PACS or a published data set has them."""

import contextlib
import gzip
import sqlite3
import zipfile

import numpy as np
import pytest
from pydicom.dataset import Dataset
from pydicom.fileset import FileSet

from cutlayer.clinic.scans import image_cache, table
from cutlayer.clinic.scans.class_coverage import describe_class_losses
from cutlayer.clinic.scans.image_directory import ImageDirectory
from cutlayer.clinic.scans.images import decode_image
from cutlayer.clinic.scans.label_rows import LabelOptions
from cutlayer.clinic.scans.labels import read_labels
from cutlayer.clinic.scans.problems import RowError
from cutlayer.clinic.scans.relocation import relocate_paths
from cutlayer.clinic.scans.samples import collect_samples
from cutlayer.clinic.scans.training_record import TrainingRecord
from cutlayer.protocol.errors import ConfigurationError
from tests.scan_files import create_dicom, write_dicom, write_png, write_report

CLASSES = ("Edema", "Infiltration")
HEALTHY, EDEMA, INFILTRATION, BOTH = (0, 0), (1, 0), (0, 1), (1, 1)
PIXELS = np.eye(8, dtype="u2")


@pytest.fixture
def images(tmp_path):
    (tmp_path / "train").mkdir()
    return tmp_path / "train"


@pytest.fixture
def read(tmp_path):
    def read_lines(*lines, views=(), is_multilabel=True, **options):
        path = tmp_path / "labels.csv"
        path.write_text("\n".join(lines) + "\n")
        options = {"unreported": "negative"} | options
        return read_labels(path, CLASSES, is_multilabel, LabelOptions(**options), views)

    return read_lines


@pytest.fixture
def collect(tmp_path, images, read, monkeypatch):
    monkeypatch.setattr(
        image_cache, "decode_images", lambda paths, size: (decode_image(p, size) for p in paths)
    )
    with contextlib.closing(image_cache.ImageCache(tmp_path / "cache", 8)) as cache:
        yield lambda *lines, **options: collect_samples(
            read(*lines, **options), ImageDirectory(images), cache
        )


def get_labels(inventory):
    return {sample.name: sample.label for sample in inventory.samples}


def get_row_labels(label_file):
    return {row.image: row.label for row in label_file.rows}


@pytest.mark.parametrize(
    ("header", "edema_cells", "healthy_cell"),
    [
        ("Accession Number", ["0071"], "0072"),
        ("accession", ["71"], "72.0"),
        ("StudyInstanceUID", ["2.25.1"], "2.25.2"),
        ("Series UID", ["2.25.10", "2.25.11"], "2.25.12"),
        ("image_id", ["2.25.100", "2.25.101"], "2.25.102"),
        ("Path", ["PT000000\\ST000000"], "pt000001/st000000/"),
        ("Path", ["E:\\export\\PT000000"], "E:\\export\\PT000001"),
    ],
)
def test_row_labels_the_images_of_its_study(images, collect, header, edema_cells, healthy_cell):
    file_set = FileSet()
    for index, study in enumerate((1, 1, 2)):
        dataset = create_dicom(PIXELS, PatientID=f"P{study}", AccessionNumber=f"007{study}")
        dataset.update({"StudyDate": "20260101", "StudyTime": "0900", "StudyID": "1"})
        dataset.update({"Modality": "DX", "SeriesNumber": 1, "InstanceNumber": 1})
        dataset.StudyInstanceUID, dataset.SeriesInstanceUID = f"2.25.{study}", f"2.25.1{index}"
        dataset.SOPInstanceUID = f"2.25.10{index}"
        file_set.add(dataset)
    file_set.write(images)
    lines = [f"{header},finding", *(f"{c},Edema" for c in edema_cells), f"{healthy_cell},normal"]
    expected = [(EDEMA, "P1"), (EDEMA, "P1"), (HEALTHY, "P2")]
    assert [(sample.label, sample.patient) for sample in collect(*lines).samples] == expected


def test_accession_number_is_never_taken_for_a_file_name(images, collect):
    for name, accession in ("12", "21", "39"):
        write_dicom(images / name, PIXELS, AccessionNumber=accession)
    rows = ["1,Edema", "2,normal", "3,Edema"]
    assert get_labels(collect("accession,label", *rows)) == {"2": EDEMA, "1": HEALTHY}
    with pytest.raises(ConfigurationError, match="file name of '1' and the AccessionNumber of '2'"):
        collect("image,label", *rows)


def test_accession_number_of_two_patients_is_ambiguous(images, collect):
    for name in "ab":
        write_dicom(images / name, PIXELS, AccessionNumber="A1", PatientID=name)
    assert collect("accession,label", "A1,Edema").count_skipped()["ambiguous_image"] == 1


def test_cached_header_follows_its_file(tmp_path, images, collect):
    for accession, expected in (("A1", EDEMA), ("A200", HEALTHY)):
        write_dicom(images / "a", PIXELS, AccessionNumber=accession)
        assert get_labels(collect("accession,label", "A1,Edema", "A200,normal")) == {"a": expected}
    (images / "a").unlink()
    with contextlib.closing(image_cache.ImageCache(tmp_path / "cache", 8)) as cache:
        cache.remove_deleted_files()
    with contextlib.closing(sqlite3.connect(tmp_path / "cache/images.sqlite")) as database:
        assert database.execute("SELECT * FROM headers").fetchall() == []


def test_directory_may_have_a_prefix_and_its_reports_are_no_loss(images, collect):
    for name in ("p1/s501/a.png", "p1/study_A7/b.png", "p2/s1501/c.png"):
        write_png(images / name)
    for index in range(5):
        write_report(images / f"p1/s501/report{index}")
    inventory = collect("study_id,label", "501,Edema", "A7,normal")
    assert get_labels(inventory) == {"p1/s501/a.png": EDEMA, "p1/study_A7/b.png": HEALTHY}
    assert describe_class_losses(inventory.listed_images, CLASSES, True) == []


@pytest.mark.parametrize(
    ("cells", "expected"),
    [
        (["Export-v1/p/1.png", "E:\\scans\\P\\2.png", "/mnt/old/3.png"], ["p/1", "p/2", "3"]),
        (["/mnt/old/q/1.png", "../p/2.png", "p/3.png"], []),
        (["/data/test/p/1.png", "sibling/p/2.png"], []),
        (["2025/p/1.png", "2026/p/1.png", "2026/p/2.png"], []),
        (["train/p/1.png", "extra/p/1.png", "extra/p/2.png"], ["p/1"]),
    ],
)
def test_foreign_path_matches_unless_it_names_other_images(images, collect, cells, expected):
    for name in ("p/1", "p/2", "3", "../sibling/p/2"):
        write_png(images / f"{name}.png")
    inventory = collect("path,label", *(f"{cell},Edema" for cell in cells))
    assert list(get_labels(inventory)) == [f"{name}.png" for name in expected]


@pytest.mark.parametrize(
    ("name", "cell", "is_used"),
    [
        ("film-0003.png", "film-0003.png", False),
        ("PT000001/IM1.png", "PT000001", False),
        ("20260312-4711.png", "20260312-4711.png", True),
        ("DICOM/IM1.png", "DICOM/IM1.png", False),
        ("PT000001/ST000001/IM1.png", "PT000001/ST000001", False),
        ("20260312-4711/IM1.png", "20260312-4711/IM1.png", True),
    ],
)
def test_serial_number_of_another_export_is_no_match(images, collect, name, cell, is_used):
    write_png(images / name)
    inventory = collect("path,label", f"E:/export-2025/{cell},Edema")
    assert len(inventory.samples) == is_used
    assert ["rename it to 'export-2025'" in p.message for p in inventory.problems] == [True][
        is_used:
    ]


@pytest.mark.parametrize(
    ("prefix", "root_name", "is_used"),
    [
        ("images", "scans", True),
        ("C:/xray", "scans", True),
        ("images_2048", "scans", True),
        ("E:/export-2025", "scans 2025", True),
        ("E:/export-2025", "export-2025", True),
        ("E:/20250312", "scans", False),
        ("E:/batch1", "batch2", False),
        ("E:/export-2025/DICOM", "export-2026/DICOM", False),
        ("E:/export-2025/DICOM", "export-2025/DICOM", True),
        ("E:/study-2025/images", "data/images", True),
        ("/home/user1/images", "user2/images", True),
        ("E:/export-2026-01/DICOM", "export-2026-03/DICOM", False),
        ("E:/20260112/DICOM", "20260312/DICOM", False),
        ("E:/20260305/DICOM", "pacs 2026-03-12/DICOM", False),
        ("E:/2026/01/DICOM", "2026/03/DICOM", False),
        ("E:/January 2026/DICOM", "March 2026/DICOM", False),
        ("E:/export-2026-01", "scans 2026-03", False),
        ("E:/export1/DICOM", "export2/DICOM", False),
        ("E:/cd1/DICOM", "cd2/DICOM", False),
        pytest.param(
            "E:\\CD 1\\DICOM",
            "cd2/DICOM",
            False,
            marks=pytest.mark.xfail(strict=True, reason="the names differ in more than a number"),
        ),
        ("E:/pacs_DVD 1/DICOM", "pacs_DVD 2/DICOM", False),
        ("E:/cd1/DICOM", "cd01/DICOM", True),
        ("/home/abcd1/DICOM", "abcd2/DICOM", True),
        ("E:/20260312/DICOM", "pacs 2026-03/DICOM", True),
        ("E:/Mar 2026/DICOM", "2026/03/DICOM", True),
        ("E:/export-2026-01/DICOM", "marburg 2026/DICOM", True),
    ],
)
def test_serial_number_matches_unless_the_prefix_names_another_export(
    tmp_path, prefix, root_name, is_used
):
    write_png(tmp_path / root_name / "00001.png")
    cell, targets = f"{prefix}/00001.png", {"00001.png": ["00001.png"]}
    matches = {cell: RowError("missing_image", "no such file")}
    match = relocate_paths(matches, targets, ImageDirectory(tmp_path / root_name))[cell]
    assert match == ["00001.png"] if is_used else match.reason == "ambiguous_image"


@pytest.mark.xfail(strict=True, reason="it cannot be told from a copied and renamed archive")
def test_serial_number_of_an_undated_export_is_no_match(images, collect):
    write_png(images / "DICOM/IM1.png")
    assert not collect("path,label", "E:/old-export/DICOM/IM1.png,Edema").samples


def test_later_studies_may_lie_in_the_directory_of_a_year(images, collect):
    names = [*(f"{number}/a.png" for number in range(5000, 5010)), "2026/5010/a.png"]
    for name in (*names, "2026/11/a.png"):
        write_png(images / name)
    inventory = collect("study,label", *(f"{n},Edema" for n in (*range(5000, 5011), 11)))
    assert sorted(get_labels(inventory)) == sorted(names)


@pytest.mark.parametrize("other_directory", ["2026/11/s200", "p11/s200", "2026/03/s1/11"])
@pytest.mark.parametrize("has_own_directory", [True, False])
def test_study_number_matches_no_other_level(images, collect, other_directory, has_own_directory):
    parent = "p900" if other_directory.startswith("p") else "2026/03"
    for number in range(5, 11 + has_own_directory):
        write_png(images / f"{parent}/s{number}/a.png")
    write_png(images / other_directory / "a.png")
    inventory = collect("study,label", *(f"{n},normal" for n in range(5, 11)), "11,Edema")
    names = [name for name, label in get_labels(inventory).items() if label == EDEMA]
    assert names == [f"{parent}/s11/a.png"] * has_own_directory
    assert len(inventory.samples) == 6 + has_own_directory
    assert [problem.row for problem in inventory.problems] == [8][has_own_directory:]


def test_numbers_that_fit_two_levels_are_ambiguous(images, collect):
    for name in ("1/s2", "1/s3", "2/s1"):
        write_png(images / name / "a.png")
    inventory = collect("study,label", "1,Edema", "2,normal")
    assert [problem.reason for problem in inventory.problems] == ["ambiguous_image"] * 2


@pytest.mark.parametrize("pattern", ["{0}/study_{0}", "{0}/series1", "2026/{0}", "s{0}/1"])
def test_numbered_directory_may_have_numbered_parents_and_children(images, collect, pattern):
    for number in range(1, 6):
        write_png(images / pattern.format(number) / "a.png")
    inventory = collect("study,label", "1,Edema", *(f"{n},normal" for n in range(2, 6)))
    assert list(get_labels(inventory).values()) == [EDEMA, *[HEALTHY] * 4]


@pytest.mark.parametrize(("votes", "expected"), [("1 ? ?", -1), ("0 ? ?", -1), ("1 1 ?", 1)])
def test_majority_counts_uncertain_readers(images, collect, votes, expected):
    write_png(images / "a.png")
    lines = [f"a,R{index},{vote},1" for index, vote in enumerate(votes.split())]
    inventory = collect("image,reader,Edema,Infiltration", *lines, reader_rule="majority")
    assert get_labels(inventory) == {"a.png": (expected, 1)}


@pytest.mark.parametrize(
    ("votes", "options", "expected"),
    [
        ("Edema,A Infiltration,A Edema,B normal,C", {}, [BOTH]),
        ("Edema,A Infiltration,A Edema,B normal,C", {"reader_rule": "majority"}, [EDEMA]),
        ("Edema,A Edema,A normal,B", {"reader_rule": "majority"}, [(-1, 0)]),
        ("Edema,A normal,A Edema,B", {}, []),
        ("Edema,A Infiltration,B Edema,C", {"is_multilabel": False}, [0]),
        ("Edema,A Infiltration,B", {"is_multilabel": False}, []),
    ],
)
def test_readers_are_combined(images, collect, votes, options, expected):
    write_png(images / "a.png")
    inventory = collect("image,class_name,rad_id", *(f"a,{v}" for v in votes.split()), **options)
    assert list(get_labels(inventory).values()) == expected


@pytest.mark.parametrize(
    ("cell", "expected"),
    [
        ("['edema', ' infiltration']", BOTH),
        ("['edema' 'rib fracture, old']", EDEMA),
        ('{edema,""rib fracture""}', EDEMA),
        ('[""infiltration""]', INFILTRATION),
        ('{""choices"": [""Edema"", ""Infiltr\\u0061tion""]}', BOTH),
        ("[]", HEALTHY),
        ("Scoliosis", HEALTHY),
        *((cell, None) for cell in ("['']", "nan", "todo", "1", "?", "#REF!", "['edema', 'inf")),
    ],
)
def test_lists_and_other_findings(read, cell, expected):
    label_file = read("image,label", f'a,"{cell}"', ignores_other_findings=True)
    assert get_row_labels(label_file).get("a") == expected


@pytest.mark.parametrize("name", ["pulmonary edema", "Oedema", "Infiltrate", "infiltrates"])
def test_other_name_of_a_finding_is_not_ignored(read, name):
    with pytest.raises(ConfigurationError, match=f"would ignore ..{name}"):
        read("image,label", f"a,{name}", ignores_other_findings=True)


def test_aliases_with_wildcards(read):
    lines = ["image,label", "a,lung/wet/dense", "b,lung/dense", "c,wet hair", "d,todo"]
    aliases = {"*wet*": "Edema", "lung/*": "Infiltration"}
    label_file = read(*lines, aliases=aliases | {"wet hair": ""})
    assert get_row_labels(label_file) == {"a": BOTH, "b": INFILTRATION, "c": HEALTHY}
    label_file = read(*lines, aliases=aliases | {"*": "Edema"}, is_multilabel=False)
    assert get_row_labels(label_file) == {"a": 0, "b": 1, "c": 0}


def test_run_length_mask_is_positive(read):
    label_file = read("image,Edema", "a,40 3 29 5", "b,-1", "c,0 1", uncertain="negative")
    assert get_row_labels(label_file) == {"a": (1, -1), "b": (0, -1)}


@pytest.mark.parametrize(
    ("conditions", "expected"),
    [(["site=north|s*"], "ab"), (["Site!=North"], "bc"), (["age>=18", "site!="], "b")],
)
def test_rows_are_selected_by_any_column(read, conditions, expected):
    lines = ["image,label,site,age", "a,Edema,North,9", "b,Edema,South,18", "c,Edema,,70"]
    label_file = read(*lines, conditions=conditions, ignored_columns=["site"])
    assert ("".join(get_row_labels(label_file)), label_file.problems) == (expected, [])


@pytest.mark.parametrize(
    ("cell", "expected"),
    [
        *((cell, True) for cell in ("058Y", "18,5", "45 years", "90+", ">89", "240M", "1.8e1")),
        *((cell, False) for cell in ("017Y", "030M", "20 days", "17,9", "-1", "N/A", "#N/A", "")),
    ],
)
def test_comparison_reads_ordinary_spellings(read, cell, expected):
    assert bool(read("image;label;age", f"a;Edema;{cell}", conditions=["age>=18"]).rows) == expected


def test_a_further_finding_is_selected_with_the_image_above_it(read):
    lines = ["image,label,age", "a,Edema,50", ",Infiltration,", "b,Edema,60"]
    label_file = read(*lines, "child,Edema,5", ",Infiltration,", conditions=["age>=18"])
    assert [(row.image, row.class_indices) for row in label_file.rejected_rows] == [("a", {1})]


@pytest.mark.parametrize(
    "lines",
    [
        ["image,label,patient,site", "a,Edema,P1,north", ",Infiltration,,south"],
        ["image,label,patient,site", "a,Edema,P1,north", ",Infiltration,P2,"],
        ["image,Edema,Infiltration,patient,site", "a,1,0,P1,north", ",3,1,,"],
    ],
    ids=["own_cell", "own_patient", "totals"],
)
def test_where_removes_a_row_without_an_image_that_is_no_further_finding(read, lines):
    label_file = read(*lines, conditions=["site=north"])
    assert (get_row_labels(label_file), label_file.rejected_rows) == ({"a": EDEMA}, [])


@pytest.mark.parametrize(
    ("condition", "expected"),
    [("scanner=01*", "a"), ("scanner!=01*", "bc"), ("scanner=10*", ""), ("scanner=7|11*", "bc")],
)
def test_a_wildcard_matches_a_code_as_written(read, condition, expected):
    lines = ["image,label,scanner", "a,Edema,0101", "b,Edema,1101", "c,Edema,7.0"]
    label_file = read(*lines, conditions=[condition], ignored_columns=["scanner"])
    assert "".join(get_row_labels(label_file)) == expected


@pytest.mark.parametrize("cell", ["1,234", "45M", "10+", "40-49", "70 kg"])
def test_comparison_stops_at_an_ambiguous_cell(read, cell):
    with pytest.raises(ConfigurationError, match="--where 'age>=18'"):
        read("image;label;age", f"a;Edema;{cell}", conditions=["age>=18"])


@pytest.mark.parametrize("condition", ["site", "ward=3", "site>3"])
def test_invalid_condition_is_refused(read, condition):
    with pytest.raises(ConfigurationError, match=f"--where '{condition}'"):
        read("image,label,site", "a,Edema,North", conditions=[condition])


def test_task_selects_views_by_the_table(read):
    cells = ["PA,DX", "AP Supine,X-ray", ",", "PA + lateral,", "L,CR", "Axial,", "AP,CT"]
    lines = ["image,label,view,modality", *(f"{i},Edema,{c}" for i, c in enumerate(cells))]
    assert "".join(get_row_labels(read(*lines, views=["frontal"]))) == "0123"
    assert "".join(get_row_labels(read(*lines, views=["pa", "lateral"]))) == "0234"


@pytest.mark.parametrize(("views", "expected"), [([], "a"), (["PA"], "a"), (["lat", "CT"], "bc")])
def test_task_selects_views_by_the_header(images, collect, views, expected):
    for name, view, modality in (("a", "PA", "DX"), ("b", "LL", "DX"), ("c", "", "CT")):
        write_dicom(
            images / name, PIXELS, AccessionNumber="7", ViewPosition=view, Modality=modality
        )
    inventory = collect("accession,label", "7,Edema", views=views)
    assert get_labels(inventory) == dict.fromkeys(expected, EDEMA)
    assert len(inventory.listed_images) == len(expected)


def test_unrecognized_view_stops_unless_an_option_or_the_header_explains_it(images, collect):
    write_dicom(images / "a", PIXELS, ViewPosition="AP")
    for name in "bcd":
        write_png(images / f"{name}.png")
    lines = ["image,label,view,projection", "a,normal,Chest", "b,Edema,Portable", "c,Edema,Perfil"]
    lines += ["d,Edema,Erect,L"]
    with pytest.raises(ConfigurationError, match=r"\{'P[A-Z]+': 1, 'P[A-Z]+': 1\}.*--view"):
        collect(*lines)
    inventory = collect(*lines, view_aliases={"portable": "AP", "*": "other"})
    assert list(get_labels(inventory)) == ["a", "b.png"]
    with pytest.raises(ConfigurationError, match="--view portable=AO"):
        collect(*lines, view_aliases={"portable": "AO"})


@pytest.mark.parametrize(
    ("header", "is_known"), [("MRN", True), ("subject_id", True), ("Nr", False)]
)
def test_patient_column_is_used_or_stops(images, collect, header, is_known):
    lines = [f"image,label,{header},age"]
    for index in range(6):
        write_png(images / f"f{index}.png", index)
        lines.append(f"f{index}.png,normal,K-{index // 2},{40 + index // 2}")
    if not is_known:
        with pytest.raises(ConfigurationError, match=r"\['Nr'\].*--patient-column"):
            collect(*lines)
    inventory = collect(*lines, patient_column=None if is_known else header)
    assert len({sample.group for sample in inventory.samples}) == 3
    assert len({sample.group for sample in collect(*lines, ignored_columns=[header]).samples}) == 6


@pytest.mark.parametrize(
    ("header", "cell"),
    [
        *((header, "{}") for header in ("Patient Nr", "PatientNum", "Pat.-Nr.", "case_id")),
        *(("key", cell) for cell in ("3fa9c2e{}", "943 476 591{}", "12-345-67{}")),
        ("patient,MRN", "ANON,1000{}"),
    ],
)
def test_other_patient_columns_stop(images, collect, header, cell):
    names = [write_png(images / f"f{index}.png", index).name for index in range(4)]
    lines = [f"{name},normal,{cell.format(i // 2)}" for i, name in enumerate(names)]
    with pytest.raises(ConfigurationError, match="--patient-column"):
        collect(f"image,label,{header}", *lines)
    lines = [f"{name},normal,4{i // 2},2026010{i // 2}" for i, name in enumerate(names)]
    assert len(collect("image,label,Patient Age,StudyDate", *lines).samples) == 4


def test_images_of_one_row_are_on_one_side_of_the_holdout(images, collect):
    for index, name in enumerate(("s1/a.png", "s1/b.png", "s2/a.png", "s2/b.png")):
        (images / name).parent.mkdir(exist_ok=True)
        write_png(images / name, index)
    groups = [sample.group for sample in collect("study,label", "s1,Edema", "s2,normal").samples]
    assert groups[0] == groups[1] != groups[2] == groups[3]


def test_study_keeps_its_side_when_its_lateral_film_is_left_out(tmp_path, images, collect):
    for index in range(80):
        write_png(images / f"s{index // 2}" / ("frontal.png", "lateral.png")[index % 2], index)
    lines = ["study,label", *(f"s{index},Edema" for index in range(40))]
    record, samples = TrainingRecord(tmp_path), collect(*lines, views=["PA", "lateral"]).samples
    training, held_out = record.split_samples(samples, 0.3, set(), save=True)
    trained_ids = set(record.identify_samples(training))
    _, new_held_out = record.split_samples(collect(*lines).samples, 0.3, trained_ids, save=True)
    assert [s.name for s in new_held_out] == [s.name for s in held_out if "frontal" in s.name]


@pytest.mark.parametrize(
    ("row", "expected_patients"),
    [
        ("old.png,Edema,P1,LATERAL,a", ["P2"]),
        ("old.png,Edema,p1,PA,b", ["P2"]),
        ("old.png,,P1,PA,a", ["P2"]),
        ("untrained.png,Edema,P1,LATERAL,a", ["P1", "P2"]),
        ("missing.png,Edema,P1,PA,b", ["P1", "P2"]),
        ("broken.png,Edema,P1,PA,b", ["P1", "P2"]),
    ],
)
def test_unused_row_reveals_a_trained_patient(tmp_path, images, collect, row, expected_patients):
    for index, name in enumerate(["old", "untrained", "first", "second"]):
        write_png(images / f"{name}.png", index)
    (images / "broken.png").write_bytes(b"no image")
    record, trained = TrainingRecord(tmp_path), collect("image,label", "old.png,Edema").samples
    record.split_samples(trained, 0, set(), save=True)
    lines = ["image,label,patient,view,site", "first.png,Edema,P1,PA,a", "second.png,Edema,P2,PA,a"]
    inventory = collect(*lines, row, views=["PA"], conditions=["site=a"])
    scored = record.select_scorable_samples(inventory, set(record.identify_samples(trained)))
    assert [sample.patient for sample in scored] == expected_patients


@pytest.mark.xfail(strict=True, reason="a sample ID needs the pixels of its file")
def test_deleted_file_reveals_a_trained_patient(tmp_path, images, collect):
    write_png(images / "old.png", 0)
    write_png(images / "new.png", 1)
    record, trained = TrainingRecord(tmp_path), collect("image,label", "old.png,Edema").samples
    record.split_samples(trained, 0, set(), save=True)
    (images / "old.png").unlink()
    inventory = collect("image,label,patient", "old.png,Edema,P1", "new.png,Edema,P1")
    assert not record.select_scorable_samples(inventory, set(record.identify_samples(trained)))


def test_view_column_is_recognized_by_its_cells(read):
    lines = ["image,label,Aufnahme,side", "a,normal,Thorax p.a.,L", "b,normal,Thorax lat.,R"]
    assert list(get_row_labels(read(*lines))) == ["a"]
    assert list(get_row_labels(read(*lines, ignored_columns=["Aufnahme"]))) == ["a", "b"]


def test_study_of_frontal_and_lateral_films_is_not_left_out(images, collect):
    (images / "s1").mkdir()
    names = ["s1/RL_bilateral.png", "s1/pa_and_lat_1.png", "s1/view2_lateral.png"]
    for name in names:
        write_png(images / name)
    inventory = collect("study,label,view", "s1,Edema,Frontal and lateral")
    assert sorted(get_labels(inventory)) == names[:2]


@pytest.mark.parametrize("conditions", [[], ["view=PA"]])
def test_rows_for_each_film_of_a_study_leave_the_view_to_the_files(images, collect, conditions):
    for name in ("s1/frontal1.png", "s1/lateral.png", "s2/a.png", "s2/PA0001.png"):
        write_png(images / name)
    write_dicom(images / "s2/b", PIXELS, ViewPosition="PA")
    lines = [f"{study},Edema,{view}" for study in ("s1", "s2") for view in ("PA", "lateral")]
    inventory = collect("study,label,view", *lines, conditions=conditions)
    assert list(get_labels(inventory)) == ["s1/frontal1.png", "s2/b"]
    assert [(p.row, p.reason) for p in inventory.problems] == [(4, "ambiguous_image")] * 2


def test_view_of_a_study_does_not_override_a_lateral_name(images, collect):
    for name in ("s1/a.png", "s1/lateral.png"):
        write_png(images / name)
    assert list(get_labels(collect("study,label,view", "s1,Edema,PA"))) == ["s1/a.png"]


def test_further_row_without_a_view_does_not_keep_a_lateral_film(images, collect):
    write_png(images / "a.png")
    assert not collect("image,label,view", "a.png,Edema,lateral", "a.png,Infiltration,").samples


def test_every_view_column_counts(read):
    lines = ["image,label,view,projection", "a,Edema,Frontal,PA", "b,Edema,Frontal,AP"]
    assert list(get_row_labels(read(*lines, views=["PA"]))) == ["a"]


@pytest.mark.parametrize(
    ("name", "view"),
    [
        ("7_lateral_oblique.png", ""),
        ("Rao_7_lat.png", ""),
        ("7.png", "Lateral/oblique"),
        ("7.png", "AP frontal oblique"),
    ],
)
def test_oblique_word_does_not_make_a_view_unstated(images, collect, name, view):
    write_png(images / name)
    write_png(images / "Rao_8.png")
    inventory = collect("image,label,view", f"{name},Edema,{view}", "Rao_8.png,Edema,")
    assert list(get_labels(inventory)) == ["Rao_8.png"]


def test_oblique_film_is_left_out_and_an_unrecognized_code_stops(images, collect):
    code = Dataset()
    code.CodeMeaning = "left anterior oblique"
    write_dicom(images / "a", PIXELS, SeriesDescription="Ribs PA + oblique")
    write_dicom(images / "b", PIXELS, ViewPosition="AP OBLIQUE")
    write_dicom(images / "c", PIXELS, ViewCodeSequence=[code])
    write_dicom(images / "d", PIXELS, SeriesDescription="Chest Oblique")
    lines = ["image,label", *(f"{name},Edema" for name in "abcd")]
    assert list(get_labels(collect(*lines))) == ["a"]
    code.CodeMeaning = "tangential"
    write_dicom(images / "c", PIXELS, ViewCodeSequence=[code])
    with pytest.raises(ConfigurationError, match="TANGENTIAL"):
        collect(*lines)


def test_lateral_film_is_recognized_without_view_position(images, collect):
    code = Dataset()
    code.CodeMeaning = "left lateral"
    write_dicom(images / "a", PIXELS, PatientOrientation=["L", "F"], SeriesDescription="PA + LAT")
    write_dicom(images / "b", PIXELS, PatientOrientation=["A", "F"])
    write_dicom(images / "c", PIXELS, ViewCodeSequence=[code])
    write_dicom(images / "d", PIXELS, SeriesDescription="Chest Lat")
    inventory = collect("image,label", *(f"{name},Edema" for name in "abcd"))
    assert list(get_labels(inventory)) == ["a"]


@pytest.mark.parametrize("extension", ["gz", "zip"])
def test_compressed_table(tmp_path, monkeypatch, extension):
    path, content = tmp_path / f"labels.csv.{extension}", b"image,label\na,Edema\n"
    content += (b" " * 2**16 + b"\n") * 16
    if extension == "gz":
        path.write_bytes(gzip.compress(content))
    else:
        with zipfile.ZipFile(path, "w", zipfile.ZIP_DEFLATED) as archive:
            archive.writestr("labels.csv", content)
            archive.writestr("__MACOSX/._labels.csv", "")
    assert get_row_labels(read_labels(path, CLASSES, True, LabelOptions())) == {"a": (1, -1)}
    monkeypatch.setattr(table, "MAX_FILE_MIB", 1)
    with pytest.raises(ConfigurationError, match="limit of 1 MiB"):
        read_labels(path, CLASSES, True, LabelOptions())
    path.write_bytes(path.read_bytes()[:200])
    with pytest.raises(ConfigurationError, match="unreadable"):
        read_labels(path, CLASSES, True, LabelOptions())
