"""Passes through the tail of a release, in float32 and without any client's state."""

from pathlib import Path

import safetensors
import torch
from msgspec.structs import replace
from torch import Tensor
from torch.func import functional_call

from cutlayer.model.layout import build_tail
from cutlayer.model.losses import LabelCounts, create_builtin_loss
from cutlayer.protocol.errors import InvalidBatchError
from cutlayer.protocol.releases import FINDING_OFFSETS_KEY
from cutlayer.protocol.task import Task
from cutlayer.protocol.tensors import Batch
from cutlayer.tail.replica import check_finite, reject_batch_on_error


class ReleasedTail:
    """A module without weights. Each pass maps a release's file, so no release stays in memory."""

    def __init__(self, task: Task, task_directory: Path, device: str) -> None:
        self._settings = task.task
        self._device = device
        self._module = build_tail(task, task_directory).eval().requires_grad_(False)
        for tensor in self._module.state_dict(keep_vars=True).values():
            tensor.data = tensor.new_empty(0)
        self._module.to(device)

    @torch.no_grad()
    def compute_outputs(self, path: Path, activations: Tensor) -> Tensor:
        outputs = self._run_tail(path, activations)[0].to("cpu", torch.float32, copy=True)
        check_finite("the tail's output", outputs)
        return outputs

    def compute_gradient(
        self, path: Path, batch: Batch, label_counts: LabelCounts
    ) -> tuple[Tensor, float]:
        """Return the gradient of the activations, and the loss. The tail has no gradient."""
        if self._settings.has_custom_loss:
            raise InvalidBatchError("the task has a custom loss, so a release has no gradients")
        assert batch.labels is not None
        activations = batch.activations.detach().requires_grad_()
        outputs, metadata = self._run_tail(path, activations)
        has_offsets = metadata[FINDING_OFFSETS_KEY] == str(True)
        loss = create_builtin_loss(replace(self._settings, finding_offsets=has_offsets))
        if len(label_counts) != (size := len(loss.count_labels(batch.labels))):
            raise InvalidBatchError(f"there are {len(label_counts)} label counts; send {size}")
        with reject_batch_on_error():
            value = loss.compute(outputs.cpu(), batch.labels, torch.tensor(label_counts).float())
            (gradient,) = torch.autograd.grad(value, activations)
        check_finite("the loss", value.detach())
        check_finite("the activations' gradient", gradient)
        return gradient, value.item()

    def _run_tail(self, path: Path, activations: Tensor) -> tuple[Tensor, dict[str, str]]:
        with safetensors.safe_open(path, "pt") as file:
            names, metadata = file.keys(), file.metadata()
            weights = {name: file.get_tensor(name).to(self._device) for name in names}
        with reject_batch_on_error():
            # The copy lets the tail's first layer work in place.
            inputs = activations.to(self._device, copy=True)
            return functional_call(self._module, weights, inputs, tie_weights=False), metadata
