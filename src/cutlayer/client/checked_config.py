"""A state directory's JSON files, whose key `checksum` covers all their other keys.

Releases before 0.6.0 ignore the key and write none.
"""

from pathlib import Path
from typing import Any

import msgspec
import xxhash

from cutlayer.deployment.directories import ConfigFile, ConfigT, read_config

_CHECKSUM_KEY = "checksum"


def encode_checked_config(config: ConfigFile, indent: int = 2) -> bytes:
    fields = msgspec.json.decode(msgspec.json.encode(config))
    content = msgspec.json.encode(fields | {_CHECKSUM_KEY: _compute_checksum(fields)})
    return msgspec.json.format(content, indent=indent) + b"\n"


def read_checked_config(path: Path, config_type: type[ConfigT], hint: str) -> ConfigT:
    """Like `read_config`, but raise ConfigurationError if the file fails its checksum."""
    return read_config(path, config_type, hint, _verify_checksum)


def _verify_checksum(content: bytes) -> None:
    fields = msgspec.json.decode(content)
    if fields.pop(_CHECKSUM_KEY, None) not in (None, _compute_checksum(fields)):
        raise ValueError(
            "it fails its checksum; restore it from a copy, or correct it and remove its key "
            f"{_CHECKSUM_KEY!r}"
        )


def _compute_checksum(fields: dict[str, Any]) -> str:
    return xxhash.xxh3_64_hexdigest(msgspec.json.encode(fields, order="sorted"))
