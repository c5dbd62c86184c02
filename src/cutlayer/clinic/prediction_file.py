"""The CSV file of predictions."""

import csv
import io
import math
from collections.abc import Sequence
from pathlib import Path

import numpy as np
from torch import Tensor

from cutlayer.clinic.classifier import Classifier
from cutlayer.clinic.thresholds import Thresholds
from cutlayer.system.files import write_atomically

_FORMULA_PREFIXES = ("=", "+", "-", "@")
_HEADER_START = '"image","prediction",'


def write_predictions(
    path: Path,
    classifier: Classifier,
    thresholds: Thresholds | None,
    image_names: Sequence[str],
    probabilities: Tensor,
) -> None:
    """Write the columns `image`, `prediction`, one probability per class or finding, and `tail`."""
    class_names, tail_name = classifier.description.class_names, classifier.get_tail_name()
    limits: list[float] = []
    if classifier.description.is_multilabel:
        values = thresholds.values if thresholds else ()
        limits = classifier.complete_thresholds(values)
    output = io.StringIO()
    writer = csv.writer(output, quoting=csv.QUOTE_NONNUMERIC)
    writer.writerow(map(_escape_formula, ["image", "prediction", *class_names, "tail"]))
    for image_name, row in zip(image_names, probabilities.tolist(), strict=True):
        if limits:
            findings = zip(class_names, row, limits, strict=True)
            positives = [name for name, value, limit in findings if value >= limit]
            prediction = "|".join(positives) or "No Finding"
        else:
            prediction = class_names[row.index(max(row))]
        text_cells = map(_escape_formula, [image_name, prediction])
        # A threshold can be 1e-9, so write the shortest digits that identify the float32.
        numbers = ("" if math.isnan(value) else float(str(np.float32(value))) for value in row)
        writer.writerow([*text_cells, *numbers, _escape_formula(tail_name)])
    text = output.getvalue()
    # Excel reads UTF-8 only after a byte-order mark, which some other readers trip over.
    encoding = "ascii" if text.isascii() else "utf-8-sig"
    write_atomically(path, text.encode(encoding, errors="backslashreplace"))


def is_prediction_file(path: Path) -> bool:
    """Return whether `path` starts as `write_predictions` starts it."""
    with path.open(encoding="utf-8-sig", errors="replace") as file:
        return file.read(len(_HEADER_START)) == _HEADER_START


def _escape_formula(text: str) -> str:
    """Prefix an apostrophe to text that a spreadsheet would evaluate."""
    return f"'{text}" if text.lstrip().startswith(_FORMULA_PREFIXES) else text
