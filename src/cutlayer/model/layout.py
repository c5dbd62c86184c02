"""Building the user's tail, and the layout of its state in one flat float32 array."""

import math
import random
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn

from cutlayer.model.graph import build_graph_module
from cutlayer.protocol.errors import ConfigurationError
from cutlayer.protocol.public_files import is_graph_file
from cutlayer.protocol.task import Task, import_function

FlatArray = NDArray[np.float32]

MATRIX_LAYERS = (nn.Linear, nn.Conv1d, nn.Conv2d, nn.Conv3d)
INPUT_GAIN_KEY = "cutlayer_input_gain"
"""One clinic's gain, in an offline model or an export of release 0.4.0. It is not the tail's."""
EXPORT_FORMAT_KEY, EXPORT_FORMAT_VERSION = "export_format", "2"
RESTORED_VERSION_KEY = "restored_version"
"""An export without this metadata may have the median client's scaling folded into its weights."""


@contextmanager
def use_fixed_seed() -> Iterator[None]:
    """A tail built in the block has the same state outside its `state_dict` in every process."""
    with torch.random.fork_rng(devices=[]), ExitStack() as stack:
        stack.callback(random.setstate, random.getstate())
        stack.callback(np.random.set_state, np.random.get_state())
        torch.default_generator.manual_seed(0)
        random.seed(0)
        np.random.seed(0)
        yield


def build_tail(task: Task, task_directory: Path) -> nn.Module:
    """Call the task's `tail` function, or build its description. Raises ConfigurationError."""
    if is_graph_file(task.task.tail):
        return build_graph_module((task_directory / task.task.tail).read_bytes())
    build_module = import_function("tail", task.task.tail, task_directory)
    try:
        module = build_module()
        if not isinstance(module, nn.Module):
            raise TypeError(f"it returned {type(module).__name__}, not a torch.nn.Module")
        if isinstance(module, torch.jit.ScriptModule):
            raise TypeError("it returned TorchScript; remove torch.jit.script or torch.jit.trace")
        if any(map(nn.parameter.is_lazy, [*module.parameters(), *module.buffers()])):
            with torch.no_grad():
                module.eval()
                module(torch.zeros(2, *task.task.activation_shape))
        module.train()
    except Exception as error:
        raise ConfigurationError(
            f"tail {task.task.tail!r} failed: {type(error).__name__}: {error}"
        ) from error
    return module


def build_seeded_tail(task: Task, task_directory: Path) -> nn.Module:
    """Like `build_tail`, with the same random constants in every process and at every call."""
    if not is_graph_file(task.task.tail):
        with use_fixed_seed():  # Only the first import runs code that can seed or draw.
            import_function("tail", task.task.tail, task_directory)
    with use_fixed_seed():
        return build_tail(task, task_directory)


@dataclass(frozen=True)
class TensorEntry:
    """One tensor of the tail. A tied tensor has several names.

    A tensor that is not float32 is stored as its bytes, one array element each, so that it
    is restored exactly.
    """

    names: tuple[str, ...]
    shape: tuple[int, ...]
    dtype: torch.dtype
    span: slice

    def read(self, flat: Tensor) -> Tensor:
        """Return this tensor from a flat array: a view if it is float32, else a copy."""
        values = flat[self.span]
        if self.dtype != torch.float32:
            values = values.to(torch.uint8).view(self.dtype)
        return values.view(self.shape)

    def write(self, flat: Tensor, tensor: Tensor) -> None:
        values = tensor.detach().to(self.dtype).reshape(-1)
        flat[self.span] = values if self.dtype == torch.float32 else values.view(torch.uint8)


class Layout:
    """The positions of a tail's tensors in weights and in slots.

    | Section        | In weights                       | In a batch's slot                      |
    |----------------|----------------------------------|----------------------------------------|
    | parameters     | trainable parameters             | their clipped, weighted gradient       |
    | buffers        | float32 buffers                  | new value times the buffer's weight    |
    | buffer weights | zero                             | row count; 0 if the buffer is unchanged|
    | batch weight   | zero                             | the batch's weight in the merge        |
    | constants      | frozen parameters, other buffers | zero; a slot may end at `slot_size`    |

    The parameters begin with the weight matrices of all layers but the last. Slots add up:
    the sum of several is all that a merge needs.
    """

    def __init__(self, module: nn.Module) -> None:
        self.size = 0
        self._names_by_id: dict[int, list[str]] = {}
        tensors = {}
        for name, tensor in module.state_dict(keep_vars=True).items():
            if not isinstance(tensor, Tensor):
                raise ConfigurationError(f"the tail's state {name!r} is not a tensor; remove it")
            if tensor.requires_grad and tensor.dtype != torch.float32:
                raise ConfigurationError(
                    f"the tail's parameter {name!r} has dtype {tensor.dtype}; use torch.float32"
                )
            self._names_by_id.setdefault(id(tensor), []).append(name)
            tensors[id(tensor)] = tensor

        def take_entries(selected: list[Tensor]) -> tuple[TensorEntry, ...]:
            return tuple(self._append_entry(tensors.pop(id(tensor))) for tensor in selected)

        trainable = [parameter for parameter in module.parameters() if parameter.requires_grad]
        layers = [layer for layer in module.modules() if isinstance(layer, MATRIX_LAYERS)]
        weights = [dict(layer.named_parameters(recurse=False)).get("weight") for layer in layers]
        hidden_ids = set(map(id, weights[:-1])) - set(map(id, weights[-1:]))
        self.hidden_matrices = take_entries([p for p in trainable if id(p) in hidden_ids])
        self.hidden_count = self.size
        other_parameters = take_entries([p for p in trainable if id(p) not in hidden_ids])
        self.parameters = self.hidden_matrices + other_parameters
        self.parameter_count = self.size
        self.buffers = take_entries(
            [b for b in module.buffers() if id(b) in tensors and b.dtype == torch.float32]
        )
        self.buffer_span = slice(self.parameter_count, self.size)
        self.buffer_weight_span = slice(self.size, self.size + len(self.buffers))
        self.batch_weight_index = self.buffer_weight_span.stop
        self.size = self.slot_size = self.batch_weight_index + 1
        self.constants = take_entries(list(tensors.values()))
        self.entries = self.parameters + self.buffers + self.constants

    def _append_entry(self, tensor: Tensor) -> TensorEntry:
        start, shape = self.size, tuple(tensor.shape)
        self.size += math.prod(shape) * (1 if tensor.dtype == torch.float32 else tensor.itemsize)
        names = tuple(self._names_by_id[id(tensor)])
        return TensorEntry(names, shape, tensor.dtype, slice(start, self.size))

    def flatten_state(self, state_dict: Mapping[str, Tensor]) -> FlatArray:
        """Return the weights that hold `state_dict`. Raises ConfigurationError on a mismatch."""
        expected_names = {name for entry in self.entries for name in entry.names}
        if unexpected_names := sorted(state_dict.keys() - expected_names - {INPUT_GAIN_KEY}):
            raise ConfigurationError(f"the weights have {unexpected_names}, which the tail lacks")
        flat = torch.zeros(self.size)
        for entry in self.entries:
            name = next((name for name in entry.names if name in state_dict), None)
            if name is None:
                raise ConfigurationError(f"the weights lack the tail's tensor {entry.names[0]!r}")
            if state_dict[name].shape != entry.shape:
                raise ConfigurationError(
                    f"the weights have {name!r} of shape {tuple(state_dict[name].shape)}; "
                    f"the tail expects {entry.shape}"
                )
            entry.write(flat, state_dict[name])
            if entry in self.parameters and not flat[entry.span].isfinite().all():
                raise ConfigurationError(f"the weights have NaN or infinity in {name!r}")
        return flat.numpy()

    def build_state_dict(self, weights: FlatArray, batch_count: int) -> dict[str, Tensor]:
        """Return the tail's `state_dict` after `batch_count` batches. No tensors share memory."""
        flat = torch.from_numpy(weights.copy())
        state_dict = {}
        for entry in self.entries:
            for name in entry.names:
                state_dict[name] = entry.read(flat).clone(memory_format=torch.contiguous_format)
                if name.rpartition(".")[2] == "num_batches_tracked":
                    state_dict[name] += batch_count
        return state_dict
