"""How a viewer shows the stored values of a grayscale DICOM file."""

from collections.abc import Iterator

import numpy as np
import pydicom
from numpy.typing import NDArray
from pydicom.pixels.processing import apply_windowing

_DECIMAL_KEYWORDS = ("RescaleSlope", "RescaleIntercept", "WindowCenter", "WindowWidth")
_TRANSFORM_DEFAULTS = {"RescaleSlope": 1, "RescaleIntercept": 0, "VOILUTFunction": "LINEAR"}
# Fractions of the pixels that a transform clips to black or white.
_SUSPECT_CLIPPED_FRACTION = 0.3
_MAX_CLIPPED_FRACTION = 0.85
_CLIPPING_TOLERANCE = 1e-5
_MAX_TABLE_VARIATION_RATIO = 1.5
_WHOLE_RANGE = "modality LUT"
_INVALID_TABLE_DETAIL = "is shorter than LUTDescriptor states, or is not monotonic"


class DisplayError(Exception):
    """No transform of the file shows its image. The arguments are a reason and a detail."""


def compute_brightness(
    stored_values: NDArray[np.int64], dataset: pydicom.Dataset, pixels: NDArray[np.integer]
) -> NDArray[np.float32]:
    """Apply the modality LUT, the VOI LUT or window, and the polarity to every storable value.

    The window, or else the whole range, replaces a VOI LUT that clips many `pixels`.
    Raises DisplayError.
    """
    for keyword in _DECIMAL_KEYWORDS:
        if "," in (text := str(np.ravel(dataset.get(keyword) or "")[0])):
            dataset.add_new(keyword, "DS", float(text.replace(",", ".")))
    for keyword, default in _TRANSFORM_DEFAULTS.items():
        if not dataset.get(keyword):  # Blank, absent, or a slope of 0.
            setattr(dataset, keyword, default)
    if _has_table(dataset, "ModalityLUTSequence"):
        if not _is_valid_table(dataset.ModalityLUTSequence[0], dataset):
            raise DisplayError("damaged", f"its modality LUT {_INVALID_TABLE_DETAIL}")
        values = _apply_table(stored_values, dataset.ModalityLUTSequence[0], dataset)
    else:
        values = stored_values * float(dataset.RescaleSlope) + float(dataset.RescaleIntercept)
    # A correct window may clip a wide background, or the lungs at the centre of a slice.
    top, left = (size // 4 for size in pixels.shape)
    regions = pixels, pixels[top : -top or None, left : -left or None]
    region_indices = [_sample_foreground(region) - stored_values[0] for region in regions]
    name, brightness = _select_transform(values, dataset, region_indices)
    # A MONOCHROME1 file that also says INVERSE describes one inversion, not two.
    is_inverted = (
        dataset.PhotometricInterpretation == "MONOCHROME1"
        or dataset.get("PresentationLUTShape") == "INVERSE"
    )
    if is_inverted or _has_descending_presentation_table(dataset):
        brightness = 1 - brightness
    if name == _WHOLE_RANGE:
        # White padding around a film of low contrast would hide it after normalization.
        brightness[stored_values == dataset.get("PixelPaddingValue")] = 0
    return brightness


def _sample_foreground(pixels: NDArray[np.integer]) -> NDArray[np.int64]:
    """Return a grid of pixels without padding and masks: the extreme and most frequent values."""
    step = max(1, min(pixels.shape) // 128)
    grid = pixels[::step, ::step].astype(np.int64)
    values, counts = np.unique(grid, return_counts=True)
    counts[[0, -1, int(counts.argmax())]] = 0
    return values.repeat(counts)


def _select_transform(
    values: NDArray[np.float64], dataset: pydicom.Dataset, region_indices: list[NDArray[np.int64]]
) -> tuple[str, NDArray[np.float32]]:
    candidates = []
    for name, transformed in _generate_transforms(values, dataset):
        brightness = transformed.astype(np.float32)
        distances = np.minimum(brightness - brightness.min(), brightness.max() - brightness)
        is_clipped = distances < _CLIPPING_TOLERANCE
        clipped_fraction = min(
            np.count_nonzero(is_clipped.take(indices, mode="clip")) / max(1, indices.size)
            for indices in region_indices
        )
        if clipped_fraction <= _SUSPECT_CLIPPED_FRACTION:
            return name, brightness
        candidates.append((clipped_fraction, name, brightness))
    clipped_fraction, name, brightness = min(candidates, key=lambda candidate: candidate[0])
    if clipped_fraction > _MAX_CLIPPED_FRACTION:
        raise DisplayError(
            "blank",
            f"its {name} clips {clipped_fraction:.0%} of the image to black or white; "
            "export it again",
        )
    return name, brightness


def _generate_transforms(
    values: NDArray[np.float64], dataset: pydicom.Dataset
) -> Iterator[tuple[str, NDArray[np.float64]]]:
    """Yield the name and the result, from 0 to 1, of each VOI transform in order of precedence."""
    if _has_table(dataset, "VOILUTSequence"):
        if _is_valid_table(dataset.VOILUTSequence[0], dataset):
            entries = _apply_table(values, dataset.VOILUTSequence[0], dataset)
            yield "VOI LUT", entries / max(entries.max(), 1)
        elif not _has_window(dataset):
            raise DisplayError("damaged", f"its VOI LUT {_INVALID_TABLE_DETAIL}")
    if _has_window(dataset):
        black, white = apply_windowing(np.array([-np.inf, np.inf]), dataset)
        yield "DICOM window", (apply_windowing(values, dataset) - black) / (white - black)
    else:
        yield _WHOLE_RANGE, (values - values.min()) / (values.max() - values.min())


def _is_valid_table(item: pydicom.Dataset, dataset: pydicom.Dataset) -> bool:
    """The steps of a monotonic table add up to its range; swapped bytes give far more."""
    entries = _read_table_entries(item, dataset)
    if entries.size < (item.LUTDescriptor[0] or 1 << 16):
        return False
    return bool(abs(np.diff(entries.ravel())).sum() <= _MAX_TABLE_VARIATION_RATIO * np.ptp(entries))


def _has_descending_presentation_table(dataset: pydicom.Dataset) -> bool:
    if not _has_table(dataset, "PresentationLUTSequence"):
        return False
    entries = _read_table_entries(dataset.PresentationLUTSequence[0], dataset)
    return bool(entries[0] > entries[-1])


def _has_table(dataset: pydicom.Dataset, keyword: str) -> bool:
    return bool(dataset.get(keyword) and dataset[keyword][0].get("LUTData"))


def _has_window(dataset: pydicom.Dataset) -> bool:
    width = float(np.ravel(dataset.get("WindowWidth") or 0)[0])
    is_valid = width > 0 if dataset.VOILUTFunction in ("LINEAR_EXACT", "SIGMOID") else width >= 1
    return dataset.get("WindowCenter") is not None and is_valid


def _apply_table(
    values: NDArray[np.float64 | np.int64], item: pydicom.Dataset, dataset: pydicom.Dataset
) -> NDArray[np.float64]:
    """Look `values` up in a LUT. pydicom's functions fail on tables of 8 or 12 bits."""
    first_value = item.LUTDescriptor[1]
    # Implicit VR does not record its sign. It is signed if the table's input can be negative.
    if first_value >= 1 << 15 and (values.min() < 0 or values.max() < 1 << 15):
        first_value -= 1 << 16
    indices = values.astype(np.int64) - first_value
    return np.asarray(_read_table_entries(item, dataset).take(indices, mode="clip"))


def _read_table_entries(item: pydicom.Dataset, dataset: pydicom.Dataset) -> NDArray[np.float64]:
    entries = item.LUTData
    if isinstance(entries, bytes):
        word_type = "<u2" if dataset.file_meta.TransferSyntaxUID.is_little_endian else ">u2"
        has_byte_entries = len(entries) == item.LUTDescriptor[0]
        entries = np.frombuffer(entries, "u1" if has_byte_entries else word_type)
    return np.asarray(entries, np.float64)
