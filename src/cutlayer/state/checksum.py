"""A checksum of named values and tables, which a round updates by hashing only its changes.

It is the XOR of one hash for each value and for each entry of a table.
"""

from collections.abc import Mapping
from typing import Any

import msgspec
import xxhash


def hash_difference(first: Mapping[str, Any], second: Mapping[str, Any]) -> int:
    """Return the XOR of the checksums of `first` and `second`. An empty mapping has checksum 0."""
    checksum, encode = 0, msgspec.msgpack.Encoder().encode
    for fields, other_fields in ((first, second), (second, first)):
        for name, value in fields.items():
            other_value = other_fields.get(name, msgspec.UNSET)
            if value is other_value:
                continue
            other_table = _convert_to_table(other_value)
            for key, entry in _convert_to_table(value).items():
                if entry is not other_table.get(key, msgspec.UNSET):
                    checksum ^= xxhash.xxh3_64_intdigest(encode((name, key, entry)))
    return checksum


def _convert_to_table(value: Any) -> dict[Any, Any]:
    if isinstance(value, dict):
        return value
    return {} if value is msgspec.UNSET else {None: value}
