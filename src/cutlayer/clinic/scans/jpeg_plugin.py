"""A pydicom decoder plugin for JPEG and JPEG-LS, on imagecodecs."""

import imagecodecs
import pydicom
from pydicom import uid
from pydicom.pixels.decoders.base import DecodeRunner, get_decoder

_PLUGIN_NAME = "cutlayer"
_LOSSY_SYNTAXES = (uid.JPEGBaseline8Bit, uid.JPEGExtended12Bit)
_SYNTAXES = (*uid.JPEGTransferSyntaxes, *uid.JPEGLSTransferSyntaxes)


def select_plugin(dataset: pydicom.Dataset) -> str:
    """Return the `decoding_plugin` for `dataset`, whatever other JPEG plugins are installed."""
    syntax = dataset.file_meta.TransferSyntaxUID
    if syntax in _LOSSY_SYNTAXES and dataset.get("SamplesPerPixel") != 1:
        return "pillow"  # pydicom resolves the colour space with this plugin.
    return _PLUGIN_NAME if is_available(syntax) else ""


def is_available(syntax: str) -> bool:
    return syntax in _SYNTAXES


def decode_frame(content: bytes, runner: DecodeRunner) -> bytes:
    if runner.transfer_syntax in uid.JPEGLSTransferSyntaxes:
        pixels = imagecodecs.jpegls_decode(content)
    else:
        # Equal colour spaces leave the samples as stored.
        space = "RGB" if runner.samples_per_pixel == 3 else None
        pixels = imagecodecs.jpeg8_decode(content, colorspace=space, outcolorspace=space)
    runner.set_option("bits_allocated", 8 * pixels.itemsize)
    if pixels.ndim == 3:
        runner.set_option("planar_configuration", int(pixels.shape[2] != 3))
    return bytes(pixels.tobytes())


for _syntax in _SYNTAXES:
    get_decoder(_syntax).add_plugin(_PLUGIN_NAME, (__name__, decode_frame.__name__))
