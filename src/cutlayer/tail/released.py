"""Passes through the tail of a release, in float32 and without any client's state.

Each pass maps the release's file and borrows a replica's module, so no release stays in memory.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import safetensors
import torch
from msgspec.structs import replace
from torch import Tensor

from cutlayer.model.losses import FittedOffsets, LabelCounts, create_builtin_loss
from cutlayer.protocol.errors import InvalidBatchError
from cutlayer.protocol.releases import FINDING_OFFSETS_KEY
from cutlayer.protocol.task import TaskSettings
from cutlayer.protocol.tensors import Batch
from cutlayer.tail.bound_module import BoundModule
from cutlayer.tail.replica import Replica, check_finite, reject_batch_on_error


@torch.no_grad()
def compute_release_outputs(replica: Replica, path: Path, activations: Tensor) -> Tensor:
    with _load_release(replica.committed, path), reject_batch_on_error():
        outputs = replica.committed.forward(activations, training=False, in_float32=True)
        outputs = outputs.to("cpu", torch.float32, copy=True)
    check_finite("the tail's output", outputs)
    return outputs


def compute_release_gradient(
    replica: Replica,
    path: Path,
    settings: TaskSettings,
    batch: Batch,
    label_counts: LabelCounts,
    fitted_offsets: FittedOffsets = (),
) -> tuple[Tensor, float]:
    """Return the gradient of the activations, and the loss. The tail has no gradient."""
    if settings.has_custom_loss:
        raise InvalidBatchError("the task has a custom loss, so a release has no gradients")
    assert batch.labels is not None
    model, activations = replica.committed, batch.activations.detach().requires_grad_()
    with _load_release(model, path) as metadata:
        has_offsets = metadata[FINDING_OFFSETS_KEY] == str(True)
        loss = create_builtin_loss(replace(settings, finding_offsets=has_offsets))
        if len(label_counts) != (size := len(loss.count_labels(batch.labels))):
            raise InvalidBatchError(f"there are {len(label_counts)} label counts; send {size}")
        if (count := len(fitted_offsets)) not in (0, settings.class_count):
            raise InvalidBatchError(f"there are {count} offsets; send {settings.class_count}")
        with reject_batch_on_error():
            outputs = model.forward(activations, training=False, in_float32=True)
            outputs = loss.add_fitted_offsets(outputs.cpu(), fitted_offsets)
            value = loss.compute(outputs, batch.labels, torch.tensor(label_counts).float())
            [gradient], _ = model.differentiate([value], [activations])
    check_finite("the loss", value.detach())
    check_finite("the activations' gradient", gradient)
    return gradient, value.item()


@contextmanager
def _load_release(model: BoundModule, path: Path) -> Iterator[dict[str, str]]:
    """Within the block, `model` has the release's tensors. Yields the file's metadata."""
    with safetensors.safe_open(path, "pt") as file:
        names, metadata = file.keys(), file.metadata()
        state = {name: file.get_tensor(name).to(model.flat.device) for name in names}
    with model.replace_state(state), model.preserve_buffers():
        yield metadata
