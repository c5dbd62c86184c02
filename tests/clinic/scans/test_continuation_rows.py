import csv
import itertools
import random

import pytest

from cutlayer.clinic.scans.class_coverage import ListedImage, describe_class_losses
from cutlayer.clinic.scans.image_directory import ImageDirectory
from cutlayer.clinic.scans.labels import LabelOptions, read_labels
from cutlayer.clinic.scans.problems import Problem
from cutlayer.clinic.scans.samples import collect_samples
from cutlayer.protocol.errors import ConfigurationError
from tests.clinic.scans.test_samples import cache, decoded_paths  # noqa: F401
from tests.scan_files import write_png

CLASSES = ("Edema", "Effusion")
STUDY_COUNT = 8
TABLE_COUNT = 300
MARK = "〃"


@pytest.fixture
def collect(tmp_path, cache):  # noqa: F811
    for index in range(STUDY_COUNT):
        for name in (f"f{index}.png", f"S{index}/IM1.png", f"S{index}/IM2.png"):
            write_png(tmp_path / "images" / name)
    directory, path = ImageDirectory(tmp_path / "images"), tmp_path / "labels.csv"

    def collect_rows(rows, is_multilabel=True, **options):
        with path.open("w", encoding="utf-8") as file:
            csv.writer(file).writerows(r.split(",") if isinstance(r, str) else r for r in rows)
        options = LabelOptions(**{"blank": "negative", "unreported": "negative"} | options)
        return collect_samples(read_labels(path, CLASSES, is_multilabel, options), directory, cache)

    return collect_rows


def get_results(inventory):
    return {sample.name: (sample.label, sample.patient) for sample in inventory.samples}


def create_table(generator):
    """Return a header and rows that are written out, and the options for reading them."""
    choose = generator.choice
    is_multilabel, image_format = choose([True, True, False]), choose(["f{}.png", "S{}"])
    optional = ["reader", "view", "qc", choose(["patient", "patient", "Hospital No"])]
    header = ["image", *choose([["label"], CLASSES]), *choose([[], [], [], ["seen"]])]
    header += [name for name in optional if generator.random() < 0.6]
    generator.shuffle(header)
    rows, labels = [header], [*CLASSES, *["No Finding"] * is_multilabel]
    for index in range(STUDY_COUNT):
        view = choose(["PA", "PA", "AP", "lateral"])
        labels_by_reader = {}
        for _ in range(choose([1, 1, 2, 3])):
            reader = choose(["R1", "R2", "R3"]) if "reader" in header else ""
            label = labels_by_reader.setdefault(reader, choose([*labels * 10, "Efusion"]))
            if is_multilabel and "label" in header and label in CLASSES:
                label = choose(CLASSES)  # A reader's findings add up.
            if image_format == "S{}":
                view = choose(["PA", "PA", "AP", "lateral"])
            cells = {
                "image": image_format.format(index),
                "label": label,
                "reader": reader,
                "view": view,
                "qc": choose(["ok", "ok", "ok", "bad"]),
                "seen": choose(["yes", "no"]),
                **dict.fromkeys(["patient", "Hospital No"], f"H{1000 + index // 2}"),
                **{name: str(int(name == label)) for name in CLASSES},
            }
            rows.append([cells[name] for name in header])
    return rows, {
        "is_multilabel": is_multilabel,
        "reader_rule": choose(["any", "majority"]),
        "conditions": choose([[], ["qc=ok"], ["qc!=bad"]]) if "qc" in header else [],
    }


def abbreviate_table(generator, rows, marks):
    """Replace repeated cells. Only a row without an image cell has further empty cells."""
    image_column, abbreviated = rows[0].index("image"), rows[:2]
    for above, row in itertools.pairwise(rows[1:]):
        cells = [
            generator.choice(marks) if cell == other and generator.random() < 0.8 else cell
            for cell, other in zip(row, above, strict=True)
        ]
        if cells[image_column] == row[image_column]:
            cells = [cell or own for cell, own in zip(cells, row, strict=True)]
        columns = [i for i, name in enumerate(rows[0]) if name in CLASSES]
        if any(cells[i] for i in columns):  # Beside a value, --blank defines an empty cell.
            cells = [cell or (row[i] if i in columns else "") for i, cell in enumerate(cells)]
        abbreviated.append(cells)
    return abbreviated


@pytest.mark.parametrize("marks", [[MARK], [""], [MARK, ""]], ids=["ditto", "merged", "mixed"])
def test_abbreviated_table_gives_no_other_label_or_patient(collect, marks):
    expected_count = actual_count = 0
    for seed in range(TABLE_COUNT):
        generator = random.Random(seed)
        rows, options = create_table(generator)
        # The checks of unused columns count valid rows. The next test covers them.
        options["ignored_columns"] = ["seen", "qc", "Hospital No"]
        expected = get_results(collect(rows, **options))
        expected_count += len(expected)
        inventory = collect(abbreviate_table(generator, rows, marks), **options)
        actual = get_results(inventory)
        actual_count += len(actual)
        assert actual.items() <= expected.items(), seed
        assert actual == expected or inventory.problems, seed
    assert actual_count > expected_count / 3 > TABLE_COUNT


def add_examinations(generator, rows):
    """Add a column of examinations to `rows`, and examinations without a film below each image."""
    choose, header = generator.choice, rows[0]
    extended = [[*header, choose(["Accession", "Acc. No.", "StudyDate", "exam_id"])]]
    for _, group in itertools.groupby(rows[1:], key=lambda row: row[header.index("image")]):
        extended += [[*row, f"A{len(extended)}"] for row in group]
        for _ in range(choose([0, 1, 2])):
            cells = dict(zip(header, extended[-1], strict=False)) | {
                "image": "",
                "label": choose(["cancelled", "no show", "No Finding", ""]),
                "reader": choose(["R1", "R2", "R3"]),
                "view": choose(["PA", "lateral"]),
                **{name: choose("01") for name in CLASSES},
            }
            extended.append([*map(cells.get, header), f"A{len(extended)}"])
    return extended


def test_examinations_without_a_film_change_no_label_and_skip_only_directories(collect):
    for seed in range(TABLE_COUNT):
        generator = random.Random(seed)
        rows, options = create_table(generator)
        extended = add_examinations(generator, rows)
        options["ignored_columns"] = ["seen", "qc", "Hospital No", extended[0][-1]]
        expected = get_results(collect(rows, **options))
        inventory = collect(extended, **options)
        skipped_names = expected.keys() - (results := get_results(inventory)).keys()
        assert results.items() <= expected.items(), seed
        images = [row[rows[0].index("image")] for row in extended]
        preceding_images = {image for image, below in itertools.pairwise(images) if not below}
        for name in skipped_names:
            assert name.startswith("S") and name.partition("/")[0] in preceding_images, seed
            assert any(f"may give image {name!r}" in p.message for p in inventory.problems), seed


def test_measurements_beside_a_label_column_change_no_sample(collect):
    for seed in range(TABLE_COUNT):
        generator = random.Random(seed)
        rows, options = create_table(generator)
        if "label" not in rows[0]:
            continue
        options["ignored_columns"] = ["seen", "qc", "Hospital No"]
        options["unreported"] = generator.choice(["unknown", "negative"])
        header, *rows = abbreviate_table(generator, rows, [""])
        cell, column = generator.choice(["12 mm", "0.83", "3"]), header.index("label")
        extended = [[*row, cell if row[column] == "Effusion" else ""] for row in rows]
        expected = get_results(collect([header, *rows], **options))
        assert get_results(collect([[*header, "Effusion"], *extended], **options)) == expected, seed


def test_counts_below_the_label_column_mention_no_finding(collect):
    rows = ["image,label,age", "f0.png,Edema,50", "f1.png,Edema,61", ",Edema,2", ",Effusion,0"]
    assert [sample.label for sample in collect(rows, unreported="unknown").samples] == [(1, -1)]


@pytest.mark.parametrize("unreported", ["unknown", "negative"])
def test_healthy_blank_row_mentions_the_class_no_finding(tmp_path, unreported):
    (path := tmp_path / "labels.csv").write_text("image,label\nf0.png,Edema\nf1.png,\n")
    options = LabelOptions(blank_rows="healthy", unreported=unreported)
    rows = read_labels(path, ["Edema", "No Finding"], True, options).rows
    assert [row.label for row in rows] == [(1, 0), (0, 1)]


def test_loss_to_continuation_rows_does_not_suggest_subset():
    image = ListedImage(True, class_indices={0}, problems=[Problem(3, "missing_image", "empty")])
    (message,) = describe_class_losses([image] * 5, CLASSES, True)
    assert "--subset" not in message


def test_ditto_marks_outside_the_image_and_labels_change_nothing(collect):
    def get_outcome(rows, options):
        try:
            inventory = collect(rows, **options)
        except ConfigurationError as error:
            return str(error)
        return get_results(inventory), inventory.problems

    for seed in range(TABLE_COUNT):
        generator = random.Random(seed)
        rows, options = create_table(generator)
        columns = [i for i, name in enumerate(rows[0]) if name in ("image", "label", *CLASSES)]
        abbreviated = [
            [row[i] if i in columns else cell for i, cell in enumerate(cells)]
            for row, cells in zip(rows, abbreviate_table(generator, rows, [MARK]), strict=True)
        ]
        assert get_outcome(abbreviated, options) == get_outcome(rows, options), seed


@pytest.mark.parametrize(
    ("rows", "options"),
    [
        (["image,Edema,Effusion", "f0.png,1,0", ",12,1"], {}),
        (["image,reader,Edema,Effusion", "f0.png,R1,1,0", ",Total,12,1"], {}),
        (["image,Edema,Effusion,age", "f0.png,1,0,50", ",0,1,61"], {}),
        (["image,label", "f0.png,Edema", ",No Finding"], {}),
        (["image,label", "f0.png,Edema", ",Effusion"], {"is_multilabel": False}),
        (["image,label,patient,reader", "f0.png,Edema,P1,R1", ",Effusion,P2,R2"], {}),
        (["image,label,view", "f0.png,Edema,PA", ",Edema,lateral"], {}),
        (["image,label,view", "S0,Edema,PA", ",,AP"], {}),
        (["image,label,note", "f0.png,Edema,", ",,checked", "f1.png,,"], {"blank_rows": "healthy"}),
        (["image,label,reader", "f0.png,Edema,R1", ",No Finding,R2"], {}),
        (["image,label", "f0.png,Edema", ",Hernia"], {"ignores_other_findings": True}),
        (["image,label,patient", "f0.png,Edema,P1", ",cancelled,P1"], {}),
        (["image,label,patient,date", "f0.png,Edema,P1,2026-01-05", ",cancelled,,2026-02-09"], {}),
        (["image,label,StudyDate", "f0.png,Edema,2026-01-05", ",cancelled,2026-01-05"], {}),
        (["image,label,patient", "f0.png,Edema,P1", ",60 films,"], {}),
        (
            ["image,Accession,reader,label", "f0.png,A1,R1,Edema", ",A2,R2,cancelled"],
            {"ignores_other_findings": True, "reader_rule": "majority"},
        ),
        (["image,patient,reader,Edema", "f0.png,P1,R1,1", ",P2,R1,n.d.", ",,R2,n.d."], {}),
        (
            ["image,Accession,reader,Edema", "f0.png,A1,R1,1", ",A2,R1,0", ",,R2,0", ",,R3,0"],
            {"reader_rule": "majority"},
        ),
        (["image,patient,label", "f0.png,P1,Edema", ",P2,Edema", ",,Effusion"], {}),
    ],
)
def test_row_without_an_image_that_changes_no_label_skips_nothing(collect, rows, options):
    assert collect(rows, **options).count_classes(CLASSES)["Edema"] > 0


@pytest.mark.parametrize(
    ("rows", "options"),
    [
        (["image,label", "f0.png,Edema", ",Fluid/grade 2"], {"aliases": {"Fluid/*": "Effusion"}}),
        (["image,label,patient", "f0.png,Edema,P1", ",Effusion,-"], {}),
        (["image,label,patient", "f0.png,Edema,P1", ",Edema,Effusion"], {}),
        (["image,Edema,Effusion", "f0.png,1,0", ",0,1"], {}),
        (["image,patient,Edema,Effusion,x", "f0.png,P1,1,0,10", ",,0,1,50"], {}),
        (
            ["image,label,exclude", "f0.png,Edema,", ",Edema,yes", ",Effusion,"],
            {"conditions": ["exclude!=yes"]},
        ),
        (["image,label,x,y", "f0.png,Edema,1,2", ",Efusion,3,4"], {}),
        (["image,patient,label", "f0.png,P1,Edema", ",,pleural fluid"], {}),
        (["image,label", "f0.png,Edema", ",Effusion 2 cm"], {}),
        (["image,patient,label", "f0.png,P1,Edema", ",P2,Edema", ",P1,Effusion"], {}),
        (["patient,image,label", "P1,f0.png,Edema", "Page 2,,", ",,Effusion"], {}),
        (["image,Accession,label", "S0,A1,Edema", ",A2,cancelled", ",A3,Effusion"], {}),
        (["image,patient,Accession,Edema", "S0,S0,A1,1", ",,A2,0"], {}),
        (
            ["image,patient,Accession,label", "S0,S0,A1,Edema", ",,A2,Effusion"],
            {"is_multilabel": False},
        ),
        (["image,label,StudyDate", "S0,Edema,2026-01-05", ",Effusion,2026-02-09"], {}),
        (["image,reader,Edema,date", "f0.png,R1,0,2026-01-05", ",R2,1,2026-02-09"], {}),
        (["image,reader,Edema,Accession", "f0.png,R1,0,A1", ",R2,1,-"], {}),
        (["image,reader,Edema,note,Accession", "f0.png,R1,0,,A1", ",R2,1,left,mild,A1"], {}),
        (
            ["image,label,reader", "f0.png,Edema,R1", ",,R2", ",,R3"],
            {"blank_rows": "healthy", "reader_rule": "majority"},
        ),
    ],
)
def test_continuation_row_that_changes_the_label_skips_the_image(collect, rows, options):
    inventory = collect(rows, **options)
    assert (inventory.samples, inventory.problems[0].reason) == ([], "conflicting_rows")


def test_rows_without_an_image_do_not_affect_the_checks_of_unused_columns(collect):
    rows = ["image,label,smoker", "f0.png,Edema,yes", ",,no", "f1.png,No Finding,no"]
    assert len(collect(rows).samples) == 2
    rows = ["image,label,Hospital No", *(f"f{i}.png,No Finding,H{i // 2}" for i in range(4))]
    with pytest.raises(ConfigurationError, match="--patient-column"):
        collect([*rows, ",,H8", ",,H9"])


@pytest.mark.parametrize("cell", ["^^^^", "↑↑"])
def test_repeated_carets_or_arrows_may_be_a_value(collect, cell):
    rows = ["image,label,crp", "f0.png,Edema,normal", f"f1.png,Edema,{cell}"]
    with pytest.raises(ConfigurationError, match="write the value out"):
        collect(rows, conditions=["crp=normal"])
    assert list(get_results(collect(rows, conditions=["crp=normal", f"crp!={cell}"]))) == ["f0.png"]


@pytest.mark.parametrize(
    ("row", "expected"), [("f1.png,Edema,", ["f1.png", "f2.png"]), (",Edema,", []), ("March,,", [])]
)
def test_ditto_mark_repeats_the_empty_cell_of_an_image(collect, row, expected):
    rows = ["image,label,exclude", "f0.png,Edema,yes", row, f"f2.png,Edema,{MARK}"]
    assert list(get_results(collect(rows, conditions=["exclude!=yes"]))) == expected


@pytest.mark.parametrize(
    ("first", "second", "expected"),
    [
        ("P007_pa.png", "P007_ap.png", "P007"),
        ("scans/P007/a.png", "scans/P007/b.png", "P007"),
        ("P007_pa.png", "P0071_pa.png", ""),
        ("P007_pa.png", "XP007_pa.png", ""),
        ("a.png", "P007.png", ""),
    ],
)
def test_merged_patient_cell_is_restored_if_both_paths_have_the_id(
    tmp_path, first, second, expected
):
    path = tmp_path / "labels.csv"
    path.write_text(f"patient,image,label\nP007,{first},Edema\n,{second},Effusion\n")
    rows = read_labels(path, CLASSES, True, LabelOptions()).rows
    assert [row.patient for row in rows] == ["P007", expected]


@pytest.mark.parametrize("patient", ["0001", "scan"])
def test_number_or_word_in_both_paths_restores_no_patient(tmp_path, patient):
    path = tmp_path / "labels.csv"
    path.write_text(f"patient,image,label\n{patient},a/scan-0001,Edema\n,b/scan-0001,Edema\n")
    rows = read_labels(path, CLASSES, True, LabelOptions()).rows
    assert [row.patient for row in rows] == [patient, ""]


@pytest.mark.xfail(strict=True, reason="in CSV, this merged cell equals a missing patient ID")
def test_patient_cell_merged_over_two_images(collect):
    inventory = collect(["patient,image,label", "P1,f0.png,Edema", ",f1.png,Edema"])
    assert [sample.patient for sample in inventory.samples] == ["P1", "P1"]


@pytest.mark.xfail(reason="the row equals that of an examination without a film", strict=True)
def test_merged_image_cell_with_an_unknown_synonym_skips_the_image(collect):
    assert collect(["image,patient,label", "f0.png,P1,Edema", ",P1,pleural fluid"]).samples == []


@pytest.mark.parametrize(
    "rows",
    [
        ["image,StudyDate,Edema", "{},2026-01-05,1", ",2026-02-09,0"],
        ["image,patient,StudyDate,Edema", "{},P1,2026-01-05,0", ",P1,2026-02-09,1"],
        ["image,patient,StudyDate,label", "{},P1,2026-01-05,Edema", ",P1,2026-02-09,No Finding"],
        ["image,StudyDate,Edema", "{},2026-01-05,1", ",2026-02-09,not read"],
        ["image,patient,Date,Edema", "{},P1,2026-01-05,1", ",,2026-02-09,0"],
        ["image,reader,StudyDate,Edema", "{},R1,2026-01-05,1", ",R2,2026-02-09,0"],
    ],
)
def test_later_examination_with_another_label_skips_a_directory_but_no_single_film(collect, rows):
    assert collect([row.format("S0") for row in rows]).samples == []
    assert len(collect([row.format("f0.png") for row in rows]).samples) == 1


@pytest.mark.parametrize(
    "rows",
    [
        ["image,Accession,Edema", "S0,S0,1", ",S9,0"],
        ["image,StudyDate,Edema", "S0,2026-01-05,1", ",2026-02-09,1"],
        ["image,patient,StudyDate,Edema", "S0,P1,2026-01-05,1", ",P2,2026-02-09,0"],
    ],
    ids=["own_examination", "same_label", "other_patient"],
)
def test_examination_without_a_film_keeps_a_directory_that_it_cannot_contradict(collect, rows):
    assert len(collect(rows).samples) == 2


@pytest.mark.xfail(reason="the row equals that of a later second reading", strict=True)
def test_examination_without_a_film_under_a_plain_date_keeps_the_image_above(collect):
    rows = ["image,reader,Edema,Effusion,date", "f0.png,R1,0,1,2026-01-05", ",R2,1,0,2026-02-09"]
    assert [sample.label for sample in collect(rows).samples] == [(0, 1)]
