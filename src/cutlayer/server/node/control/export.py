"""A version's tail as a safetensors file."""

import tempfile
from pathlib import Path

import safetensors.torch

from cutlayer.model.layout import EXPORT_FORMAT_KEY, EXPORT_FORMAT_VERSION, RESTORED_VERSION_KEY
from cutlayer.model.safetensors_file import add_checksum
from cutlayer.protocol.releases import FINDING_OFFSETS_KEY
from cutlayer.server.node.node import Node
from cutlayer.state.version import Version


def encode_tail(node: Node, version: Version, **metadata: str) -> bytes:
    """Call this in a thread."""
    weights = node.merge_rule.get_weights(version.tensors)
    state_dict = node.layout.build_state_dict(weights, version.batch_count)
    metadata.setdefault(FINDING_OFFSETS_KEY, str(node.task.task.finding_offsets))
    metadata |= {"version": str(version.number), EXPORT_FORMAT_KEY: EXPORT_FORMAT_VERSION}
    if version.restored_number:
        metadata[RESTORED_VERSION_KEY] = str(version.restored_number)
    # `safetensors.torch.save` holds the GIL, for a large tail past the failure timeout.
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "tail.safetensors"
        safetensors.torch.save_file(state_dict, path, add_checksum(state_dict, metadata))
        return path.read_bytes()
