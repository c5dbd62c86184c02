"""A clinic's stored files: safetensors, with a format version, a checksum and a JSON header."""

from collections.abc import Mapping
from pathlib import Path
from typing import TypeVar

import msgspec
import safetensors.torch
import torch
from torch import Tensor

from cutlayer.model.safetensors_file import SafetensorsFile, add_checksum, read_safetensors
from cutlayer.protocol.errors import ConfigurationError, FormatVersionError
from cutlayer.system.files import write_atomically

FORMAT_VERSION = "1"
MUON_FORMAT_VERSION = "2"
"""A checkpoint with the state of WhitenedMuon, which release 0.4.0 would load into Adam."""
OFFSETS_FORMAT_VERSION = "3"
"""A header with `fitted_offsets`, which earlier releases would ignore."""
SOFTMAX_OFFSETS_FORMAT_VERSION = "4"
"""The same with cross_entropy, whose offsets the readers of version 3 would ignore."""

Header = TypeVar("Header", bound=msgspec.Struct)
Sections = dict[str, dict[str, Tensor]]
"""Tensors by section and name. The file's keys are "section/name"."""


def get_offsets_format_version(is_multilabel: bool) -> str:
    return OFFSETS_FORMAT_VERSION if is_multilabel else SOFTMAX_OFFSETS_FORMAT_VERSION


def write_tensor_file(
    path: Path,
    header: msgspec.Struct,
    sections: Mapping[str, Mapping[str, Tensor]],
    format_version: str = FORMAT_VERSION,
) -> None:
    """Replace `path` atomically and durably, with mode 0600."""
    tensors = {
        f"{section}/{name}": tensor.detach().cpu().clone(memory_format=torch.contiguous_format)
        for section, named_tensors in sections.items()
        for name, tensor in named_tensors.items()
    }
    metadata = {"format_version": format_version, "header": msgspec.json.encode(header).decode()}
    write_atomically(path, safetensors.torch.save(tensors, add_checksum(tensors, metadata)))


def read_tensor_file(path: Path, header_type: type[Header]) -> tuple[Header, Sections]:
    """Read what `write_tensor_file` wrote. Raises ConfigurationError or FormatVersionError."""
    return decode_tensor_file(read_safetensors(path), header_type)


def is_tensor_file(file: SafetensorsFile) -> bool:
    """Return whether `write_tensor_file` wrote `file`, which may also be a plain state dict."""
    return {"format_version", "header"} <= file.metadata.keys()


def decode_tensor_file(file: SafetensorsFile, header_type: type[Header]) -> tuple[Header, Sections]:
    path, metadata = file.path, file.metadata
    versions = (
        FORMAT_VERSION,
        MUON_FORMAT_VERSION,
        OFFSETS_FORMAT_VERSION,
        SOFTMAX_OFFSETS_FORMAT_VERSION,
    )
    if (version := metadata.get("format_version")) not in versions:
        raise FormatVersionError(
            f"{path} has format version {version}, not {' or '.join(versions)}; "
            "another command or another release of cutlayer wrote it"
        )
    try:
        header = msgspec.json.decode(metadata.get("header", ""), type=header_type)
    except msgspec.DecodeError as error:
        raise ConfigurationError(f"{path} holds no {header_type.__name__}: {error}") from error
    sections: Sections = {}
    for key, tensor in file.tensors.items():
        section, _, name = key.partition("/")
        sections.setdefault(section, {})[name] = tensor
    return header, sections
