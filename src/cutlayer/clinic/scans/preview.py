"""A contact sheet of decoded images, on which a person can see a wrong polarity or rotation."""

import io
import math
from collections.abc import Sequence

import numpy as np
from PIL import Image, ImageDraw

from cutlayer.clinic.scans.image_cache import ImageCache
from cutlayer.clinic.scans.label_values import POSITIVE
from cutlayer.clinic.scans.samples import Sample

_COLUMN_COUNT = 6
_MAX_TILE_COUNT = 24
_TILE_SIZE = 192
_CAPTION_HEIGHT = 32


def render_preview(
    samples: Sequence[Sample], cache: ImageCache, class_names: Sequence[str]
) -> bytes:
    """Return a PNG of evenly spaced `samples` at the head's resolution, with names and labels."""
    shown = samples[:: math.ceil(len(samples) / _MAX_TILE_COUNT)]
    tile_height = _TILE_SIZE + _CAPTION_HEIGHT
    row_count = math.ceil(len(shown) / _COLUMN_COUNT)
    sheet = Image.new("L", (_COLUMN_COUNT * _TILE_SIZE, row_count * tile_height))
    for index, sample in enumerate(shown):
        image = Image.fromarray((cache.read_pixels(sample.path) >> 8).astype(np.uint8))
        tile = Image.new("L", (_TILE_SIZE, tile_height))
        tile.paste(image.resize((_TILE_SIZE, _TILE_SIZE), Image.Resampling.NEAREST))
        caption = f"{ascii(sample.name)[1:-1][-30:]}\n{_describe_label(sample, class_names)}"
        ImageDraw.Draw(tile).text((2, _TILE_SIZE + 2), caption, fill=255)
        row, column = divmod(index, _COLUMN_COUNT)
        sheet.paste(tile, (column * _TILE_SIZE, row * tile_height))
    output = io.BytesIO()
    sheet.save(output, "PNG")
    return output.getvalue()


def _describe_label(sample: Sample, class_names: Sequence[str]) -> str:
    if isinstance(sample.label, int):
        return class_names[sample.label]
    findings = zip(class_names, sample.label, strict=True)
    return "|".join(name for name, value in findings if value == POSITIVE) or "No Finding"
