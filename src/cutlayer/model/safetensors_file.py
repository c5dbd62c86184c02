"""Safetensors files that are read in one piece, with a checksum in their metadata."""

from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

import msgspec
import safetensors.torch
import torch
import xxhash
from torch import Tensor

from cutlayer.protocol.errors import ConfigurationError

_CHECKSUM_KEY = "cutlayer_checksum"
_LENGTH_BYTES = 8


class _SafetensorsHeader(msgspec.Struct):
    metadata: dict[str, str] | None = msgspec.field(default=None, name="__metadata__")


@dataclass(frozen=True)
class SafetensorsFile:
    """The `content` that `path` had at one time, and what it decodes to."""

    path: Path
    content: bytes
    metadata: dict[str, str]
    tensors: dict[str, Tensor]


def add_checksum(tensors: Mapping[str, Tensor], metadata: Mapping[str, str]) -> dict[str, str]:
    """Return the metadata to save with `tensors`, so that `read_safetensors` detects damage."""
    return {**metadata, _CHECKSUM_KEY: _compute_checksum(tensors, metadata)}


def read_safetensors(path: Path) -> SafetensorsFile:
    """Read any safetensors file, and verify its checksum if it has one.

    Raises ConfigurationError or OSError.
    """
    # `safetensors.safe_open` opens the path twice, and would mix the files of a replacement.
    content = path.read_bytes()
    remedy = "replace it with a good copy"
    try:
        tensors = safetensors.torch.load(content)
        header_end = _LENGTH_BYTES + int.from_bytes(content[:_LENGTH_BYTES], "little")
        header = msgspec.json.decode(content[_LENGTH_BYTES:header_end], type=_SafetensorsHeader)
    except (safetensors.SafetensorError, msgspec.DecodeError) as error:
        raise ConfigurationError(
            f"{path} is damaged or is no safetensors file ({error}); {remedy}"
        ) from error
    metadata = header.metadata or {}
    checksum = metadata.pop(_CHECKSUM_KEY, None)
    if checksum is not None and checksum != _compute_checksum(tensors, metadata):
        raise ConfigurationError(f"{path} is damaged (it does not match its checksum); {remedy}")
    return SafetensorsFile(path, content, metadata, tensors)


def _compute_checksum(tensors: Mapping[str, Tensor], metadata: Mapping[str, str]) -> str:
    types = {name: (str(tensor.dtype), list(tensor.shape)) for name, tensor in tensors.items()}
    checksum = xxhash.xxh3_128(msgspec.json.encode((dict(metadata), types), order="sorted"))
    for name in sorted(tensors):
        if tensors[name].numel():
            checksum.update(tensors[name].detach().flatten().view(torch.uint8).numpy().data)
    return checksum.hexdigest()
