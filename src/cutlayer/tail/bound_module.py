"""A tail whose tensors are views of one flat array."""

from collections.abc import Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from functools import partial
from pathlib import Path

import numpy as np
import torch
from torch import Tensor, nn
from torch.utils._pytree import tree_leaves, tree_map_only

from cutlayer.model.attributes import find_generators, preserve_attributes
from cutlayer.model.graph import GraphModule
from cutlayer.model.input_scaling import InputScaler
from cutlayer.model.layer_graph import find_redundant_biases, replace_tensors
from cutlayer.model.layout import (
    MATRIX_LAYERS,
    FlatArray,
    Layout,
    build_seeded_tail,
    use_fixed_seed,
)
from cutlayer.model.normalization import correct_batch_norm_gradients, find_running_statistics
from cutlayer.protocol.task import Task, TaskSettings
from cutlayer.tail.allocation import convert_allocation_failure
from cutlayer.tail.buffers import BufferUpdates, disable_merging, find_buffer_updates, find_owner
from cutlayer.tail.cpu.functions import run_operations
from cutlayer.tail.cpu.layers import Bfloat16Layers, Float32Layers
from cutlayer.tail.cpu.small_images import SmallImageGuard
from cutlayer.tail.late_caches import LateCacheDetector
from cutlayer.tail.segments import Segments
from cutlayer.tail.standard_layers import has_only_standard_layers

_EXTRA_STATE = "_extra_state"


class BoundModule:
    """One instance of the tail. Its weights are views of `flat`.

    On a CPU in bfloat16, some layers compute on `packed_weights`. The first pass after `load`
    derives those from `flat`, and whoever changes `flat` later must update them too.

    No batch changes a buffer: a module that would update one from its batch stays in evaluation
    mode. Only the updates of `merged_buffer_names`, which depend on no batch, outlast a pass.

    Unless the tail `is_standard`, its code may change anything, so each pass belongs in a block of
    `preserve_buffers`. With `is_plain`, or while `is_float32_forced`, all passes use float32 and
    PyTorch's own layers.
    """

    def __init__(
        self, task: Task, task_directory: Path, device: torch.device, is_plain: bool = False
    ) -> None:
        build_module = partial(build_seeded_tail, task, task_directory)
        self.module, self.is_plain = build_module(), is_plain
        self.is_standard = has_only_standard_layers(self.module)
        self._row_shape = None if task.task.has_custom_loss else (task.task.class_count,)
        updates, self._probe_problem = BufferUpdates(), ""
        if not self.is_standard:
            with self._report_probe_failure(), use_fixed_seed():
                updates = find_buffer_updates(build_module, task.task.activation_shape)
        self._frozen_modules = set(find_running_statistics(self.module))
        self._frozen_modules |= {
            find_owner(self.module, name)[0] for name in updates.batch_dependent
        }
        self.frozen_names = [
            name for name, each in self.module.named_modules() if each in self._frozen_modules
        ]
        self.merged_buffer_names = {
            name
            for name in updates.batch_independent
            if find_owner(self.module, name)[0] not in self._frozen_modules
        }
        # An unmerged adapter gives the same outputs, and replay can train it in evaluation mode.
        disable_merging(self.module, updates.merging_modules)
        self.written_names = updates.parameters | updates.merged_parameters
        self._written_parameters = set(map(self.module.get_parameter, updates.parameters))
        self.generator_names = updates.generators
        self._generators = [find_generators(self.module)[name] for name in updates.generators]
        self._counters = [find_owner(self.module, name) for name in updates.counters]
        self._channels_last_weights = [
            weight
            for weight in self.module.parameters()
            if is_plain and weight.ndim == 4 and weight.stride(1) < weight.stride(3)
        ]
        self.input_scaler = InputScaler(self.module, task.task.activation_shape)
        self.layout = layout = Layout(self.module)
        self.flat = torch.from_numpy(layout.flatten_state(self.module.state_dict())).to(device)
        if device.type != "cpu":
            _configure_cudnn(self.module)
        self.module.to(device)
        self._initial_counts = self._read_counters()
        # Batch statistics cancel these. Frozen ones would divide their steps by a small deviation.
        redundant_names = find_redundant_biases(self.module, self.input_scaler.graph)
        self.redundant_biases = {
            parameter
            for name, parameter in self.module.named_parameters()
            if name in redundant_names
        }
        self._is_training: bool | None = None
        self.parameters = [self.module.get_parameter(entry.names[0]) for entry in layout.parameters]
        self._may_change_inputs = not _starts_with_matrix_layer(self.module)
        self.is_bfloat16 = uses_bfloat16(task.task, device) and not is_plain
        self.buffers = self.flat[layout.buffer_span]
        self._buffer_views: list[tuple[nn.Module, str, Tensor, Tensor]] = []
        self._extra_entries = [
            entry for entry in layout.constants if entry.names[0].endswith(_EXTRA_STATE)
        ]
        entries = [entry for entry in layout.entries if entry not in self._extra_entries]
        # A view that the tail resizes would overwrite its neighbours in `flat`.
        self._copied_entries = [
            entry
            for entry in entries
            if entry.dtype != torch.float32 or not updates.resized.isdisjoint(entry.names)
        ]
        self.merged_buffer_names -= updates.resized
        for entry in entries:
            tensor = entry.read(self.flat)
            for name in entry.names:
                owner, attribute = find_owner(self.module, name)
                getattr(owner, attribute).data = tensor
                if name in self.merged_buffer_names and entry in layout.buffers:
                    self._buffer_views.append((owner, attribute, getattr(owner, attribute), tensor))
        self._copy_entries()
        self.cache_detector: LateCacheDetector | None = None
        if updates.counters:
            with self._report_probe_failure(), use_fixed_seed():
                rows = torch.rand(2, *task.task.activation_shape).to(device)
                self.cache_detector = LateCacheDetector(self.module, updates.counters, rows)
        self.is_float32_forced = False
        is_packed = self.is_bfloat16 and device.type == "cpu"
        self._layers = Bfloat16Layers(self.module, not self.is_standard) if is_packed else None
        has_chains = self.flat.is_cpu and not is_plain
        self._chains = self._layers or (Float32Layers(self.module) if has_chains else None)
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
        # The guard sees neither TorchScript nor a checkpoint's second pass. GroupNorm is safe there
        # if its input's gradient is computed, so a custom tail's rows depend on this zero.
        self._input_offset: Tensor | None = None
        if self.flat.is_cpu and not self.is_standard:
            self._input_offset = torch.zeros((), requires_grad=True)
        self._constant_outputs: set[int] = set()
        if task.task.has_custom_loss and not self.is_standard:
            self._find_constant_outputs(task.task.activation_shape)
        if self.flat.is_cpu:
            self._probe_kernels(task.task.activation_shape)

    @property
    def problem(self) -> str:
        """Why the tail's own state may be handled wrongly, or an empty string."""
        return self._probe_problem or (self.cache_detector.problem if self.cache_detector else "")

    def load(self, weights: FlatArray) -> None:
        """Copy `weights` into the module."""
        self._needs_packing = True
        if self.flat.is_cpu:
            np.copyto(self.flat.numpy(), weights)
        else:
            self.flat.copy_(torch.from_numpy(np.require(weights, requirements="W")))
        self._copy_entries()
        for entry in self._extra_entries:
            for name in entry.names:
                find_owner(self.module, name)[0].set_extra_state(entry.read(self.flat).clone())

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
        in_float32 |= self.is_float32_forced
        if self._input_offset is not None:
            batches = [batch + self._input_offset for batch in batches]
        if self._is_training != training:
            self._is_training = training
            self.module.train(training)
            for module in self._frozen_modules:
                module.training = False
        is_bfloat16 = self.is_bfloat16 and not in_float32
        if is_bfloat16 and self._layers and self._needs_packing and self.is_standard:
            self._layers.pack_weights()
            self._needs_packing = False
        if isinstance(self._chains, Float32Layers):
            self._chains.is_enabled = not in_float32
        if self._chains:
            self._chains.segments = segments
            chain = None if in_float32 else self._chains.find_leading_chain(batches)
        for weight in self._channels_last_weights:  # They decide where `flatten` returns a view.
            weight.data = weight.data.contiguous(memory_format=torch.channels_last)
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
        if training:  # Otherwise the buffers may be those of a release.
            self._rebind_buffers()
        if is_bfloat16:
            outputs = tree_map_only(Tensor, _convert_output, outputs)
        outputs = self.restore_row_axis(outputs, sum(row_counts))
        if not training:
            outputs = self.concatenate_outputs(outputs, sum(row_counts))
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
        weights: list[Tensor] = [each for each in parameters if each not in self.redundant_biases]
        weights += [self.packed_weights[each] for each in weights if each in self.packed_weights]
        stacks = [segments.stacks[each] for each in weights if each in segments.stacks]
        leaves, gradients = [*inputs, *weights, *stacks], {}
        if weights and self._input_offset is not None:
            leaves.append(self._input_offset)
        if (losses := [loss for loss in losses if loss.requires_grad]) and leaves:
            correct_batch_norm_gradients(losses)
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

    @contextmanager
    def preserve_buffers(self, copies_all_parameters: bool = False) -> Iterator[None]:
        """Undo the block's changes to the module, except to its counts of the passes.

        By default, only the parameters that the tail wrote in a probe get their values back. If it
        counts its passes, all do, since any pass may be the one that writes them.
        """
        if self.is_standard and not self._channels_last_weights:
            yield
            return
        self._is_training = None
        parameters = self._written_parameters
        if copies_all_parameters or self.cache_detector:
            parameters = set(self.module.parameters())
        detector = None if self.problem else self.cache_detector
        checksums = detector.compute_checksums() if detector else {}
        changes: dict[str, object] = {}
        with preserve_attributes(self.module, parameters, self._generators):
            yield
            counts = self._read_counters()
            if detector and self._is_training:
                with self._report_probe_failure():
                    changes = detector.copy_changes(checksums)
        self._write_counters(counts)
        if detector and changes:
            with self._report_probe_failure():
                detector.check_changes(changes)

    def reset_counters(self) -> None:
        self._write_counters(self._initial_counts)

    def replace_state(self, state: Mapping[str, Tensor]) -> AbstractContextManager[None]:
        """Within the block, compute on `state`. Extra state is constant, and so the same in it."""
        tensors = {name: each for name, each in state.items() if not name.endswith(_EXTRA_STATE)}
        for name in (name for entry in self._copied_entries for name in entry.names):
            tensors[name] = tensors[name].clone()
        return replace_tensors(self.module, tensors)

    def restore_row_axis(self, outputs: Tensor, row_count: int) -> Tensor:
        """Undo a tail's `squeeze()` of one row's logits. A custom loss gets them as they are."""
        is_squeezed = isinstance(outputs, Tensor) and outputs.shape == self._row_shape
        return outputs[None] if is_squeezed and row_count == 1 else outputs

    def concatenate_outputs(self, outputs: object, row_count: int) -> Tensor:
        """Return a tensor as it is. Of a tuple or dict, flatten and join the tensors with rows."""
        if isinstance(outputs, Tensor):
            return outputs
        columns = [
            leaf.reshape(row_count, -1)
            for index, leaf in enumerate(tree_leaves(outputs))
            if _has_rows(leaf, row_count) and index not in self._constant_outputs
        ]
        if not columns:
            raise TypeError(
                f"the tail returned {type(outputs).__name__}; return a tensor, or a tuple or dict "
                "of tensors with one row per sample"
            )
        return torch.cat(columns, dim=1)

    @contextmanager
    def _report_probe_failure(self) -> Iterator[None]:
        """A probe must not stop a cluster that already has this tail."""
        try:
            with convert_allocation_failure():
                yield
        except (torch.AcceleratorError, torch.OutOfMemoryError):
            raise
        except Exception as error:
            self._probe_problem = f"the probe of its buffers and attributes fails with {error!r}"

    def _copy_entries(self) -> None:
        for entry in self._copied_entries:
            for name in entry.names:
                getattr(*find_owner(self.module, name)).data = entry.read(self.flat).clone()

    def _read_counters(self) -> list[object]:
        values = (getattr(owner, attribute) for owner, attribute in self._counters)
        return list(map(_copy_count, values))

    def _write_counters(self, counts: Sequence[object]) -> None:
        for (owner, attribute), count in zip(self._counters, counts, strict=True):
            setattr(owner, attribute, _copy_count(count))

    def _find_constant_outputs(self, shape: tuple[int, ...]) -> None:
        """A matrix with one row for each class has as many as the batch for one size only."""
        for row_count in (2, 3):
            with suppress(Exception), self.preserve_buffers(), use_fixed_seed(), torch.no_grad():
                self.module.eval()
                outputs = self.module(torch.rand(row_count, *shape).to(self.flat.device))
                for index, leaf in enumerate(tree_leaves(outputs)):
                    if not _has_rows(leaf, row_count):
                        self._constant_outputs.add(index)

    def _join_batches(self, batches: Sequence[Tensor], is_bfloat16: bool) -> Tensor:
        dtype = self.input_dtype if is_bfloat16 else torch.float32
        memory_format = self._input_format if is_bfloat16 else torch.contiguous_format
        parts = [
            batch.to(self.flat.device, dtype).contiguous(memory_format=memory_format)
            for batch in batches
        ]
        inputs = torch.cat(parts) if len(parts) > 1 or self._may_change_inputs else parts[0]
        if memory_format == torch.contiguous_format and 1 in inputs.shape[1:]:
            # `contiguous` keeps the stride of an axis of size 1, by which layers choose a format.
            return inputs.clone(memory_format=memory_format)
        return inputs

    def _probe_kernels(self, shape: tuple[int, ...]) -> None:
        """Choose the memory format and the algorithms, and keep the guard if a pass needs it."""
        self._guard = guard = SmallImageGuard()
        if self._layers:
            self._choose_memory_format(self._layers, shape)
        else:
            if isinstance(self._chains, Float32Layers):
                self._chains.probe_tail(partial(self._can_differentiate, shape))
            has_group_norm = any(isinstance(each, nn.GroupNorm) for each in self.module.modules())
            if has_group_norm or not self.is_standard:
                self._can_differentiate(shape)
        if not guard.is_needed:
            self._guard = nullcontext()
        self.reset_counters()

    def _choose_memory_format(self, layers: Bfloat16Layers, shape: tuple[int, ...]) -> None:
        """Use channels-last tensors, unless the tail fails on them, as a call of `view` does."""
        if layers.is_channels_last and len(shape) == 3:
            self._input_format = torch.channels_last
            if _starts_with_matrix_layer(self.module):
                self.input_dtype = torch.bfloat16
        if not self._can_differentiate(shape):
            self.input_dtype, self._input_format = torch.float32, torch.contiguous_format
            layers.disable_channels_last()
            self._can_differentiate(shape)  # The guard must see every convolution.

    def _can_differentiate(self, shape: tuple[int, ...]) -> bool:
        activations = torch.zeros(2, *shape, requires_grad=True)
        try:
            for training in (True, False):
                with self.preserve_buffers(), use_fixed_seed():
                    leaves = tree_leaves(self.forward(activations, training=training))
                    sums = [leaf.sum() for leaf in leaves if isinstance(leaf, Tensor)]
                    self.differentiate(sums, [activations])
        except Exception:
            return False
        return True

    def _rebind_buffers(self) -> None:
        """Move buffers that the forward pass replaced by assignment back into `flat`."""
        for owner, attribute, view, memory in self._buffer_views:
            buffer = getattr(owner, attribute)
            if buffer is not view or buffer.data_ptr() != memory.data_ptr():
                memory.data.copy_(buffer.detach())
                view.data = memory
                setattr(owner, attribute, view)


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


def _convert_output(tensor: Tensor) -> Tensor:
    return (tensor.float() if tensor.is_floating_point() else tensor).contiguous()


def _has_rows(output: object, row_count: int) -> bool:
    return isinstance(output, Tensor) and output.shape[:1] == (row_count,)


def _copy_count(count: object) -> object:
    return count.detach().clone() if isinstance(count, Tensor) else count


def _starts_with_matrix_layer(module: nn.Module) -> bool:
    """Such a layer leaves its input unchanged, and autocast rounds that input anyway."""
    while type(module) is nn.Sequential and len(module):
        module = module[0]
    if isinstance(module, GraphModule):
        return all(type(each) in MATRIX_LAYERS for each in module.list_input_consumers())
    return type(module) in MATRIX_LAYERS
