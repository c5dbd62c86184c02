import io
import struct
import zlib
from functools import partial

import imagecodecs
import numpy as np
import pydicom
import pytest
from PIL import ExifTags, Image, PngImagePlugin
from pydicom import uid
from pydicom.encaps import encapsulate

from cutlayer.clinic.scans import images
from cutlayer.clinic.scans.images import WHITE, decode_image
from tests.scan_files import create_dicom, write_dicom, write_report

SIZE = 32
RAMP = np.tile(np.linspace(0, 1, SIZE), (SIZE, 1))
ENCODERS = {
    uid.JPEGLSLossless: imagecodecs.jpegls_encode,
    uid.JPEGLosslessSV1: partial(imagecodecs.jpeg8_encode, lossless=True, bitspersample=12),
    uid.JPEGExtended12Bit: partial(imagecodecs.jpeg8_encode, level=100, bitspersample=12),
}


def compress(dataset, syntax):
    if syntax in ENCODERS:
        dataset.PixelData = encapsulate([bytes(ENCODERS[syntax](dataset.pixel_array))])
        dataset.file_meta.TransferSyntaxUID = syntax
    else:
        dataset.compress(syntax)


def quantize(bit_count, dtype="u2"):
    return np.rint(RAMP * (2**bit_count - 1)).astype(dtype)


def assert_decodes_to(path, expected, tolerance=0.005):
    np.testing.assert_allclose(decode_image(path, SIZE).pixels / WHITE, expected, atol=tolerance)


def create_lut(entries, first_value, bit_count, value_representation="US"):
    item = pydicom.Dataset()
    item.add_new("LUTDescriptor", "US", [len(entries), first_value, bit_count])
    data = entries.tolist() if value_representation == "US" else entries.tobytes()
    item.add_new("LUTData", value_representation, data)
    return [item]


@pytest.fixture
def path(tmp_path):
    return tmp_path / "no-extension"


@pytest.mark.parametrize("bit_count", [10, 12, 15, 16])
def test_dicom_is_scaled_by_bits_stored(path, bit_count):
    assert_decodes_to(write_dicom(path, quantize(bit_count) // 2, bits_stored=bit_count), RAMP / 2)


@pytest.mark.parametrize(
    ("photometric", "shape", "expected"),
    [
        ("MONOCHROME1", "", 1 - RAMP),
        ("MONOCHROME1", "INVERSE", 1 - RAMP),
        ("MONOCHROME2", "INVERSE", 1 - RAMP),
        ("MONOCHROME2", "IDENTITY", RAMP),
    ],
)
def test_polarity_is_inverted_at_most_once(path, photometric, shape, expected):
    write_dicom(path, quantize(12), photometric=photometric, PresentationLUTShape=shape)
    assert_decodes_to(path, expected)


def test_blank_window_function_means_linear(path):
    write_dicom(path, quantize(12), WindowCenter=2048, WindowWidth=4096, VOILUTFunction="")
    assert_decodes_to(path, RAMP)


def test_uniform_image_is_skipped(path):
    write_dicom(path, quantize(12), WindowCenter=-3000, WindowWidth=100)
    assert decode_image(path, SIZE).reason == "blank"
    Image.new("L", (99, 77), 131).save(path, "PNG")
    assert decode_image(path, SIZE).reason == "blank"


@pytest.mark.parametrize(
    "syntax", [None, uid.RLELossless, uid.JPEGLSLossless, uid.JPEG2000Lossless]
)
@pytest.mark.parametrize("bit_count", [13, 16])
def test_pixels_above_bits_stored_are_never_wrapped(path, syntax, bit_count):
    dataset = create_dicom(quantize(bit_count), bits_stored=bit_count)
    if syntax:
        compress(dataset, syntax)
    dataset.BitsStored, dataset.HighBit = 12, 11
    dataset.save_as(path, enforce_file_format=True)
    detail = f"BitsStored is 12, but its pixels reach {2**bit_count - 1}"
    assert decode_image(path, SIZE) == images.DecodeFailure("damaged", detail)


@pytest.mark.parametrize("dtype", ["u2", "i2"])
@pytest.mark.parametrize(
    "unused_bits", [0, 15, np.eye(SIZE), 8 * (RAMP.T < 0.1), np.arange(SIZE) * 7 % 16]
)
def test_overlays_and_garbage_above_bits_stored_are_ignored(path, dtype, unused_bits):
    pixels = quantize(12, dtype) - (2048 if dtype == "i2" else 0)
    dataset = create_dicom(pixels)
    dataset.PixelData = (pixels.view("u2") & 4095 | np.uint16(unused_bits) << 12).tobytes()
    dataset.save_as(path, enforce_file_format=True)
    assert_decodes_to(path, RAMP)


def test_signed_pixels(path):
    assert_decodes_to(write_dicom(path, quantize(12, "i2") - 2048), RAMP)


@pytest.mark.parametrize(("slope", "intercept"), [(2, -1000), (-2, 7190)])
def test_first_window_applies_after_rescale(path, slope, intercept):
    rescale = {"RescaleSlope": slope, "RescaleIntercept": intercept}
    write_dicom(path, quantize(12), WindowCenter=[3095, 1], WindowWidth=[4095, 2], **rescale)
    assert_decodes_to(path, np.clip(2 * (RAMP if slope > 0 else 1 - RAMP) - 0.5, 0, 1))


@pytest.mark.parametrize("width", [0, None])
def test_invalid_window_is_ignored(path, width):
    write_dicom(path, quantize(12), WindowCenter=0, WindowWidth=width, RescaleSlope=None)
    assert_decodes_to(path, RAMP)


@pytest.mark.parametrize(
    ("bit_count", "dtype", "value_representation"),
    [(16, "<u2", "US"), (16, "<u2", "OW"), (8, "<u2", "US"), (8, "u1", "OW")],
)
def test_voi_lut_takes_precedence_over_window(path, bit_count, dtype, value_representation):
    entries = np.rint(np.linspace(0, 1, 4096) ** 2 * (2**bit_count - 1)).astype(dtype)
    lut = create_lut(entries, 0, bit_count, value_representation)
    write_dicom(path, quantize(12), VOILUTSequence=lut, WindowCenter=5, WindowWidth=5)
    assert_decodes_to(path, RAMP**2)


def test_negative_start_of_a_voi_lut_in_implicit_vr(path):
    lut = create_lut(np.arange(4096, dtype="<u2"), 65536 - 1024, 12, "OW")
    write_dicom(path, quantize(12), VOILUTSequence=lut, RescaleSlope=1, RescaleIntercept=-1024)
    assert_decodes_to(path, RAMP)


def test_descending_presentation_lut_inverts(path):
    write_dicom(path, quantize(12), PresentationLUTSequence=[pydicom.Dataset()])
    assert_decodes_to(path, RAMP)
    lut = create_lut(np.arange(4095, -1, -1, dtype="<u2"), 0, 12)
    assert_decodes_to(write_dicom(path, quantize(12), PresentationLUTSequence=lut), 1 - RAMP)


def test_window_with_decimal_commas(path):
    write_dicom(path, quantize(12), WindowCenter=["1024.5", "1"], WindowWidth=["2048.0", "2"])
    path.write_bytes(path.read_bytes().replace(b"1024.5", b"1024,5").replace(b"48.0", b"48,0"))
    assert_decodes_to(path, np.clip(2 * RAMP, 0, 1))


def test_padding_is_black_without_a_window(path):
    dataset = create_dicom(np.where(RAMP < 0.9, quantize(12), 4095))
    dataset.add_new("PixelPaddingValue", "US", 4095)
    dataset.save_as(path, enforce_file_format=True)
    assert_decodes_to(path, np.where(RAMP < 0.9, RAMP, 0))


def test_truncated_jpeg_within_a_complete_dicom_file_is_damaged(path):
    content = io.BytesIO()
    Image.fromarray(quantize(8, "u1")).save(content, "JPEG", quality=100)
    dataset = create_dicom(quantize(8, "u1"), bits_stored=8)
    dataset.file_meta.TransferSyntaxUID = uid.JPEGBaseline8Bit
    dataset.PixelData = encapsulate([content.getvalue()])
    dataset.save_as(path, enforce_file_format=True)
    assert_decodes_to(path, RAMP, tolerance=0.02)
    dataset.PixelData = encapsulate([content.getvalue()[:-20]])
    dataset.save_as(path, enforce_file_format=True)
    assert "truncated" in decode_image(path, SIZE).detail


@pytest.mark.parametrize("syntax", [None, uid.JPEGExtended12Bit, uid.JPEGLosslessSV1])
def test_truncated_jpeg_with_an_end_marker_is_damaged(path, syntax):
    pixels = np.random.default_rng(0).integers(256, size=(256, 256), dtype="u1")
    pixels[-32:] = 128  # A complete image may also end in gray.

    def decode_content(content):
        path.write_bytes(content)
        if syntax:
            dataset = create_dicom(pixels.astype("u2"))
            dataset.file_meta.TransferSyntaxUID, dataset.PixelData = syntax, encapsulate([content])
            dataset.save_as(path, enforce_file_format=True)
        return decode_image(path, SIZE)

    if syntax:
        content = bytes(ENCODERS[syntax](pixels.astype("u2") * 16))
    else:
        Image.fromarray(pixels).save(path, "JPEG", comment=b"\xff\xda a thumbnail \xff\xd9")
        content = path.read_bytes()
    assert isinstance(decode_content(content), images.DecodedImage)
    assert "truncated" in decode_content(content[: len(content) // 2] + b"\xff\xd9").detail


def test_exact_window_may_be_narrower_than_1(path):
    window = {"WindowCenter": 0.2, "WindowWidth": 0.4, "VOILUTFunction": "LINEAR_EXACT"}
    pixels = np.rint(RAMP * 4000).astype("u2")
    write_dicom(path, pixels, bits_stored=16, RescaleSlope=0.0001, RescaleIntercept=0, **window)
    assert_decodes_to(path, RAMP)


def test_voi_lut_of_a_16_bit_image_may_start_below_0(path):
    lut = create_lut(np.arange(4096), 2**16 - 1024, 12)
    write_dicom(path, quantize(12), bits_stored=16, RescaleIntercept=-1024, VOILUTSequence=lut)
    assert_decodes_to(path, RAMP)


def test_12_bit_jpeg_with_a_wrong_scan_header(path):
    dataset = create_dicom(quantize(12))
    compress(dataset, uid.JPEGExtended12Bit)
    content = bytearray(dataset.PixelData)
    content[content.index(b"\xff\xda") + 8] = 0  # The end of the spectral selection, 63.
    dataset.PixelData = bytes(content)
    dataset.save_as(path, enforce_file_format=True)
    assert_decodes_to(path, RAMP)


@pytest.mark.parametrize(
    ("bit_count", "dtype", "value_representation"),
    [(16, "<u2", "US"), (12, "<u2", "OW"), (8, "<u2", "US"), (8, "u1", "OW")],
)
def test_modality_lut(path, bit_count, dtype, value_representation):
    entries = np.rint(np.linspace(2**bit_count - 1, 0, 4096)).astype(dtype)
    lut = create_lut(entries, 0, bit_count, value_representation)
    assert_decodes_to(write_dicom(path, quantize(12), ModalityLUTSequence=lut), 1 - RAMP)


@pytest.mark.parametrize("syntax", [uid.RLELossless, uid.JPEG2000Lossless, *ENCODERS])
def test_compressed_dicom(path, syntax):
    dataset = create_dicom(quantize(12))
    compress(dataset, syntax)
    dataset.save_as(path, enforce_file_format=True)
    assert_decodes_to(path, RAMP)


def test_dicom_without_preamble_gives_its_patient(path):
    dataset = create_dicom(quantize(12), PatientID="007")
    del dataset.file_meta
    dataset.save_as(path, implicit_vr=True)
    assert_decodes_to(path, RAMP)
    assert decode_image(path, SIZE).patient == "007"


def test_inverse_rgb_dicom_is_ambiguous(path):
    pixels = np.dstack([quantize(8, "u1")] * 3)
    write_dicom(path, pixels, bits_stored=8, photometric="RGB", PresentationLUTShape="INVERSE")
    assert "may be a negative" in decode_image(path, SIZE).detail


def test_rgb_dicom(path):
    write_dicom(path, np.dstack([quantize(8, "u1")] * 3), bits_stored=8, photometric="RGB")
    assert_decodes_to(path, RAMP)


@pytest.mark.parametrize("bit_count", [10, 12, 16])
def test_16_bit_png_is_not_saturated(path, bit_count):
    Image.fromarray(quantize(bit_count)).save(path, "PNG")
    assert_decodes_to(path, RAMP)


@pytest.mark.parametrize("bit_count", [8, 10, 12, 14, 16])
@pytest.mark.parametrize(
    ("color_type", "color_count", "alpha_count"), [(2, 3, 0), (4, 1, 1), (6, 3, 1)]
)
def test_16_bit_png_with_several_channels(path, bit_count, color_type, color_count, alpha_count):
    opaque = np.full((SIZE, SIZE), 65535)
    pixels = np.dstack([quantize(bit_count)] * color_count + [opaque] * alpha_count).astype(">u2")
    exif = Image.Exif()
    exif[ExifTags.Base.Orientation] = 6
    with path.open("wb") as file:
        file.write(b"\x89PNG\r\n\x1a\n")
        for chunk_type, content in (
            (b"IHDR", struct.pack(">2I5B", SIZE, SIZE, 16, color_type, 0, 0, 0)),
            (b"eXIf", exif.tobytes().removeprefix(b"Exif\0\0")),
            (b"IDAT", zlib.compress(b"".join(b"\0" + row.tobytes() for row in pixels))),
            (b"IEND", b""),
        ):
            PngImagePlugin.putchunk(file, chunk_type, content)
    assert_decodes_to(path, RAMP.T)


@pytest.mark.parametrize("mode", ["L", "LA", "P", "RGB", "RGBA"])
def test_8_bit_png(path, mode):
    Image.fromarray(quantize(8, "u1")).convert(mode).save(path, "PNG")
    assert_decodes_to(path, RAMP)


def test_exif_rotation(path):
    exif = Image.Exif()
    exif[ExifTags.Base.Orientation] = 6
    Image.fromarray(quantize(8, "u1")).save(path, "JPEG", exif=exif, quality=98)
    assert_decodes_to(path, RAMP.T, tolerance=0.02)


@pytest.mark.parametrize("file_format", ["PNG", "JPEG", "DICOM", "RLE"])
@pytest.mark.parametrize("fraction", [0.3, 0.9])
def test_truncated_file_is_damaged(path, file_format, fraction):
    pixels = np.random.default_rng(0).integers(256, size=(SIZE, SIZE), dtype="u1")
    content = io.BytesIO()
    if file_format in ("PNG", "JPEG"):
        Image.fromarray(pixels).save(content, file_format, quality=100)
    else:
        dataset = create_dicom(pixels, bits_stored=8)
        if file_format == "RLE":
            dataset.compress(uid.RLELossless)
        dataset.save_as(content, enforce_file_format=True)
    path.write_bytes(content.getvalue()[: int(fraction * content.tell())])
    assert decode_image(path, SIZE).reason == "damaged"


def test_other_files_are_skipped_with_a_reason(path, monkeypatch):
    assert decode_image(path, SIZE).reason == "unreadable"
    for content in (b"", b"%PDF-1.7"):
        path.write_bytes(content)
        assert decode_image(path, SIZE).reason == "not_an_image"
    assert decode_image(write_report(path), SIZE).reason == "not_an_image"
    assert "2 frames" in decode_image(write_dicom(path, np.stack([quantize(12)] * 2)), SIZE).detail
    monkeypatch.setattr(images, "MAX_PIXEL_COUNT", SIZE)
    assert decode_image(write_dicom(path, quantize(12)), SIZE).reason == "unsupported"


def create_truncated_lut():
    (item,) = create_lut(np.arange(3000, dtype="<u2"), 0, 12)
    item.LUTDescriptor = [4096, 0, 12]
    return [item]


@pytest.mark.parametrize(
    ("lut", "reason"),
    [
        (create_lut(np.arange(256, dtype="<u2") * 257, 0, 16), None),
        (create_lut(np.arange(256, dtype="<u2") * 257, 3800, 16), None),
        (create_lut(np.full(4096, 9, "<u2"), 0, 16), None),
        (create_lut(np.arange(4096, dtype=">u2"), 0, 16, "OW"), "damaged"),
        (create_truncated_lut(), "damaged"),
    ],
)
def test_broken_voi_lut_gives_the_window_or_is_skipped(path, lut, reason):
    write_dicom(path, quantize(12), VOILUTSequence=lut, WindowCenter=2048, WindowWidth=4096)
    assert_decodes_to(path, RAMP)
    result = decode_image(write_dicom(path, quantize(12), VOILUTSequence=lut), SIZE)
    if reason:
        assert result.reason == reason and "VOI LUT" in result.detail
    else:
        assert_decodes_to(path, RAMP)


@pytest.mark.parametrize(("first_value", "entry_count"), [(0, 1024), (0, 2048), (1800, 512)])
def test_whole_range_replaces_a_windowless_lut_that_clips(path, first_value, entry_count):
    lut = create_lut(np.arange(entry_count, dtype="<u2"), first_value, 16)
    assert_decodes_to(write_dicom(path, quantize(12), VOILUTSequence=lut), RAMP)


def test_lut_may_clip_a_wide_background(path):
    pixels = np.random.default_rng(0).integers(500, size=(SIZE, SIZE), dtype="u2")
    pixels[8:24, 8:24] = quantize(12)[8:24, 8:24]
    lut = create_lut(np.arange(3001, dtype="<u2"), 1000, 16)
    write_dicom(path, pixels, VOILUTSequence=lut, WindowCenter=2048, WindowWidth=4096)
    assert_decodes_to(path, np.clip((pixels - 1000.0) / 3000, 0, 1))


def test_window_that_leaves_only_black_and_white_is_skipped(path):
    write_dicom(path, quantize(12), WindowCenter=2048, WindowWidth=20)
    assert "window clips 100%" in decode_image(path, SIZE).detail


def test_saturating_window_or_modality_lut_is_skipped(path):
    write_dicom(path, quantize(12), WindowCenter=128, WindowWidth=256)
    assert "window clips 97%" in decode_image(path, SIZE).detail
    lut = create_lut(np.arange(256, dtype="<u2") * 257, 0, 16)
    write_dicom(path, quantize(12), ModalityLUTSequence=lut)
    assert "modality LUT clips 97%" in decode_image(path, SIZE).detail


def test_large_collimator_mask_is_not_clipping(path):
    pixels = np.where(RAMP.T < 0.1, quantize(12), 7)
    write_dicom(path, pixels, WindowCenter=2048, WindowWidth=3000)
    assert_decodes_to(path, np.clip((pixels - 548.0) / 3000, 0, 1))


@pytest.mark.parametrize("byte_order", "<>")
def test_palette_of_16_bits_decodes_in_either_byte_order(tmp_path, byte_order):
    pixels = np.arange(256, dtype="u1").reshape(16, 16)
    dataset = create_dicom(pixels, bits_stored=8, photometric="PALETTE COLOR")
    table = (np.arange(256) << 8).astype(f"{byte_order}u2").tobytes()
    for color in ("Red", "Green", "Blue"):
        dataset.add_new(f"{color}PaletteColorLookupTableDescriptor", "US", [256, 0, 16])
        dataset.add_new(f"{color}PaletteColorLookupTableData", "OW", table)
    if byte_order == ">":
        dataset.file_meta.TransferSyntaxUID = pydicom.uid.ExplicitVRBigEndian
    pydicom.dcmwrite(tmp_path / "film", dataset, enforce_file_format=True)
    decoded = decode_image(tmp_path / "film", 16).pixels
    np.testing.assert_allclose(decoded, pixels.astype(int) << 8, atol=1)
