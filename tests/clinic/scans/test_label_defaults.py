"""Tables with several possible readings, under the default options."""

import pytest

from cutlayer.clinic.scans.labels import LabelOptions, read_labels
from cutlayer.protocol.errors import ConfigurationError

FINDINGS = ("Edema", "Effusion", "Mass")
CLASSES = ("normal", "pneumonia")


@pytest.fixture
def read(tmp_path):
    def read_lines(*lines, class_names=FINDINGS, **options):
        path = tmp_path / "labels.csv"
        path.write_text("\n".join(lines) + "\n")
        label_file = read_labels(path, class_names, class_names != CLASSES, LabelOptions(**options))
        return {row.image: row.label for row in label_file.rows}

    return read_lines


def test_blank_cell_needs_a_choice(read):
    lines = ["image,Edema,Effusion,Mass", "a,1,,0", "b,0,1,0"]
    with pytest.raises(ConfigurationError, match=r"row 2 is blank in column 'Effusion'.*--blank"):
        read(*lines)
    assert read(*lines, blank="negative")["a"] == (1, 0, 0)
    assert read(*lines, blank="unknown")["a"] == (1, -1, 0)


@pytest.mark.parametrize("blank", [None, "negative", "unknown"])
@pytest.mark.parametrize(
    "lines",
    [
        ("image,Edema,Effusion,Mass", "a,1,1,1", "b,,,"),
        ("image,label", "a,Edema|Effusion|Mass", "b"),
    ],
)
def test_blank_row_is_healthy_only_on_request(read, lines, blank):
    assert read(*lines, blank=blank) == {"a": (1, 1, 1)}
    assert read(*lines, blank=blank, blank_rows="healthy")["b"] == (0, 0, 0)


@pytest.mark.parametrize(
    "lines",
    [
        ("image,label,Effusion", "a,Edema,0", "b,No Finding,0"),
        ("image,No Finding,Edema,Effusion,Mass", "a,,1,0,", "b,1,,,"),
    ],
)
def test_finding_that_no_row_mentions_is_negative_only_on_request(read, lines):
    assert read(*lines) == {"a": (1, 0, -1), "b": (0, 0, -1)}
    assert read(*lines, unreported="negative") == {"a": (1, 0, 0), "b": (0, 0, 0)}


@pytest.mark.parametrize(
    ("high", "low", "last_row"),
    [
        ("0.97", "0.02", ""),
        ("97", "2", ""),
        ("97", "2", "c,No Finding,"),
        ("97", "2", "c,No Finding,0\n" * 5),
        ("yes", "no", "c,No Finding,n/a"),
        ("ja", "nein", "c,Mass,ja"),
        ("0.97", "0.02", "c,No Finding,"),
        ("9.7E-01", "2.0E-02", "c,No Finding,"),
        ("0.97", "0.02", "c,No Finding,\nd,Mass,0.9\ne,Mass,#DIV/0!"),
        ("97%", "2%", "c,No Finding,"),
    ],
)
def test_score_column_stops_under_any_header(read, high, low, last_row):
    lines = ["image,finding,abnormality", f"a,Edema,{high}", f"b,Edema,{low}", last_row]
    with pytest.raises(ConfigurationError, match=r"column 'abnormality'.*--ignore-column"):
        read(*lines)
    assert read(*lines, ignored_columns=["abnormality"])["b"][0] == 1


@pytest.mark.parametrize(
    "cells", [("y", "1", "0", ""), ("model_a,model_b", ".9,.8", ".1,.2", ".3,.1")]
)
def test_scores_are_not_taken_for_coordinates(read, cells):
    with pytest.raises(ConfigurationError, match="--ignore-column"):
        read("image,finding,{}\na,Edema,{}\nb,Edema,{}\nc,No Finding,{}".format(*cells))


@pytest.mark.parametrize(
    "cells",
    [
        ("Bbox [x,y,w,h]", "1,2,3,4", "5,6,7,8"),
        ("Age (years),Patient Sex,StudyDate", "40,F,20260101", "50,M,20260102"),
    ],
)
def test_table_without_healthy_rows_may_have_boxes_and_ages(read, cells):
    assert list(read("image,finding,{}\na,Edema,{}\nb,Edema,{}".format(*cells))) == ["a", "b"]


def test_class_ids_and_sparse_measurements_are_no_scores(read):
    lines = ["image,finding,class_id,pO2", "a,Cyst,1,90", "b,Scar,2,", "c,Scar,2,", "d,normal,,"]
    assert len(read(*lines, aliases={"Cyst": "Mass", "Scar": "Mass"})) == 4


@pytest.mark.parametrize(
    "lines",
    [
        *(("image,label", "a,Edema", "b,Normal", f"c,{cell}") for cell in ("No Finding", "[]", "")),
        ("image,Normal,Edema", "a,0,1", "b,1,0", "c,,"),
    ],
)
def test_healthy_film_is_positive_for_the_healthy_class_of_a_task(read, lines):
    assert read(*lines, class_names=("Normal", "Edema"), blank_rows="healthy")["c"] == (1, 0)


def test_one_column_per_class(read):
    lines = ["path,pneumonia,normal", "a,1,0", "b,,x", "c,1,1", "d,0,0", "e,,"]
    assert read(*lines, class_names=CLASSES) == {"a": 1, "b": 0}


@pytest.mark.parametrize("header", ["normal", "isNormal", "healthy", "No Finding", "no_pneumonia"])
def test_indicator_of_a_class_is_not_read_as_an_index(read, header):
    lines = [f"path,{header},pneumonia", "a,0,1", "b,1,0"]
    with pytest.raises(ConfigurationError, match="may not mean class 1"):
        read(*lines, class_names=CLASSES, label_column=header)
    aliases = {"1": "normal", "0": "pneumonia"}
    for options in ({"label_column": header, "aliases": aliases}, {"label_column": "pneumonia"}):
        assert read(*lines, class_names=CLASSES, **options) == {"a": 1, "b": 0}
