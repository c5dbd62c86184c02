"""How a viewer shows the stored values of a grayscale DICOM file."""

import numpy as np
import pydicom
from numpy.typing import NDArray
from pydicom.pixels.processing import apply_modality_lut, apply_windowing

_DECIMAL_KEYWORDS = ("RescaleSlope", "RescaleIntercept", "WindowCenter", "WindowWidth")
_TRANSFORM_DEFAULTS = {"RescaleSlope": 1, "RescaleIntercept": 0, "VOILUTFunction": "LINEAR"}


def compute_brightness(
    stored_values: NDArray[np.int64], dataset: pydicom.Dataset
) -> NDArray[np.float32]:
    """Apply the modality LUT, the VOI LUT or window, and the polarity to every storable value."""
    for keyword in _DECIMAL_KEYWORDS:
        if "," in (text := str(np.ravel(dataset.get(keyword) or "")[0])):
            dataset.add_new(keyword, "DS", float(text.replace(",", ".")))
    for keyword, default in _TRANSFORM_DEFAULTS.items():
        if not dataset.get(keyword):  # Blank, absent, or a slope of 0.
            setattr(dataset, keyword, default)
    values = apply_modality_lut(stored_values, dataset)
    if _has_table(dataset, "VOILUTSequence"):
        values = _apply_voi_table(values, dataset)
        black, white = 0, max(values.max(), 1)
    elif _has_window(dataset):
        black, white = apply_windowing(np.array([-np.inf, np.inf]), dataset)
        values = apply_windowing(values, dataset)
    else:
        black, white = values.min(), values.max()
    brightness: NDArray[np.float32] = ((values - black) / (white - black)).astype(np.float32)
    # A MONOCHROME1 file that also says INVERSE describes one inversion, not two.
    is_inverted = (
        dataset.PhotometricInterpretation == "MONOCHROME1"
        or dataset.get("PresentationLUTShape") == "INVERSE"
    )
    if is_inverted or _has_descending_presentation_table(dataset):
        brightness = 1 - brightness
    if not (_has_table(dataset, "VOILUTSequence") or _has_window(dataset)):
        # White padding around a film of low contrast would hide it after normalization.
        brightness[stored_values == dataset.get("PixelPaddingValue")] = 0
    return brightness


def _has_descending_presentation_table(dataset: pydicom.Dataset) -> bool:
    if not _has_table(dataset, "PresentationLUTSequence"):
        return False
    entries = _read_table_entries(dataset.PresentationLUTSequence[0], dataset)
    return bool(entries[0] > entries[-1])


def _has_table(dataset: pydicom.Dataset, keyword: str) -> bool:
    return bool(dataset.get(keyword) and dataset[keyword][0].get("LUTData"))


def _has_window(dataset: pydicom.Dataset) -> bool:
    width = dataset.get("WindowWidth") or 0
    return dataset.get("WindowCenter") is not None and float(np.ravel(width)[0]) >= 1


def _apply_voi_table(values: NDArray[np.float64], dataset: pydicom.Dataset) -> NDArray[np.float64]:
    """Look `values` up in the VOI LUT. pydicom's apply_voi wraps indices of 8-bit tables at 256."""
    item = dataset.VOILUTSequence[0]
    first_value = item.LUTDescriptor[1]
    if first_value >= 1 << 15 and values.max() < 1 << 15:  # Implicit VR does not record its sign.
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
