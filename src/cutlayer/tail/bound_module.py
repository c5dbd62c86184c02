"""A tail whose tensors are views of one flat array."""

from collections.abc import Sequence
from contextlib import AbstractContextManager, nullcontext, suppress
from functools import partial
from pathlib import Path

import numpy as np
import torch
from torch import Tensor, nn
from torch.utils._pytree import tree_leaves, tree_map_only

from cutlayer.model.graph import GraphModule
from cutlayer.model.input_scaling import InputScaler
from cutlayer.model.layer_graph import find_redundant_biases
from cutlayer.model.layout import MATRIX_LAYERS, FlatArray, Layout, build_tail, use_fixed_seed
from cutlayer.model.normalization import find_running_statistics
from cutlayer.protocol.task import Task, TaskSettings
from cutlayer.tail.buffers import find_buffer_updates, find_owner, restore_buffers
from cutlayer.tail.cpu.functions import run_operations
from cutlayer.tail.cpu.layers import Bfloat16Layers, Float32Layers
from cutlayer.tail.cpu.small_images import SmallImageGuard
from cutlayer.tail.segments import Segments


class BoundModule:
    """One instance of the tail. Its weights are views of `flat`.

    On a CPU in bfloat16, some layers compute on `packed_weights`. The first pass after `load`
    derives those from `flat`, and whoever changes `flat` later must update them too.

    No batch changes a buffer: a module that would update one from its batch stays in evaluation
    mode. Only the updates of `merged_buffer_names`, which depend on no batch, outlast a pass.
    """

    def __init__(self, task: Task, task_directory: Path, device: torch.device) -> None:
        build_module = use_fixed_seed()(partial(build_tail, task, task_directory))
        with use_fixed_seed():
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
        self.flat = torch.from_numpy(layout.flatten_state(self.module.state_dict())).to(device)
        if device.type != "cpu":
            _configure_cudnn(self.module)
        self.module.to(device)
        # Batch statistics cancel these. Frozen ones would divide their steps by a small deviation.
        redundant_names = find_redundant_biases(self.module, self.input_scaler.graph)
        self._redundant_biases = {
            parameter
            for name, parameter in self.module.named_parameters()
            if name in redundant_names
        }
        self._is_training: bool | None = None
        self.parameters = [self.module.get_parameter(entry.names[0]) for entry in layout.parameters]
        self._may_change_inputs = not _starts_with_matrix_layer(self.module)
        self._uses_bfloat16 = uses_bfloat16(task.task, device)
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
        is_packed = self._uses_bfloat16 and device.type == "cpu"
        self._layers = Bfloat16Layers(self.module) if is_packed else None
        self._chains = self._layers or (Float32Layers(self.module) if self.flat.is_cpu else None)
        self.packed_weights = self._layers.packed_weights if self._layers else {}
        self._needs_packing = True
        self._split_layers = [
            layer
            for layer in self.module.modules()
            if not (layer._modules or "forward" in vars(layer))
            and any(parameter.requires_grad for parameter in layer.parameters())
        ]
        self.input_dtype, self._input_format = torch.float32, torch.contiguous_format
        self._guard: AbstractContextManager[object] = nullcontext()
        if self._layers:
            if self._layers.is_channels_last:
                self._choose_memory_format(self._layers, task.task.activation_shape)
            self._guard_small_images(task.task.activation_shape)
        elif isinstance(self._chains, Float32Layers):
            self._chains.probe_tail(partial(self._can_differentiate, task.task.activation_shape))

    def load(self, weights: FlatArray) -> None:
        """Copy `weights` into the module."""
        self._needs_packing = True
        if self.flat.is_cpu:
            np.copyto(self.flat.numpy(), weights)
        else:
            self.flat.copy_(torch.from_numpy(np.require(weights, requirements="W")))
        for entry in self._byte_entries:
            for name in entry.names:
                getattr(*find_owner(self.module, name)).data = entry.read(self.flat)

    def forward(self, activations: Tensor, *, training: bool, in_float32: bool = False) -> Tensor:
        """Run the tail. `activations` stay unchanged, even if its first layer works in place.

        In training, a tuple or dict of outputs is returned as it is, for a custom loss.
        `in_float32` overrides the task's precision, and uses only PyTorch's own layers.
        """
        return self.forward_group([activations], training=training, in_float32=in_float32)[0][0]

    def forward_group(
        self, batches: Sequence[Tensor], *, training: bool, in_float32: bool = False
    ) -> tuple[list[Tensor], Segments]:
        """Like `forward`, on all `batches` in one pass. Return the outputs of each."""
        row_counts = [len(batch) for batch in batches]
        segments, chain = Segments(row_counts), None
        if self._is_training != training:
            self._is_training = training
            self.module.train(training)
            for module in self._frozen_modules:
                module.training = False
        is_bfloat16 = self._uses_bfloat16 and not in_float32
        if is_bfloat16 and self._layers and self._needs_packing:
            self._layers.pack_weights()
            self._needs_packing = False
        if isinstance(self._chains, Float32Layers):
            self._chains.is_enabled = not in_float32
        if self._chains:
            self._chains.segments = segments
            chain = None if in_float32 else self._chains.find_leading_chain(batches)
        with torch.autocast(self.flat.device.type, torch.bfloat16, enabled=is_bfloat16):
            if chain and self._chains:
                operations, layers = chain
                dtype = self._chains.dtype
                outputs = run_operations(operations, *(batch.to(dtype) for batch in batches))
            else:
                outputs, layers = self._join_batches(batches, is_bfloat16), [self.module]
            with segments.split_layers(self._split_layers if layers else ()), self._guard:
                for layer in layers:
                    outputs = layer(outputs)
        self._rebind_buffers()
        if is_bfloat16:
            outputs = tree_map_only(Tensor, lambda tensor: tensor.float().contiguous(), outputs)
        if not training:
            outputs = _concatenate_outputs(outputs, sum(row_counts))
        if len(batches) == 1:
            return [outputs], segments
        # A custom loss may change its argument in place.
        return [part.clone() for part in torch.split(outputs, row_counts)], segments

    def differentiate(
        self, losses: Sequence[Tensor], inputs: Sequence[Tensor], segments: Segments | None = None
    ) -> tuple[list[Tensor], list[Tensor]]:
        """Return the dense gradients of `inputs` and, given `segments`, those of `parameters`.

        A parameter's gradient has a first axis with an entry for each segment. A weight that was
        used only in its packed form gets a gradient in that form.
        """
        parameters = self.parameters if segments else []
        segments = segments or Segments()
        weights: list[Tensor] = [each for each in parameters if each not in self._redundant_biases]
        weights += [self.packed_weights[each] for each in weights if each in self.packed_weights]
        stacks = [segments.stacks[each] for each in weights if each in segments.stacks]
        leaves, gradients = [*inputs, *weights, *stacks], {}
        if (losses := [loss for loss in losses if loss.requires_grad]) and leaves:
            results = torch.autograd.grad(losses, leaves, allow_unused=True)
            gradients = dict(zip(leaves, results, strict=True))
        if segments.count > 1 and any(gradients.get(each) is not None for each in weights):
            raise ValueError("it uses a parameter outside of a layer without submodules")

        def get_stack(tensor: Tensor | None) -> Tensor | None:
            if tensor is None:
                return None
            gradient = gradients.get(segments.stacks.get(tensor, tensor))
            if gradient is None:
                return None
            return gradient.to_dense().view(segments.count, *tensor.shape)

        def combine_stacks(parameter: Tensor) -> Tensor:
            shape = (segments.count, *parameter.shape)
            plain, packed = get_stack(parameter), get_stack(self.packed_weights.get(parameter))
            if plain is None:
                return parameter.new_zeros(shape) if packed is None else packed
            return plain if packed is None else plain + packed.mT.reshape(shape)

        input_gradients = [
            torch.zeros_like(each) if gradients.get(each) is None else gradients[each].to_dense()
            for each in inputs
        ]
        return input_gradients, list(map(combine_stacks, parameters))

    def preserve_buffers(self) -> AbstractContextManager[None]:
        """Undo the block's changes to buffers, also to those outside the `state_dict`."""
        return restore_buffers(self.module, self._buffer_names)

    def _join_batches(self, batches: Sequence[Tensor], is_bfloat16: bool) -> Tensor:
        dtype = self.input_dtype if is_bfloat16 else torch.float32
        memory_format = self._input_format if is_bfloat16 else torch.contiguous_format
        parts = [
            batch.to(self.flat.device, dtype).contiguous(memory_format=memory_format)
            for batch in batches
        ]
        return torch.cat(parts) if len(parts) > 1 or self._may_change_inputs else parts[0]

    def _choose_memory_format(self, layers: Bfloat16Layers, shape: tuple[int, ...]) -> None:
        """Use channels-last tensors, unless the tail fails on them, as a call of `view` does."""
        if len(shape) == 3:
            self._input_format = torch.channels_last
            if _starts_with_matrix_layer(self.module):
                self.input_dtype = torch.bfloat16
        if not self._can_differentiate(shape):
            self.input_dtype, self._input_format = torch.float32, torch.contiguous_format
            layers.disable_channels_last()

    def _can_differentiate(self, shape: tuple[int, ...]) -> bool:
        activations = torch.zeros(2, *shape, requires_grad=True)
        try:
            with self.preserve_buffers(), use_fixed_seed():
                for training in (True, False):
                    leaves = tree_leaves(self.forward(activations, training=training))
                    sums = [leaf.sum() for leaf in leaves if isinstance(leaf, Tensor)]
                    self.differentiate(sums, [activations])
        except Exception:
            return False
        return True

    def _guard_small_images(self, shape: tuple[int, ...]) -> None:
        guard = SmallImageGuard()
        with suppress(Exception), self.preserve_buffers(), use_fixed_seed(), torch.no_grad(), guard:
            self.forward(torch.zeros(2, *shape), training=True)
        if guard.is_needed:
            self._guard = guard

    def _rebind_buffers(self) -> None:
        """Move buffers that the forward pass replaced by assignment back into `flat`."""
        for owner, attribute, view in self._buffer_views:
            if (buffer := getattr(owner, attribute)) is not view:
                setattr(owner, attribute, view)
                view.data.copy_(buffer.detach())


def uses_bfloat16(settings: TaskSettings, device: torch.device) -> bool:
    """Resolve `precision`. "auto" is bfloat16 only where the hardware does not emulate it."""
    if settings.precision != "auto":
        return settings.precision == "bfloat16"
    if device.type == "cuda":
        return torch.cuda.get_device_capability(device) >= (8, 0)
    return device.type == "cpu" and bool(torch.cpu.get_capabilities().get("avx512_bf16"))


def _configure_cudnn(tail: nn.Module) -> None:
    """Make this process compute on a GPU what the other servers compute on a CPU."""
    torch.backends.cudnn.allow_tf32 = False
    # cuDNN's recurrent layers have no backward pass in evaluation mode, which replay uses, and
    # `flatten_parameters` would move their weights out of `flat`.
    if any(isinstance(layer, nn.RNNBase) for layer in tail.modules()):
        torch.backends.cudnn.enabled = False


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


def _starts_with_matrix_layer(module: nn.Module) -> bool:
    """Such a layer leaves its input unchanged, and autocast rounds that input anyway."""
    while type(module) is nn.Sequential and len(module):
        module = module[0]
    if isinstance(module, GraphModule):
        return all(type(each) in MATRIX_LAYERS for each in module.list_input_consumers())
    return type(module) in MATRIX_LAYERS
