"""A tail whose tensors are views of one flat array."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import torch
from torch import Tensor, nn
from torch.nn.modules.batchnorm import _BatchNorm, _NormBase

from cutlayer.protocol.task import Task
from cutlayer.tail.model import MATRIX_LAYERS, FlatArray, Layout, build_tail

# The most that one batch may change running statistics (journal/merge-rule.md).
MAX_VARIANCE_GROWTH = 1.5
MAX_MEAN_SHIFT_IN_DEVIATIONS = 0.5


class BoundModule:
    """One instance of the tail. Writing to `flat` changes its weights."""

    def __init__(self, task: Task, task_directory: Path, device: torch.device) -> None:
        # The fixed seed makes state outside the state_dict the same in every replica.
        with torch.random.fork_rng(devices=[]):
            torch.default_generator.manual_seed(0)
            self.module = build_tail(task, task_directory)
        self.layout = layout = Layout(self.module)
        self.flat = torch.tensor(layout.flatten_state(self.module.state_dict()), device=device)
        self.module.to(device).train()
        self.parameters = [self.module.get_parameter(entry.names[0]) for entry in layout.parameters]
        self._may_change_inputs = _may_change_inputs(self.module)
        self._uses_bfloat16 = task.task.precision == "bfloat16"
        self.buffers = self.flat[layout.buffer_span]
        self._buffer_views: list[tuple[nn.Module, str, Tensor]] = []
        self._byte_entries = [entry for entry in layout.entries if entry.dtype != torch.float32]
        for entry in layout.entries:
            tensor = entry.read(self.flat)
            for name in entry.names:
                owner, attribute = self._find_owner(name)
                getattr(owner, attribute).data = tensor
                if entry in layout.buffers:
                    self._buffer_views.append((owner, attribute, getattr(owner, attribute)))
        self._norm_layers = [m for m in self.module.modules() if isinstance(m, _NormBase)]
        self._layers_in_fallback: list[nn.Module] = []
        for layer in self._norm_layers:
            if isinstance(layer, _BatchNorm):
                layer.register_forward_pre_hook(self._handle_single_value)

    def load(self, weights: FlatArray) -> None:
        """Copy `weights` into the module."""
        if self.flat.is_cpu:
            np.copyto(self.flat.numpy(), weights)
        else:
            self.flat.copy_(torch.tensor(weights))
        for entry in self._byte_entries:
            for name in entry.names:
                getattr(*self._find_owner(name)).data = entry.read(self.flat)

    def forward(self, activations: Tensor, *, training: bool) -> Tensor:
        """Run the tail. `activations` stay unchanged, even if its first layer works in place."""
        if self.module.training != training:
            self.module.train(training)
        inputs = activations.to(self.flat.device)
        try:
            with torch.autocast(inputs.device.type, torch.bfloat16, enabled=self._uses_bfloat16):
                outputs: Tensor = self.module(inputs.clone() if self._may_change_inputs else inputs)
            return outputs.float() if self._uses_bfloat16 else outputs
        finally:
            while self._layers_in_fallback:
                self._layers_in_fallback.pop().training = True
            self._rebind_buffers()

    @contextmanager
    def preserve_buffers(self) -> Iterator[Tensor]:
        """Yield a copy of the buffers, and restore them from it on exit."""
        previous_buffers = self.buffers.clone()
        try:
            yield previous_buffers
        finally:
            self.buffers.copy_(previous_buffers)

    def limit_running_statistics(self, previous_buffers: Tensor) -> None:
        """Bound the change of running statistics, so that one extreme batch cannot ruin them."""

        def get_previous_value(buffer: Tensor) -> Tensor:
            start = int(buffer.storage_offset()) - self.layout.parameter_count
            return previous_buffers[start : start + buffer.numel()]

        for layer in self._norm_layers:
            if layer.running_mean is not None and layer.running_var is not None:
                mean = get_previous_value(layer.running_mean)
                variance = get_previous_value(layer.running_var) + layer.eps
                max_variance = variance * MAX_VARIANCE_GROWTH
                # The further a batch exceeds the variance bound, the less its mean counts.
                confidence = (max_variance / layer.running_var).clamp_(max=1.0)
                max_shift = (variance * confidence).sqrt() * MAX_MEAN_SHIFT_IN_DEVIATIONS
                layer.running_mean.clamp_(mean - max_shift, mean + max_shift)
                layer.running_var.clamp_(max=max_variance)

    def _find_owner(self, name: str) -> tuple[nn.Module, str]:
        path, _, attribute = name.rpartition(".")
        return self.module.get_submodule(path), attribute

    def _rebind_buffers(self) -> None:
        """Move buffers that the forward pass replaced by assignment back into `flat`."""
        for owner, attribute, view in self._buffer_views:
            if (buffer := getattr(owner, attribute)) is not view:
                setattr(owner, attribute, view)
                view.data.copy_(buffer.detach())

    def _handle_single_value(self, layer: nn.Module, inputs: tuple[Tensor, ...]) -> None:
        """Use running statistics where a batch has one value per channel, and so no variance."""
        if layer.training and inputs[0].numel() == inputs[0].shape[1]:
            layer.training = False
            self._layers_in_fallback.append(layer)


def _may_change_inputs(module: nn.Module) -> bool:
    """Return False only if the first layer is known to leave its input alone."""
    while type(module) is nn.Sequential and len(module):
        module = module[0]
    return type(module) not in MATRIX_LAYERS
