"""Recognizes the tails whose passes run no code of the user."""

from torch import nn

from cutlayer.model.graph import GraphModule


def has_only_standard_layers(tail: nn.Module) -> bool:
    """Such a tail has no hidden state, and runs the same operations on every batch."""
    return all(map(_is_standard_module, tail.modules())) and not any(
        parameter._backward_hooks for parameter in tail.parameters()
    )


def _is_standard_module(module: nn.Module) -> bool:
    module_type = type(module)
    hooks = [module._forward_hooks, module._forward_pre_hooks]
    hooks += [module._backward_hooks, module._backward_pre_hooks]
    return (
        module_type in (GraphModule, getattr(nn, module_type.__name__, None))
        and not any(hooks)
        and not any(map(callable, vars(module).values()))
        and getattr(module, "max_norm", None) is None  # Such an embedding writes its weight.
    )
