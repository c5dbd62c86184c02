"""A small stored value: a CRC-32, a format version, and the content."""

import zlib

from cutlayer.protocol.errors import FormatVersionError

_CHECKSUM_SIZE = 4


def check_format_version(source: object, version: int, min_version: int, max_version: int) -> None:
    if not min_version <= version <= max_version:
        readable = f"{min_version} to {max_version}" if min_version < max_version else max_version
        raise FormatVersionError(
            f"{source} has format version {version}; this release reads {readable}"
        )


def encode_checked(content: bytes, format_version: int) -> bytes:
    body = bytes([format_version]) + content
    return zlib.crc32(body).to_bytes(_CHECKSUM_SIZE, "little") + body


def decode_checked(encoded: bytes, format_version: int, source: object) -> bytes | None:
    """Return the content, or None if it is damaged. FormatVersionError names `source`."""
    checksum, body = encoded[:_CHECKSUM_SIZE], encoded[_CHECKSUM_SIZE:]
    if not body or int.from_bytes(checksum, "little") != zlib.crc32(body):
        return None
    check_format_version(source, body[0], format_version, format_version)
    return body[1:]
