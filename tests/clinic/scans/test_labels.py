import io
import re
import zipfile

import openpyxl
import pytest
from openpyxl.workbook.properties import CalcProperties

from cutlayer.clinic.scans import table
from cutlayer.clinic.scans.image_directory import ImageDirectory
from cutlayer.clinic.scans.labels import LabelOptions, read_labels
from cutlayer.clinic.scans.samples import collect_samples
from cutlayer.protocol.errors import ConfigurationError
from tests.clinic.scans.test_samples import cache, decoded_paths  # noqa: F401
from tests.scan_files import write_png

CLASSES = ("Edema", "Pleural_Thickening", "Épanchement")
PLAIN = "image,label,patient\n001.png,Edema,007\nb.png,Épanchement,008\n"
EXPECTED = [("001.png", 0, "007"), ("b.png", 2, "008")]


@pytest.fixture
def read(tmp_path):
    def read_content(content, is_multilabel=False, class_names=CLASSES, **options):
        path = tmp_path / "labels"
        if isinstance(content, openpyxl.Workbook):
            content.save(path)
        else:
            path.write_bytes(content.encode() if isinstance(content, str) else content)
        options = {"blank": "negative", "unreported": "negative"} | options
        return read_labels(path, class_names, is_multilabel, LabelOptions(**options))

    return read_content


def list_rows(label_file):
    return [(row.image, row.label, row.patient) for row in label_file.rows]


def list_labels(label_file):
    return [row.label for row in label_file.rows]


def list_problems(label_file):
    return [(problem.row, problem.reason) for problem in label_file.problems]


@pytest.mark.parametrize(
    "content",
    [
        PLAIN,
        PLAIN.replace(",", ";"),
        PLAIN.replace(",", "\t").encode("utf-16"),
        PLAIN.replace(",", " , "),
        PLAIN.replace("\n", "\r\n").encode("utf-8-sig"),
        "image,label,patient,name\r001.png,0,007,Zoë\rb.png,2,008,".encode("cp1252"),
        "Chest films, 2026\nImage\n\n" + PLAIN.replace("\n", "\n,,\n\n"),
        "sep=;\n" + PLAIN.replace(",", ";"),
        PLAIN.replace("image,label,patient", '" Image Index",Finding Labels ,PATIENT_ID'),
        PLAIN.replace("Edema", "0.0").replace("Épanchement", "2"),
        PLAIN.replace("Edema", "EDEMA").replace("É", "E\u0301"),
    ],
)
def test_saved_forms_give_the_same_rows(read, content):
    label_file = read(content)
    assert (list_rows(label_file), label_file.problems) == (EXPECTED, [])


def test_workbook_with_title_numbers_and_several_sheets(read):
    workbook = openpyxl.Workbook()
    workbook.active.append(["Notes"])
    sheet = workbook.create_sheet("2025")
    for row in [[], ["Title"], [None, "Image", "Label"], [None, 7, 1], [], [None, "08", "Flu"]]:
        sheet.append(row)
    label_file = read(workbook)
    assert list_rows(label_file) == [("7", 1, "")]
    assert list_problems(label_file) == [(6, "unknown_label")]
    workbook.copy_worksheet(sheet)
    with pytest.raises(ConfigurationError, match="--sheet"):
        read(workbook)
    assert read(workbook, sheet="2025").rows == label_file.rows


def test_merged_cell_applies_to_each_of_its_rows(read):
    workbook = openpyxl.Workbook()
    for row in [["image", "label", "patient"], ["a", 0, "P1"], ["b", 1], ["c", 1]]:
        workbook.active.append(row)
    workbook.active.merge_cells("C2:C3")
    assert [row.patient for row in read(workbook).rows] == ["P1", "P1", ""]


def test_merged_cell_applies_to_each_of_its_columns(read):
    workbook = openpyxl.Workbook()
    for row in [["Films"], ["image", *CLASSES], ["January"], ["a", "x"], ["b", "not read"]]:
        workbook.active.append(row)
    workbook.active.append(["c", 0, None, 1])
    for cell_range in ["A1:D1", "A3:D3", "B4:C4", "B5:D5", "B6:C6"]:
        workbook.active.merge_cells(cell_range)
    label_file = read(workbook, is_multilabel=True)
    assert list_rows(label_file) == [("a", (1, 1, 0), ""), ("c", (0, 0, 1), "")]


def test_cell_merged_sideways_is_no_image_and_no_patient(read):
    workbook = openpyxl.Workbook()
    for row in [["site", "image", "patient", "label"], ["A", "a", None, 0], ["B", None, "P2", 1]]:
        workbook.active.append(row)
    workbook.active.merge_cells("B2:C2")
    workbook.active.merge_cells("A3:B3")
    assert list_rows(read(workbook)) == [("a", 0, "")]


@pytest.mark.parametrize(
    ("header", "cells", "options"),
    [
        (["patient", "label"], [1], {}),
        (["reader", "label"], [1], {}),
        (["patient", "label"], ["P7"], {"is_multilabel": True, "ignores_other_findings": True}),
        (["patient", *CLASSES], [1, None, 0, 0], {"is_multilabel": True}),
    ],
)
def test_id_merged_into_a_label_column_is_no_label(read, header, cells, options):
    workbook = openpyxl.Workbook()
    for row in [["image", *header], ["a", *cells]]:
        workbook.active.append(row)
    workbook.active.merge_cells("B2:C2")
    label_file = read(workbook, **options)
    assert label_file.rows == []
    assert ["#MERGED" in problem.message for problem in label_file.problems] == [True]


def test_placeholder_merged_over_reader_and_label_is_a_missing_label(read):
    workbook = openpyxl.Workbook()
    for row in [["image", "reader", "label"], ["a", "N/A"]]:
        workbook.active.append(row)
    workbook.active.merge_cells("B2:C2")
    assert [problem.reason for problem in read(workbook).problems] == ["missing_label"]


def test_error_cell_and_empty_column_are_not_silently_negative(read):
    workbook = openpyxl.Workbook()
    for row in [["image", *CLASSES, "Flu"], ["a", "#REF!", 1], ["b", 1, 0]]:
        workbook.active.append(row)
    label_file = read(workbook, is_multilabel=True, unreported="unknown")
    assert list_problems(label_file) == [(2, "invalid_label")]
    assert "['Flu']" in label_file.notes[1]
    assert list_labels(label_file) == [(1, 0, -1)]


def test_encoding_is_never_guessed(read):
    assert list_rows(read(PLAIN.encode("cp1252"), encoding="cp1252")) == EXPECTED
    assert read("image,label\nЖизнь,0\n").rows[0].image == "Жизнь"


def test_undecodable_cell_stops_a_condition_that_it_could_change(read):
    content = "image,label,consent\na,0,révoqué\nb,0,oui\nc,0,non\xa0\n".encode("cp1252")
    for condition in ("consent!=révoqué", "consent!=non"):
        with pytest.raises(ConfigurationError, match=r"--where.*--encoding"):
            read(content, conditions=[condition])
        options = {"conditions": [condition], "ignored_columns": ["consent"]}
        assert len(read(content, encoding="cp1252", **options).rows) == 2
    assert list_rows(read(content, conditions=["consent=oui"])) == [("b", 0, "")]


def test_undecodable_reader_stops_a_majority(read):
    content = "image,label,reader\na,0,Müller\na,0,Möller\n".encode("cp1252")
    with pytest.raises(ConfigurationError, match="--encoding"):
        read(content, reader_rule="majority")


@pytest.mark.parametrize(
    ("header", "shifted_row", "other_row"),
    [
        ("image,label,patient,notes", "a,Edema,Épanchement,P1,", "b,Edema,P2,"),
        ("image,label,patient,notes", "a,Edema,Épanchement,P1,", "b,Edema,P2,,"),
        ("image,label,patient,notes", "a,Edema,Épanchement,P1", "b,Edema,P2"),
        ("image,ward,Edema,Épanchement", "a,3,1,0,", "b,3,1,0"),
    ],
)
def test_shifted_row_with_an_empty_last_cell_is_skipped(read, header, shifted_row, other_row):
    label_file = read(f"{header}\n{shifted_row}\n{other_row}\n", is_multilabel=True)
    assert list_problems(label_file) == [(2, "malformed_row")]
    assert [row.image for row in label_file.rows] == ["b"]


def test_final_separators_are_accepted_without_a_column_that_can_shift(read):
    label_file = read("image,Edema,Épanchement\na,1,0\nb,0,0\nc,0,1,,\n", True)
    assert list_labels(label_file) == [(1, -1, 0), (0, -1, 0), (0, -1, 1)]


@pytest.mark.parametrize("row", ["Total,30,0", ",30,0", ",y/n,y/n", "image,Edema,Épanchement"])
def test_row_that_describes_no_image_mentions_no_finding(read, row):
    label_file = read(f"image,Edema,Épanchement\n{row}\na,1,\n", True, unreported="unknown")
    assert list_labels(label_file) == [(1, -1, -1)]


def test_joined_findings(read):
    cells = ["Edema| pleural thickening", "No Finding", "Edema|Flu", "", "No Finding|Edema"]
    content = "image,label\n" + "".join(f"a,{cell}\n" for cell in cells)
    label_file = read(content, is_multilabel=True)
    assert list_labels(label_file) == [(1, 1, 0), (0, 0, 0)]
    expected = [(4, "unknown_label"), (5, "missing_label"), (6, "invalid_label")]
    assert list_problems(label_file) == expected
    assert list_labels(read(content, True, aliases={"Flu": ""}))[2] == (1, 0, 0)
    assert list_labels(read(content, True, aliases={"flu": "Épanchement"}))[2] == (1, 0, 1)


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({}, [(1, 0, -1), (-1, 0, -1)]),
        ({"blank": "unknown", "uncertain": "positive"}, [(1, -1, -1), (1, 0, -1)]),
        ({"uncertain": "negative", "aliases": {"Fluid": "Épanchement"}}, [(1, 0, 1), (0, 0, 0)]),
    ],
)
def test_finding_columns_follow_the_policies(read, options, expected):
    content = "Path,Edema,Pleural Thickening,Fluid\na,1.0,,1\nb,-1.0,0.0,\nc,2,0,0\n"
    label_file = read(content, is_multilabel=True, **options)
    assert list_labels(label_file) == expected
    assert list_problems(label_file) == [(4, "invalid_label")]
    assert ("Épanchement" in "".join(label_file.notes)) == ("aliases" not in options)


@pytest.mark.parametrize("content", ["image,label\na,Edema|2\n", "image,Edema,2\na,1,1\n"])
def test_an_ignored_finding_of_the_task_is_unknown(read, content):
    assert list_labels(read(content, True, ("Edema", "2"), aliases={"2": ""})) == [(1, -1)]


def test_finding_columns_must_agree_with_a_label_column(read):
    content = "image,finding,Edema,Épanchement\na,Edema,1,1\nb,Edema,1,\nc,Edema,0,0\n"
    label_file = read(content, is_multilabel=True)
    assert list_problems(label_file) == [(2, "invalid_label"), (4, "invalid_label")]
    assert "rename that column" in label_file.notes[0]
    assert list_labels(read(content, True, label_column="finding")) == [(1, 0, 0)] * 3


def test_no_finding_column_makes_blanks_negative(read):
    content = "image,No Finding,Edema,Épanchement\na,1,,\nb,,1,\nc,,,1\n"
    assert list_labels(read(content, True, blank="unknown"))[:2] == [(0, -1, 0), (1, -1, -1)]


def test_truncated_last_row_is_not_negative(read):
    content = "image,Edema,Épanchement\na,1\nb,1"
    assert list_problems(read(content, is_multilabel=True)) == [(3, "malformed_row")]
    assert list_problems(read(content + ",", is_multilabel=True)) == [(3, "malformed_row")]
    assert list_labels(read(content + ",\n", is_multilabel=True)) == [(1, -1, 0)] * 2
    label_file = read(content + ",", True, blank="unknown", unreported="unknown")
    assert list_labels(label_file) == [(1, -1, -1)] * 2


@pytest.mark.parametrize("last_row", ["b", "b,", "b,Edema|"])
def test_truncated_list_of_findings_is_not_used(read, last_row):
    label_file = read(f"image,label\na,Edema\n{last_row}", True, blank_rows="healthy")
    assert list_problems(label_file) == [(3, "malformed_row")]


def test_second_header_must_have_the_same_columns(read):
    content = "image,Edema,Épanchement\na,1,0\n"
    assert list_labels(read(content * 2, is_multilabel=True)) == [(1, -1, 0)] * 2
    with pytest.raises(ConfigurationError, match="row 3 is a second header"):
        read(content + "file,Épanchement,Edema\nb,1,0\n", is_multilabel=True)
    assert list_problems(read(content + "b,Edema,image\n", True)) == [(3, "invalid_label")]


def test_note_of_several_lines_is_one_cell(read):
    assert list_labels(read('image,label,note\na,0,"left.\nlines, tubes, drains"\nb,1,\n')) == [
        0,
        1,
    ]


def test_sheet_with_a_distant_isolated_cell_is_refused(read, monkeypatch):
    monkeypatch.setattr(table, "MAX_CELL_COUNT", 100)
    workbook = openpyxl.Workbook()
    workbook.active["C40"] = "x"
    with pytest.raises(ConfigurationError, match="row 40 and column 3"):
        read(workbook)


def test_invalid_rows_are_reported_by_number(read):
    label_file = read("Title\nimage,label\na,3\n\nb,-1\nc,1.5\nd,e,Edema\n,Edema\nf,Edema|1\n")
    assert label_file.rows == []
    assert [problem.row for problem in label_file.problems] == [3, 5, 6, 7, 8, 9]


def test_numeric_class_names_are_never_read_as_indices(read):
    label_file = read("image,label\na,1\nb,0\n", class_names=("1", "2"))
    assert (list_labels(label_file), list_problems(label_file)) == ([0], [(3, "unknown_label")])


def test_indices_are_explained_and_refused_where_they_are_ambiguous(read):
    assert "0 = Edema, 2 = Épanchement" in read("image,label\na,0\nb,2\nc\n").notes[0]
    assert read(PLAIN).notes == []
    with pytest.raises(ConfigurationError, match="--alias 1=Edema"):
        read("image,label\na,1\nb,3\n")
    assert list_labels(read("image,label\na,3\n", aliases={"3": "Épanchement"})) == [2]
    label_file = read("image,label\na,0\nb,1\n", is_multilabel=True)
    assert list_problems(label_file) == [(2, "unknown_label"), (3, "unknown_label")]


def test_findings_may_be_joined_by_punctuation_that_no_name_contains(read):
    content = 'image,label\na,"Edema, Épanchement"\nb,Edema;Épanchement\n'
    assert list_labels(read(content, is_multilabel=True)) == [(1, 0, 1)] * 2
    label_file = read(content, True, ("Edema", "Épanchement", "Edema, Épanchement"))
    assert list_labels(label_file) == [(0, 0, 1)]


def test_flags_name_the_columns(read):
    content = PLAIN.replace("image,label,patient", "Bild,Befund,Nr")
    label_file = read(content, image_column="bild", label_column="befund", patient_column="nr")
    assert list_rows(label_file) == EXPECTED


@pytest.mark.parametrize(
    ("content", "options", "message"),
    [
        ("", {}, "--image-column"),
        ("p0 a.png Edema\n", {}, "add a header row, and separate the cells"),
        ("image;diagnosis\na;1\n", {}, r"\['image', 'diagnosis'\].*--label-column"),
        (PLAIN, {"patient_column": "mrn"}, "'mrn'"),
        ("image,label,Label\na,0,1\n", {}, "two columns"),
        ('image,label,note\na,0,"5 cm\nb,1,\nc,1,\n', {}, "line 2 has an unmatched quote"),
        ('image,label\na,0\n"batch two\nb,1\nc,1\n', {}, "line 3 has an unmatched quote"),
        ('image,label,note\na,0,"\nb,1,\nc,1,"\n', {}, "line 2 .* holds the following rows"),
        ('patient,image,label\n",a,0\n\n",b,1\n', {}, "line 2 .* holds the following rows"),
        ('image, note, label\na, ", 0\nb, ", 1\n', {}, "line 2 .* holds the following rows"),
        ("image,label,note\na,0,\nimage,label,patient\nb,1,7\n", {}, "second header"),
        (b"PK\x03\x04 truncated", {}, "unreadable"),
        (PLAIN.encode("cp1252"), {}, "row 3.*--encoding"),
        (PLAIN, {"encoding": "nonsense"}, "unknown encoding"),
        (PLAIN, {"aliases": {"a": "b"}}, "--alias"),
    ],
)
def test_unusable_file_is_refused_with_the_fix(read, content, options, message):
    with pytest.raises(ConfigurationError, match=message):
        read(content, **options)


def test_oversized_file_is_refused(read, monkeypatch):
    monkeypatch.setattr(table, "MAX_FILE_MIB", 0)
    with pytest.raises(ConfigurationError, match="limit"):
        read(PLAIN)


@pytest.mark.parametrize(
    ("content", "role", "header"),
    [
        ("Image,File name,label,patient\n1,3.png,Edema,7\n", "image", "File name"),
        ("Image,Export,label,patient\n1,3.png,Edema,7\n", "image", "Export"),
        ("image,label,Finding,patient\n3.png,1,Edema,7\n", "label", "Finding"),
        ("image,label,Patient,Patient ID\n3.png,Edema,Lee,7\n", "patient", "Patient ID"),
    ],
)
def test_two_candidate_columns_need_an_option(read, content, role, header):
    with pytest.raises(ConfigurationError, match=f"'{header}', and row 2 .*--{role}-column"):
        read(content)
    assert list_rows(read(content, **{f"{role}_column": header})) == [("3.png", 0, "7")]


def test_equal_candidate_columns_need_no_option(read):
    assert list_rows(read("image,file,label,mask\na,a,0,b.png\n")) == [("a", 0, "")]


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("image,finding,present\na,Edema,yes\nb,Edema,no\n", "column 'present'"),
        ("image,finding,seen\na,Edema,1\na,Épanchement,0\n", "column 'seen'"),
        ("image,finding,seen\na,Edema,x\na,Épanchement,\n", "column 'seen'"),
        (
            "image,finding,grade\na,Edema,9\na,Épanchement,1\nb,Edema,2\nb,Épanchement,3\n",
            "column 'grade'",
        ),
        ("image,finding,p\na,Edema,.9\na,Épanchement,.1\nb,Edema,.2\n", "column 'p'"),
        ("image;finding;Wert\na;Edema;0,9\na;Épanchement;1E-3\nb;Edema;1\n", "column 'Wert'"),
        ("image,finding,Probability (%)\na,Edema,93\nb,Edema,2\n", "column 'Probability"),
        ("image,finding,present\na,Edema|Épanchement,yes\nb,Edema,no\n", "column 'present'"),
    ],
)
def test_rows_of_absent_findings_are_refused(read, content, message):
    with pytest.raises(ConfigurationError, match=message):
        read(content, is_multilabel=True)


def test_boolean_property_of_an_image_is_no_presence_column(read):
    content = "image,finding,portable\na,Edema,0\na,Épanchement,0\nb,Edema,1\nc,normal,0\n"
    assert list_labels(read(content, is_multilabel=True))[:3] == [(1, 0, 0), (0, 0, 1), (1, 0, 0)]


def test_boxes_and_pixel_spacing_are_no_scores(read):
    for cells in (("x,y", ".1,.2", ".3,.4", ".5,.6"), ("spacing", ".14", ".14", ".17")):
        content = "image,finding,{}\na,Edema,{}\na,Épanchement,{}\nb,Edema,{}\n".format(*cells)
        assert list_labels(read(content, is_multilabel=True)) == [(1, 0, 0), (0, 0, 1), (1, 0, 0)]


def test_absent_class_of_a_single_label_task_is_refused(read):
    with pytest.raises(ConfigurationError, match="column 'result'"):
        read("image,label,result\na,Edema,positive\nb,Edema,negative\n")
    assert list_labels(read("image,label,result\na,0,negative\nb,1,positive\n")) == [0, 1]


def test_ids_that_a_spreadsheet_rounded_are_refused(read):
    workbook = openpyxl.Workbook()
    workbook.active.append(["image", "label", "patient"])
    workbook.active.append(["a", "Edema", 8124495960591760.0])
    header = "image;label;patient\n"
    for content in (header + "a;Edema;1.2E+15\n", header + "8,12E+15;Edema;7\n", workbook):
        with pytest.raises(ConfigurationError, match=r"row 2 has the ID .*E\+15.* as text"):
            read(content)
    assert list_rows(read(header + "1e15;Edema;12E34\n")) == [("1e15", 0, "12E34")]


def test_findings_in_an_unused_column_are_refused(read):
    content = "image,label,secondary,age\na.png,Edema,Edema,1\nb.png,normal\n"
    expected = [(1, 0, 0), (0, 0, 0), (1, 0, 0)]
    assert list_labels(read(content, True)) == expected[:2]
    content += "c.png,Edema,Épanchement,2\n"
    with pytest.raises(ConfigurationError, match="row 4 has 'Épanchement' in column 'secondary'"):
        read(content, True)
    assert list_labels(read(content, True, label_column="label")) == expected


@pytest.mark.parametrize("header", ["", "Unnamed: 2", "Edema.1", "Edema (right)", "Left edema"])
def test_positive_in_a_second_column_of_a_finding_is_refused(read, header):
    content = f"image,Edema,{header},Épanchement\n,left,right,\na,1,1,0\nb,0,0,1\n"
    assert list_labels(read(content, True)) == [(1, -1, 0), (0, -1, 1)]
    content += "c,0,1,0\n"
    with pytest.raises(ConfigurationError, match=r"row 5 is positive in column 3 .* 'Edema'"):
        read(content, True)
    assert len(read(content, True, ignored_columns=[header]).rows) == 3


@pytest.mark.parametrize(
    "content",
    [
        ",image,Edema\n0,a,1\n1,b,0\n",
        "image,Edema,\na,1,see the report\nb,0,1\n",
        "image,Edema,Prior edema,Left\na,1,0,0\nb,0,1,1\n",
        "image,Edema,Smoker,\na,1,0,0\nb,0,1,1\n",
    ],
)
def test_unrelated_column_beside_a_finding_is_ignored(read, content):
    assert list_labels(read(content, True)) == [(1, -1, -1), (0, -1, -1)]


@pytest.mark.parametrize(
    "mark", ['""""', "''", "〃", "\u201d", "Same", "same as above", "idem", "do.", "See above"]
)
@pytest.mark.parametrize(
    ("header", "first", "further"),
    [("label", "Edema", "Épanchement"), ("Edema,Épanchement", "1,0", "0,1")],
)
def test_finding_with_a_ditto_mark_belongs_to_the_image_above(read, mark, header, first, further):
    content = (
        f"image,patient,site,{header}\na,P1,north,{first}\n{mark},{mark},{mark},{further}\n"
        f"b,{mark},north,{first}\n"
    )
    for conditions in ([], ["site=north"]):
        label_file = read(content, True, conditions=conditions)
        assert [(row.image, row.patient) for row in label_file.rows] == [("a", "P1"), ("b", "P1")]
        assert [(row.image, row.class_indices) for row in label_file.rejected_rows] == [("a", {2})]


@pytest.mark.parametrize(
    ("header", "excluded", "included", "mark", "conditions"),
    [
        ("view", "LATERAL", "PA", "〃", []),
        ("view", "LATERAL", "PA", "same", []),
        ("orientation of film", "LATERAL", "PA", "〃", []),
        ("modality", "CT", "DX", "〃", []),
        ("qc", "bad", "ok", "〃", ["qc!=bad"]),
        ("qc", "bad", "ok", "do.", ["qc=ok"]),
        ("age", "7", "40", "〃", ["age>=18"]),
    ],
)
def test_selection_resolves_ditto_marks(read, header, excluded, included, mark, conditions):
    cells = [included, mark, excluded, mark, mark, included, mark]
    content = "".join(f"{index},{CLASSES[index % 2]},{cell}\n" for index, cell in enumerate(cells))
    label_file = read(f"image,label,{header}\n{content}", conditions=conditions)
    assert [row.image for row in label_file.rows] == ["0", "1", "5", "6"]


def test_ditto_mark_in_a_condition_column_is_no_grade_of_a_finding(read):
    cells = ["ok", "〃", "bad", "〃"] * 6
    content = "".join(f"{index},{CLASSES[index % 3]},{cell}\n" for index, cell in enumerate(cells))
    label_file = read(f"image,label,qc\n{content}", True, conditions=["qc=ok"])
    assert [int(row.image) for row in label_file.rows] == [i for i in range(24) if i % 4 < 2]


def test_ditto_mark_is_no_further_reader(read):
    label_file = read("image,label,reader\na,Edema,R1\na,Edema,〃\nb,Edema,R2\nb,Edema,〃\n")
    assert [row.reader for row in label_file.rows] == ["R1", "R1", "R2", "R2"]


def test_condition_must_name_a_mark_that_may_be_a_value(read):
    content = "image,label,change\na,Edema,worse\nb,Épanchement,same\nc,Edema,better\n"
    with pytest.raises(ConfigurationError, match="row 3 has 'same' in column 'change'"):
        read(content, conditions=["change!=worse"])
    for conditions, expected in [
        (["change=same"], "b"),
        (["change=better"], "c"),
        (["change!=worse", "change!=same"], "c"),
        (["change!=worse", "change=*|same"], "bc"),
    ]:
        assert [row.image for row in read(content, conditions=conditions).rows] == list(expected)


@pytest.fixture
def collect_images(tmp_path, cache):  # noqa: F811
    for name in ("a", "b", "0", "1"):
        write_png(tmp_path / "images" / f"{name}.png")
    return lambda label_file: collect_samples(
        label_file, ImageDirectory(tmp_path / "images"), cache
    )


def create_workbook(*rows):
    workbook = openpyxl.Workbook()
    for row in rows:
        workbook.active.append(row)
    return workbook


@pytest.mark.parametrize("condition", ["qc!=bad", "qc=ok"])
def test_uncalculated_formula_in_the_column_of_a_condition_is_refused(
    read, collect_images, condition
):
    workbook = create_workbook(["image", "Edema", "qc"], ["a", 1, "ok"], ["b", 0, "=Z1"])
    assert len(collect_images(read(workbook, True)).samples) == 2
    with pytest.raises(ConfigurationError, match=r"row 3 has a formula .* column 'qc'"):
        collect_images(read(workbook, True, conditions=[condition]))


@pytest.mark.parametrize("title", ["Total", None, "=COUNTA(A2:A3)"])
def test_uncalculated_totals_row_is_skipped(read, collect_images, title):
    workbook = create_workbook(
        *(["image", "Edema", "Épanchement", "note"], ["a", 1], ["b", 0]),
        [title, "=SUM(B2:B3)", "=SUM(C2:C3)", "positives"],
    )
    inventory = collect_images(read(workbook, True, blank=None, unreported="unknown"))
    assert [sample.label for sample in inventory.samples] == [(1, -1, -1), (0, -1, -1)]
    assert [problem.row for problem in inventory.problems] == [4]


@pytest.mark.parametrize("image", [None, "〃"])
def test_uncalculated_further_finding_skips_the_image_above(read, collect_images, image):
    workbook = create_workbook(["image", "label"], ["a", "Edema"], [image, "=Z1"], ["b", "Edema"])
    assert [sample.name for sample in collect_images(read(workbook, True)).samples] == ["b.png"]


def test_formula_without_a_stored_result_is_not_a_blank(read, collect_images):
    workbook = openpyxl.Workbook()
    workbook.active.append(["=1+1"])
    sheet = workbook.create_sheet("Q1 & Q2")
    for row in [[], [None, "image", "sum", "Edema"], [None, "a", "=D3+0", 1], [None, "b", 0, 0]]:
        sheet.append(row)
    assert list_labels(read(workbook, True)) == [(1, -1, -1), (0, -1, -1)]
    sheet["D4"] = "=1+0"
    with pytest.raises(ConfigurationError, match=r"row 4 has a formula .* column 'Edema'"):
        collect_images(read(workbook, True))
    # A spreadsheet program stores the result, which can be an empty string.
    workbook.save(saved := io.BytesIO())
    with zipfile.ZipFile(saved) as source, zipfile.ZipFile(output := io.BytesIO(), "w") as copy:
        for name in source.namelist():
            copy.writestr(name, source.read(name).replace(b'<c r="D4"', b'<c r="D4" t="str"'))
    label_file = read(output.getvalue(), True, blank_rows="healthy")
    assert list_labels(label_file) == [(1, -1, -1), (0, -1, -1)]


def write_formula_results(results, **calculation):
    """Return a workbook whose column Edema has a formula for each stored result."""
    workbook = openpyxl.Workbook()
    workbook.calculation = CalcProperties(**calculation)
    workbook.active.append(["image", "Edema", "Pleural_Thickening"])
    for index, result in enumerate(results):
        workbook.active.append([f"{index}.png", f"={result}", 0])
    workbook.save(saved := io.BytesIO())
    with zipfile.ZipFile(saved) as source, zipfile.ZipFile(output := io.BytesIO(), "w") as copy:
        for name in source.namelist():
            pattern = rb"<f>(.)</f>(<v ?/>|<v></v>)"
            copy.writestr(name, re.sub(pattern, rb"<f>Z1</f><v>\1</v>", source.read(name)))
    return output.getvalue()


@pytest.mark.parametrize(
    "calculation", [{"fullCalcOnLoad": True}, {"fullCalcOnLoad": None, "calcOnSave": False}]
)
def test_placeholder_result_of_a_formula_is_not_a_negative(read, collect_images, calculation):
    with pytest.raises(ConfigurationError, match=r"row 2 has a formula .* column 'Edema'"):
        collect_images(read(write_formula_results([0, 0], **calculation), True))
    label_file = read(write_formula_results([0, 1], **calculation), True)
    assert list_labels(label_file) == [(0, 0, -1), (1, 0, -1)]


def test_calculated_formulas_may_all_be_negative(read):
    label_file = read(write_formula_results([0, 0], fullCalcOnLoad=None), True)
    assert list_labels(label_file) == [(0, 0, -1)] * 2


def test_ditto_mark_as_label_is_no_other_finding(read):
    label_file = read("image,label\na,Edema\nb,ditto\n", True, ignores_other_findings=True)
    assert list_problems(label_file) == [(3, "unknown_label")]
