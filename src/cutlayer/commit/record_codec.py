"""The stored form of a commit record. Equal records have equal bytes."""

import struct
import zlib

import msgspec

from cutlayer.commit.log import CommitRecord
from cutlayer.protocol.errors import FormatVersionError

FORMAT_VERSION = 1
_CHECKSUM = struct.Struct("<I")


def encode_record(record: CommitRecord) -> bytes:
    content = bytes([FORMAT_VERSION]) + msgspec.msgpack.encode(record)
    return _CHECKSUM.pack(zlib.crc32(content)) + content


def decode_record(encoded: bytes) -> CommitRecord:
    """Raises ValueError if `encoded` is damaged, and FormatVersionError."""
    checksum, content = encoded[: _CHECKSUM.size], encoded[_CHECKSUM.size :]
    if not content or checksum != _CHECKSUM.pack(zlib.crc32(content)):
        raise ValueError("the commit record fails its checksum")
    if content[0] != FORMAT_VERSION:
        raise FormatVersionError(
            f"the commit record has format version {content[0]}; "
            f"this release reads {FORMAT_VERSION}"
        )
    return msgspec.msgpack.decode(content[1:], type=CommitRecord)
