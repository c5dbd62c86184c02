"""Zstandard frames as the tensors of a body."""

import numpy as np
import zstandard
from zstandard import ZstdCompressionParameters

from cutlayer.protocol.errors import InvalidBatchError
from cutlayer.protocol.formats.fields import Fields, get_vector
from cutlayer.protocol.tensor_body import Array

# Feature maps repeat where an image is flat. Other data gets the smallest match table.
MATCH_CODING = ZstdCompressionParameters(compression_level=1, min_match=7, hash_log=16)
ENTROPY_CODING = ZstdCompressionParameters(compression_level=1, min_match=7, hash_log=6)


def compress_array(array: Array, parameters: ZstdCompressionParameters) -> Array:
    frame = zstandard.ZstdCompressor(compression_params=parameters).compress(array.ravel().data)
    return np.frombuffer(frame, np.uint8)


def decompress_field(fields: Fields, name: str, expected_size: int) -> Array:
    """Return `expected_size` read-only bytes. Raises InvalidBatchError."""
    frame = get_vector(fields, name, "U8").data
    try:
        if (size := zstandard.frame_content_size(frame)) != expected_size:
            raise InvalidBatchError(
                f"{name} declares a content size of {size} bytes; expected {expected_size}"
            )
        data = zstandard.ZstdDecompressor().decompress(frame, allow_extra_data=False)
    except zstandard.ZstdError as error:
        raise InvalidBatchError(f"{name} is not one valid Zstandard frame: {error}") from error
    return np.frombuffer(data, np.uint8, expected_size)
