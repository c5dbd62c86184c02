"""A tail whose tensors are views of one flat array."""

from contextlib import AbstractContextManager
from pathlib import Path

import numpy as np
import torch
from torch import Tensor, nn
from torch.utils._pytree import tree_leaves, tree_map_only

from cutlayer.protocol.task import Task
from cutlayer.tail.buffers import find_buffer_updates, find_owner, restore_buffers
from cutlayer.tail.input_scaling import InputScaler
from cutlayer.tail.layer_graph import find_redundant_biases
from cutlayer.tail.model import MATRIX_LAYERS, FlatArray, Layout, build_tail
from cutlayer.tail.normalization import find_running_statistics


class BoundModule:
    """One instance of the tail. Writing to `flat` changes its weights.

    No batch changes a buffer: a module that would update one from its batch stays in evaluation
    mode. Only the updates of `merged_buffer_names`, which depend on no batch, outlast a pass.
    """

    def __init__(self, task: Task, task_directory: Path, device: torch.device) -> None:
        def build_module() -> nn.Module:
            # The fixed seed makes state outside the state_dict the same in every replica.
            torch.default_generator.manual_seed(0)
            return build_tail(task, task_directory)

        with torch.random.fork_rng(devices=[]):
            self.module = build_module()
            self._frozen_modules = set(find_running_statistics(self.module))
            names = [
                name
                for name, _ in self.module.named_buffers(remove_duplicate=False)
                if find_owner(self.module, name)[0] not in self._frozen_modules
            ]
            updates = find_buffer_updates(build_module, names, task.task.activation_shape)
        self._frozen_modules |= {
            find_owner(self.module, name)[0] for name in updates.batch_dependent
        }
        self.merged_buffer_names = updates.batch_independent
        # A buffer outside the state_dict that depends on no batch is the tail's own cache.
        cache_names = updates.batch_independent - self.module.state_dict().keys()
        self._buffer_names = [name for name in names if name not in cache_names]
        self.input_scaler = InputScaler(self.module, task.task.activation_shape)
        self.layout = layout = Layout(self.module)
        self.flat = torch.tensor(layout.flatten_state(self.module.state_dict()), device=device)
        self.module.to(device)
        # Batch statistics cancel these. Frozen ones would divide their steps by a small deviation.
        redundant_names = find_redundant_biases(self.module, self.input_scaler.graph)
        for name, parameter in self.module.named_parameters():
            if name in redundant_names and parameter.requires_grad:
                parameter.register_hook(torch.zeros_like)  # type: ignore[no-untyped-call]
        self._is_training: bool | None = None
        self.parameters = [self.module.get_parameter(entry.names[0]) for entry in layout.parameters]
        self._may_change_inputs = _may_change_inputs(self.module)
        self._uses_bfloat16 = task.task.precision == "bfloat16"
        self.buffers = self.flat[layout.buffer_span]
        self._buffer_views: list[tuple[nn.Module, str, Tensor]] = []
        self._byte_entries = [entry for entry in layout.entries if entry.dtype != torch.float32]
        for entry in layout.entries:
            tensor = entry.read(self.flat)
            for name in entry.names:
                owner, attribute = find_owner(self.module, name)
                getattr(owner, attribute).data = tensor
                if name in self.merged_buffer_names and entry in layout.buffers:
                    self._buffer_views.append((owner, attribute, getattr(owner, attribute)))

    def load(self, weights: FlatArray) -> None:
        """Copy `weights` into the module."""
        if self.flat.is_cpu:
            np.copyto(self.flat.numpy(), weights)
        else:
            self.flat.copy_(torch.tensor(weights))
        for entry in self._byte_entries:
            for name in entry.names:
                getattr(*find_owner(self.module, name)).data = entry.read(self.flat)

    def forward(self, activations: Tensor, *, training: bool) -> Tensor:
        """Run the tail. `activations` stay unchanged, even if its first layer works in place.

        In training, a tuple or dict of outputs is returned as it is, for a custom loss.
        """
        if self._is_training != training:
            self._is_training = training
            self.module.train(training)
            for module in self._frozen_modules:
                module.training = False
        inputs = activations.to(self.flat.device).contiguous()  # The tail may call `view`.
        with torch.autocast(inputs.device.type, torch.bfloat16, enabled=self._uses_bfloat16):
            outputs: Tensor = self.module(inputs.clone() if self._may_change_inputs else inputs)
        self._rebind_buffers()
        if self._uses_bfloat16:
            outputs = tree_map_only(Tensor, Tensor.float, outputs)
        return outputs if training else _concatenate_outputs(outputs, len(inputs))

    def preserve_buffers(self) -> AbstractContextManager[None]:
        """Undo the block's changes to buffers, also to those outside the `state_dict`."""
        return restore_buffers(self.module, self._buffer_names)

    def _rebind_buffers(self) -> None:
        """Move buffers that the forward pass replaced by assignment back into `flat`."""
        for owner, attribute, view in self._buffer_views:
            if (buffer := getattr(owner, attribute)) is not view:
                setattr(owner, attribute, view)
                view.data.copy_(buffer.detach())


def _concatenate_outputs(outputs: object, row_count: int) -> Tensor:
    """Return a tensor as it is. Of a tuple or dict, flatten and join the tensors that have rows."""
    if isinstance(outputs, Tensor):
        return outputs
    columns = [
        leaf.reshape(row_count, -1)
        for leaf in tree_leaves(outputs)
        if isinstance(leaf, Tensor) and leaf.shape[:1] == (row_count,)
    ]
    if not columns:
        raise TypeError(
            f"the tail returned {type(outputs).__name__}; return a tensor, or a tuple or dict of "
            "tensors with one row per sample"
        )
    return torch.cat(columns, dim=1)


def _may_change_inputs(module: nn.Module) -> bool:
    """Return False only if the first layer is known to leave its input alone."""
    while type(module) is nn.Sequential and len(module):
        module = module[0]
    return type(module) not in MATRIX_LAYERS
