"""Decoding of one DICOM, PNG or JPEG file, recognized by its content, to a grayscale square."""

import hashlib
import warnings
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import numpy as np
import pydicom
import xxhash
from numpy.typing import NDArray
from PIL import Image, ImageOps, UnidentifiedImageError
from pydicom import uid
from pydicom.encaps import get_frame
from pydicom.pixels.processing import apply_color_lut
from pydicom.pixels.utils import pixel_array

from cutlayer.clinic.scans.dicom_display import DisplayError, compute_brightness
from cutlayer.clinic.scans.jpeg_plugin import select_plugin
from cutlayer.clinic.scans.jpeg_truncation import END_MARKER, has_uniform_last_row, is_truncated

WHITE = 65535
REDUCING_GAP = 3
MAX_PIXEL_COUNT = 64_000_000
DICOM_PREFIX_SIZE = 132
DECODER_REVISION = 6
"""Raise it when decode_image or read_header changes its result, to renew the cache."""

_LUMA_WEIGHTS = np.array([0.299, 0.587, 0.114], dtype=np.float32)
_COMMON_BIT_DEPTHS = (8, 10, 12, 14, 16)
# Pillow keeps the high bytes of a 16-bit PNG with several channels. These raw modes give the low
# bytes, in the channels that follow.
_LOW_BYTES_BY_RAW_MODE = {
    "RGB;16B": ("RGB;16L", [0, 1, 2]),
    "RGBA;16B": ("RGBA;16L", [0, 1, 2]),
    "LA;16B": ("RGBA", [1, 1, 1]),
}
_MAX_ROUGHNESS_RATIO = 4
_MAX_OVERLAY_EDGE_FRACTION = 0.1
_TRANSFER_SYNTAX_BY_ENCODING = {
    (True, True): uid.ImplicitVRLittleEndian,
    (False, True): uid.ExplicitVRLittleEndian,
    (False, False): uid.ExplicitVRBigEndian,
}

Brightness = NDArray[np.float32]
"""A two-dimensional image from 0 (black) to 1 (white)."""

FailureReason = Literal["not_an_image", "damaged", "unsupported", "unreadable", "blank"]


@dataclass(frozen=True)
class DecodedImage:
    """Pixels from 0 to WHITE, as a viewer shows them, and the DICOM PatientID or "".

    `file_digest` is that of the file's bytes.
    """

    pixels: NDArray[np.uint16]
    patient: str
    file_digest: str


@dataclass(frozen=True)
class DecodeFailure:
    """Why a file is skipped."""

    reason: FailureReason
    detail: str


class _SkippedFileError(Exception):
    """Raised with the fields of a DecodeFailure."""


def decode_image(path: Path, image_size: int) -> DecodedImage | DecodeFailure:
    """Decode `path` and stretch it to `image_size` by `image_size`. No content makes it raise."""
    try:
        with warnings.catch_warnings(action="ignore"):  # Most real files violate some DICOM rule.
            try:
                brightness, patient = _read_raster_image(path, image_size), ""
            except UnidentifiedImageError:
                brightness, patient = _read_dicom(path)
        pixels = resize_image(brightness, image_size)
        with path.open("rb") as file:
            file_digest = hashlib.file_digest(file, xxhash.xxh3_64).hexdigest()
    except (_SkippedFileError, DisplayError) as error:
        return DecodeFailure(*error.args)
    except Exception as error:  # The decoders raise many unrelated types on damaged input.
        is_system_error = isinstance(error, OSError) and error.errno is not None
        detail = " ".join(str(error).split())[:200] or type(error).__name__
        return DecodeFailure("unreadable" if is_system_error else "damaged", detail)
    if pixels.min() == pixels.max():
        return DecodeFailure("blank", "it is uniformly gray, or its DICOM window hides every pixel")
    return DecodedImage(pixels, patient, file_digest)


def resize_image(brightness: Brightness, image_size: int) -> NDArray[np.uint16]:
    resized = Image.fromarray(brightness).resize(
        (image_size, image_size), Image.Resampling.BILINEAR, reducing_gap=REDUCING_GAP
    )
    return np.array(np.rint(np.asarray(resized).clip(0, 1) * WHITE), np.uint16)


def has_dicom_prefix(prefix: bytes) -> bool:
    """Without the preamble, a DICOM file starts with a tag of group 2 or 8."""
    return prefix[128:] == b"DICM" or prefix[:2] in (b"\x02\x00", b"\x08\x00", b"\x00\x08")


def _check_pixel_count(width: int, height: int) -> None:
    if width * height > MAX_PIXEL_COUNT:
        raise _SkippedFileError(
            "unsupported", f"{width}x{height} pixels exceed the limit of {MAX_PIXEL_COUNT:,}"
        )


def _read_raster_image(path: Path, image_size: int) -> Brightness:
    with Image.open(path, formats=("PNG", "JPEG")) as image:
        _check_pixel_count(*image.size)
        image.draft("L", (2 * image_size, 2 * image_size))  # JPEG decodes faster at a lower scale.
        raw_mode = str(image.tile[0].args)
        is_suspect = image.format != "PNG" and has_uniform_last_row(np.asarray(image))
        if is_suspect and is_truncated(path.read_bytes()):
            raise _SkippedFileError("damaged", "the JPEG data is truncated")
        ImageOps.exif_transpose(image, in_place=True)
        pixels = np.array(image if image.mode.startswith("I") else image.convert("L"), np.float32)
        # Exporters put 10 to 14 bits in a 16-bit PNG without scaling them or recording the depth.
        if raw_mode in _LOW_BYTES_BY_RAW_MODE and pixels.max() < 2 ** (14 - 8):
            colors = np.array(image, np.uint16)[..., :3] << 8 | _read_low_bytes(path, raw_mode)
            pixels = np.rint(colors @ _LUMA_WEIGHTS)
    maximum = pixels.max()
    pixels /= next(2**depth - 1 for depth in _COMMON_BIT_DEPTHS if maximum < 2**depth)
    return pixels


def _read_low_bytes(path: Path, raw_mode: str) -> NDArray[np.uint8]:
    low_byte_mode, channels = _LOW_BYTES_BY_RAW_MODE[raw_mode]
    with Image.open(path, formats=("PNG",)) as image:
        image.tile = [image.tile[0]._replace(args=low_byte_mode)]
        return np.array(ImageOps.exif_transpose(image), np.uint8)[..., channels]


def _read_dicom(path: Path) -> tuple[Brightness, str]:
    dataset = _read_dicom_dataset(path)
    if int(dataset.get("NumberOfFrames") or 1) > 1:
        raise _SkippedFileError("unsupported", f"it has {dataset.NumberOfFrames} frames, not 1")
    _check_pixel_count(dataset.Columns, dataset.Rows)
    pixels = _read_stored_values(dataset)
    if (
        dataset.file_meta.TransferSyntaxUID in uid.JPEGTransferSyntaxes
        and has_uniform_last_row(pixels)
        and is_truncated(get_frame(dataset.PixelData, 0, number_of_frames=1))
    ):
        raise _SkippedFileError("damaged", "the JPEG data in the DICOM file is truncated")
    is_grayscale = dataset.PhotometricInterpretation.startswith("MONOCHROME")
    if not is_grayscale and dataset.get("PresentationLUTShape") == "INVERSE":
        raise _SkippedFileError(
            "unsupported", "it is in colour and INVERSE, so it may be a negative"
        )
    if dataset.PhotometricInterpretation == "PALETTE COLOR":
        colors = apply_color_lut(pixels, dataset)[..., :3]
        is_big_endian = not dataset.file_meta.TransferSyntaxUID.is_little_endian
        if is_big_endian and "RedPaletteColorLookupTableData" in dataset:
            colors = colors.byteswap()  # pydicom applies the byte order only to a segmented table.
        brightness = colors @ _LUMA_WEIGHTS / np.iinfo(colors.dtype).max
    elif pixels.ndim == 3:
        brightness = pixels @ _LUMA_WEIGHTS / (2**dataset.BitsStored - 1)
    elif dataset.BitsStored > 16:
        raise _SkippedFileError("unsupported", f"BitsStored is {dataset.BitsStored}, above 16")
    else:
        lowest = _get_lowest_value(dataset)
        table = compute_brightness(np.arange(2**dataset.BitsStored) + lowest, dataset, pixels)
        brightness = table.take(pixels.astype(np.int32) - lowest, mode="clip")
    return brightness.astype(np.float32, copy=False), str(dataset.get("PatientID") or "").strip()


def _read_dicom_dataset(path: Path) -> pydicom.Dataset:
    with path.open("rb") as file:
        prefix = file.read(DICOM_PREFIX_SIZE)
    if not has_dicom_prefix(prefix):
        raise _SkippedFileError("not_an_image", "it is not a DICOM, PNG or JPEG file")
    dataset = pydicom.dcmread(path, force=True)
    if "PixelData" not in dataset:
        sop_class = dataset.get("SOPClassUID") or dataset.file_meta.get("MediaStorageSOPClassUID")
        if not sop_class or "Image Storage" in sop_class.name:
            raise _SkippedFileError("damaged", "the DICOM file ends before its pixel data does")
        raise _SkippedFileError("not_an_image", f"it is a DICOM {sop_class.name}")
    if not dataset.file_meta.get("TransferSyntaxUID"):
        is_implicit, is_little_endian = map(bool, dataset.original_encoding)
        transfer_syntax = _TRANSFER_SYNTAX_BY_ENCODING[is_implicit, is_little_endian]
        dataset.file_meta.TransferSyntaxUID = transfer_syntax
    is_jpeg = dataset.file_meta.TransferSyntaxUID in uid.JPEGTransferSyntaxes
    if is_jpeg and END_MARKER not in dataset.PixelData:  # libjpeg would fill in gray.
        raise _SkippedFileError("damaged", "the JPEG data in the DICOM file is truncated")
    return dataset


def _get_lowest_value(dataset: pydicom.Dataset) -> int:
    return -(1 << int(dataset.BitsStored) - 1) if dataset.PixelRepresentation else 0


def _read_stored_values(dataset: pydicom.Dataset) -> NDArray[np.integer]:
    """Return the pixels without the bits above BitsStored, which may hold overlays or garbage."""
    plugin = select_plugin(dataset)
    words: NDArray[np.integer] = pixel_array(
        dataset, decoding_plugin=plugin, correct_unused_bits=False
    )
    lowest, value_count = _get_lowest_value(dataset), 1 << dataset.BitsStored
    if lowest <= int(words.min()) and int(words.max()) < lowest + value_count:
        return words
    values = (words.astype(np.int32) - lowest) % value_count + lowest
    if _is_wrapped(values, words):
        raise _SkippedFileError(
            "damaged", f"BitsStored is {dataset.BitsStored}, but its pixels reach {words.max()}"
        )
    return pixel_array(dataset, decoding_plugin=plugin)


def _is_wrapped(values: NDArray[np.integer], words: NDArray[np.integer]) -> bool:
    """Return whether the image is far smoother with the bits of `words` that `values` lacks."""
    row_step = max(1, len(words) // 64)
    masked, whole = (pixels[::row_step].astype(np.float32) for pixels in (values, words))
    masked_steps, whole_steps = (np.square(np.diff(rows, axis=1)) for rows in (masked, whole))
    # An overlay's edge is a step in the whole words only, and a wrap in the masked ones only.
    is_edge = np.diff(whole - masked, axis=1) != 0
    is_overlay = (
        is_edge.mean() < _MAX_OVERLAY_EDGE_FRACTION
        and whole_steps[is_edge].sum() >= masked_steps[is_edge].sum()
    )
    roughness_ratio = (masked_steps.mean() / masked.var()) / (whole_steps.mean() / whole.var())
    return not is_overlay and bool(roughness_ratio > _MAX_ROUGHNESS_RATIO)
