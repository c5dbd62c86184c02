"""Building heads and tails at a clinic.

A name from the servers only selects among the built-in models, and a network description among
fixed layers and operators. Any other code comes from a function that the clinic itself names.
"""

import contextlib
import secrets
import threading
import weakref
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path

import torch
from torch import Tensor, nn

from cutlayer.clinic.task_description import TaskDescription
from cutlayer.model.graph import build_graph_module
from cutlayer.model.layout import use_fixed_seed
from cutlayer.protocol.errors import ConfigurationError
from cutlayer.protocol.task import import_function
from cutlayer.reference import model, resnet
from cutlayer.reference.heads import BUILT_IN_HEADS
from cutlayer.tail.input_folding import load_folded_state

_Builders = Mapping[str, Callable[[], nn.Module]]

_BUILT_IN_TAILS: _Builders = {"cutlayer.reference.model:build_tail": model.build_tail}
_HEAD_LOCKS = weakref.WeakKeyDictionary[nn.Module, contextlib.AbstractContextManager[object]]()


def list_layer_types(head: nn.Module) -> tuple[str, ...]:
    """Name the innermost modules, which tells apart most heads with equal parameter shapes."""
    return tuple(type(layer).__name__ for layer in head.modules() if not list(layer.children()))


def build_head(
    description: TaskDescription,
    own_function: str | None = None,
    trained_layer_types: tuple[str, ...] = (),
) -> nn.Module:
    """Build the task's head, or call `own_function`, from a private seed, and check its output.

    The task's head is refused if the weights that it will get were trained with other layers.
    """
    with torch.random.fork_rng(devices=[]):
        torch.default_generator.manual_seed(secrets.randbits(63))
        if description.head_graph and own_function is None:
            head = resnet.convert_to_channels_last(build_graph_module(description.head_graph))
        else:
            head = _build_module("head", description.clinic.head, BUILT_IN_HEADS, own_function)
        if own_function is None and trained_layer_types not in ((), list_layer_types(head)):
            raise ConfigurationError(
                f"the head was trained with layers {list(trained_layer_types[:12])}, which are not "
                f"those of the task's head {description.clinic.head!r}; pass the same --head again"
            )
        if not any(parameter.requires_grad for parameter in head.parameters()):
            raise ConfigurationError(f"--head {own_function} has no trainable parameter")
        input_shape = (1, description.clinic.image_size, description.clinic.image_size)
        try:
            with torch.no_grad():
                output_shape = tuple(head.eval()(torch.zeros(2, *input_shape)).shape[1:])
        except Exception as error:
            raise ConfigurationError(
                f"the head fails on images of shape {input_shape}: {error!r}"
            ) from error
    head.train()
    if output_shape != description.task.activation_shape:
        raise ConfigurationError(
            f"the head turns images of shape {input_shape} into {output_shape}, and the task's "
            f"activation_shape is {description.task.activation_shape}; pass a matching --head, "
            "or have the operator correct the task's [clinic] table"
        )
    return head


def lock_head(head: nn.Module) -> contextlib.AbstractContextManager[object]:
    """Return the reentrant lock for each pass, update and change of mode of `head`."""
    return _HEAD_LOCKS.setdefault(head, threading.RLock())


@contextlib.contextmanager
def use_mode(head: nn.Module, *, is_training: bool) -> Iterator[None]:
    """Set the mode of `head`, and afterwards restore its layers' modes and its exact state dict.

    A head can write its weights in `train`, as LoRA layers do, or in `forward`. The backward pass
    of an earlier forward pass stays valid.
    """
    with lock_head(head):
        modes, state = {layer: layer.training for layer in head.modules()}, _copy_state(head)
        head.train(is_training)
        try:
            yield
        finally:
            head.train(modes[head])
            for layer, was_training in modes.items():
                if layer.training != was_training:
                    layer.train(was_training)
            for name, tensor in head.state_dict(keep_vars=True).items():
                if name in state and not torch.equal(tensor, state[name]):
                    # Unlike `load_state_dict`, a write through `data` keeps autograd's version.
                    tensor.data = tensor.data.resize_(state[name].shape).copy_(state[name])


def read_head_state(head: nn.Module, *, is_training: bool = True) -> dict[str, Tensor]:
    """Return a copy of the state dict that `head` has in the given mode."""
    with lock_head(head):
        if head.training == is_training:
            return _copy_state(head)
        with use_mode(head, is_training=is_training):
            return _copy_state(head)


def _copy_state(head: nn.Module) -> dict[str, Tensor]:
    return {name: tensor.clone() for name, tensor in head.state_dict().items()}


def build_tail(description: TaskDescription, own_function: str | None = None) -> nn.Module:
    """Build the task's tail if it is data or built in, or call `own_function`. It is frozen."""
    if description.tail_graph and own_function is None:
        tail: nn.Module = build_graph_module(description.tail_graph)
    else:
        if own_function is not None:
            with use_fixed_seed():  # Separately from the call, as in `build_seeded_tail`.
                _import_own_function("tail", own_function)
        with use_fixed_seed():
            tail = _build_module("tail", description.task.tail, _BUILT_IN_TAILS, own_function)
    tail.eval()  # An override of `train` may return None.
    return tail.requires_grad_(False)


def load_weights(
    module: nn.Module, weights: Mapping[str, Tensor], role: str, path: Path | str
) -> None:
    """Load the `weights` read from `path` into the head or tail, as `role` says."""
    try:
        load_folded_state(module, weights)
    except RuntimeError as error:
        raise ConfigurationError(
            f"the weights in {path} do not fit this {role}; pass the --{role} that they were "
            f"trained with ({' '.join(str(error).split())[:300]})"
        ) from error


def _build_module(
    role: str, name: str, built_ins: _Builders, own_function: str | None
) -> nn.Module:
    if own_function is None:
        if name not in built_ins:
            raise ConfigurationError(
                f"the task's {role} is {name!r}, which is not built in ({', '.join(built_ins)}); "
                f"get its source file from the operator and pass --{role} FILE.py:FUNCTION"
            )
        return built_ins[name]()
    build_module = _import_own_function(role, own_function)
    try:
        module = build_module()
    except Exception as error:
        raise ConfigurationError(f"--{role} {own_function} failed: {error!r}") from error
    if not isinstance(module, nn.Module):
        raise ConfigurationError(
            f"--{role} {own_function} returned {type(module).__name__}, not a torch.nn.Module"
        )
    return module


def _import_own_function(role: str, own_function: str) -> Callable[[], object]:
    source, _, function_name = own_function.rpartition(":")
    if not (source and function_name.isidentifier()):
        raise ConfigurationError(f"--{role} is {own_function!r}; expected FILE.py:FUNCTION")
    path = Path(source)
    if path.suffix == ".py" and "." in path.stem:
        raise ConfigurationError(
            f"--{role} names {path.name!r}, which Python cannot import; rename it to "
            f"{path.stem.replace('.', '_')}.py"
        )
    reference = f"{path.name.removesuffix('.py')}:{function_name}"
    return import_function(f"--{role}", reference, path.parent)
