"""A tail whose state includes one clinic's input scaling, as in an offline model."""

from collections.abc import Mapping

import torch
from torch import Tensor, nn

from cutlayer.model.input_scaling import decode_channels
from cutlayer.model.layout import INPUT_GAIN_KEY
from cutlayer.protocol.records import InputScaling

INPUT_SHIFT_KEY = "cutlayer_input_shift"


def load_folded_state(tail: nn.Module, state: Mapping[str, Tensor]) -> None:
    """Load `state`. If it holds an input scaling, `tail` applies that from now on."""
    if INPUT_GAIN_KEY in state and not hasattr(tail, INPUT_GAIN_KEY):
        for key in state.keys() & {INPUT_GAIN_KEY, INPUT_SHIFT_KEY}:
            tail.register_buffer(key, state[key].clone())
        tail.register_forward_pre_hook(_scale_input)
    tail.load_state_dict(state)


def attach_scaling(tail: nn.Module, scaling: InputScaling, dimension_count: int) -> None:
    """Set the scaling that `tail` applies to its input, which has `dimension_count` dimensions."""
    if scaling.is_identity and not hasattr(tail, INPUT_GAIN_KEY):
        return
    state = tail.state_dict()
    gain = torch.tensor(float(scaling.gain))
    if scaling.channels:
        state[INPUT_SHIFT_KEY], gain = decode_channels(scaling, dimension_count)
    load_folded_state(tail, state | {INPUT_GAIN_KEY: gain})


def _scale_input(tail: nn.Module, inputs: tuple[Tensor]) -> Tensor:
    return (inputs[0] - getattr(tail, INPUT_SHIFT_KEY, 0)) * tail.get_buffer(INPUT_GAIN_KEY)
