"""Detects JPEG data that ends early but has an end marker. libjpeg fills the rest with gray."""

import imagecodecs
import numpy as np
from numpy.typing import NDArray

END_MARKER = b"\xff\xd9"
_SCAN_MARKER = b"\xff\xda"
_PADDING = bytes(range(0xFF)) * 256  # It holds no marker.
_MAX_UNIT_PIXEL_COUNT = 16 * 16  # Some encoders omit the final bits of the last coding unit.


def has_uniform_last_row(pixels: NDArray[np.generic]) -> bool:
    """Return whether the decoded `pixels` may be truncated, which `is_truncated` decides."""
    return bool((pixels[-1] == pixels[-1, 0]).all())


def is_truncated(content: bytes) -> bool:
    """Bytes that are inserted before the end marker change no pixel of a complete image."""
    offset = 2
    while offset + 1 < len(content) and not content.startswith(_SCAN_MARKER, offset):
        # A segment may hold a thumbnail with its own markers.
        is_segment = content[offset] == 0xFF and content[offset + 1] not in (0, 0xFF)
        offset += 2 + int.from_bytes(content[offset + 2 : offset + 4]) if is_segment else 1
    if (end := content.find(END_MARKER, offset)) < 0:
        return False
    # A marker may follow fill bytes of 0xFF.
    padded = content[:end].rstrip(b"\xff") + _PADDING + END_MARKER
    differs = np.atleast_3d(imagecodecs.jpeg8_decode(content) != imagecodecs.jpeg8_decode(padded))
    return bool(differs.any(axis=2).sum() > _MAX_UNIT_PIXEL_COUNT)
