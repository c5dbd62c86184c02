"""Applies a client's input scaling to activations, or folds it into the tail's weights."""

from collections.abc import Mapping, Sequence

import torch
from torch import Tensor, nn

from cutlayer.protocol.records import InputScaling
from cutlayer.tail.layer_graph import TAIL_INPUT, LayerGraph, run_with_hook

FOLDING_TOLERANCE = 1e-3
INPUT_GAIN_KEY = "cutlayer_input_gain"


def encode_channels(shifts: Tensor, gains: Tensor) -> bytes:
    return torch.stack([shifts, gains]).numpy().tobytes()


def _decode_channels(scaling: InputScaling, dimension_count: int) -> tuple[Tensor, Tensor]:
    """Return shifts and gains that broadcast over a batch with `dimension_count` dimensions."""
    values = torch.frombuffer(bytearray(scaling.channels), dtype=torch.float32)
    shifts, gains = values.view(2, -1, *[1] * (dimension_count - 2))
    return shifts, gains * scaling.gain


def scale_activations(activations: Tensor, scaling: InputScaling | None) -> Tensor:
    """Return the tail's input: `activations` itself, without a copy, for an ordinary client."""
    if scaling is None or scaling.is_identity:
        return activations
    if not scaling.channels:
        return activations * scaling.gain
    shifts, gains = _decode_channels(scaling, activations.ndim)
    return ((activations - shifts) * gains).to(activations.dtype)


def load_folded_state(tail: nn.Module, state: Mapping[str, Tensor]) -> None:
    """Load an export. If it holds `INPUT_GAIN_KEY`, `tail` multiplies its input by that."""
    if INPUT_GAIN_KEY in state and not hasattr(tail, INPUT_GAIN_KEY):
        tail.register_buffer(INPUT_GAIN_KEY, torch.ones(()))
        tail.register_forward_pre_hook(lambda _, inputs: inputs[0] * getattr(tail, INPUT_GAIN_KEY))
    tail.load_state_dict(state)


class InputFolding:
    """Rewrites the layers next to the input, so that a plain tail takes unscaled activations.

    A layer that reads the input takes over the gains. Where an identity shortcut adds a layer's
    output to the input, that output is divided by the gain, and the sum counts as the input.
    """

    def __init__(self, tail: nn.Module, graph: LayerGraph, activation_shape: Sequence[int]) -> None:
        self._following_norms = graph.following_norms
        self._epsilons = {name: vars(tail.get_submodule(name))["eps"] for name in graph.norm_names}
        self._readers: set[str] = set()
        sources = {TAIL_INPUT}
        while readers := {
            name for name in graph.sources.keys() - self._readers if graph.sources[name] & sources
        }:
            self._readers |= readers
            sources.update(*(graph.sources[name] for name in readers))
        self._writers = sources - {TAIL_INPUT}

        values = torch.linspace(1, 3, activation_shape[0])
        self.supports_gain, self.supports_channels = (
            bool(graph.norm_names) and self._is_exact(tail, activation_shape, scaling)
            for scaling in (InputScaling(16), InputScaling(1, encode_channels(values, values)))
        )

    def fold_scaling(
        self, state: Mapping[str, Tensor], scaling: InputScaling | None
    ) -> dict[str, Tensor]:
        """Return the tensors of `state` that change.

        A gain that cannot be folded becomes an extra tensor, so that a plain tail refuses to load.
        """
        if scaling is None or scaling.is_identity:
            return {}
        if not self.supports_gain:
            return {INPUT_GAIN_KEY: torch.tensor(scaling.gain)}
        return self._fold_into_layers(state, scaling)

    def _fold_into_layers(
        self, state: Mapping[str, Tensor], scaling: InputScaling
    ) -> dict[str, Tensor]:
        shifts, gains = torch.zeros(1), torch.full((1,), float(scaling.gain))
        if scaling.channels:
            shifts, gains = _decode_channels(scaling, 2)
        folded = dict(state)
        for name in self._readers - self._epsilons.keys():
            self._fold_into_matrix(folded, name, shifts, gains)
        for name in self._readers & self._epsilons.keys():
            self._fold_into_norm(folded, name, shifts, gains)
        for name in self._writers:
            for key in {f"{name}.weight", f"{name}.bias"} & state.keys():
                folded[key] = folded[key] / scaling.gain
        # A zero mean would tell a cluster that starts from this state to scale the inputs again.
        for key in (f"{name}.running_mean" for name in self._epsilons):
            folded[key] = folded[key] + torch.finfo(torch.float32).tiny
        return {key: tensor for key, tensor in folded.items() if tensor is not state[key]}

    def _fold_into_matrix(
        self, state: dict[str, Tensor], name: str, shifts: Tensor, gains: Tensor
    ) -> None:
        weight = state[f"{name}.weight"]

        def expand_to_columns(values: Tensor) -> Tensor:
            columns = values.repeat_interleave(weight.shape[1] // len(values))
            return columns.view(-1, *[1] * (weight.ndim - 2))

        weight = state[f"{name}.weight"] = weight * expand_to_columns(gains)
        if shifts.any():
            offsets = (weight * expand_to_columns(shifts)).flatten(1).sum(dim=1)
            if norm := self._following_norms.get(name):
                state[f"{norm}.running_mean"] = state[f"{norm}.running_mean"] + offsets
            else:
                state[f"{name}.bias"] = state[f"{name}.bias"] - offsets

    def _fold_into_norm(
        self, state: dict[str, Tensor], name: str, shifts: Tensor, gains: Tensor
    ) -> None:
        variance, epsilon = state[f"{name}.running_var"], self._epsilons[name]
        state[f"{name}.running_mean"] = state[f"{name}.running_mean"] / gains + shifts
        if f"{name}.weight" in state:
            state[f"{name}.running_var"] = variance / gains**2
            correction = (variance + epsilon * gains**2) / (variance + epsilon)
            state[f"{name}.weight"] = state[f"{name}.weight"] * correction.sqrt()
        else:
            state[f"{name}.running_var"] = (variance + epsilon) / gains**2 - epsilon

    @torch.no_grad()
    def _is_exact(self, tail: nn.Module, shape: Sequence[int], scaling: InputScaling) -> bool:
        """Compare every layer's output, since that of an untrained tail may ignore its input."""

        def list_outputs(inputs: Tensor, state: Mapping[str, Tensor]) -> list[Tensor]:
            layer_outputs = []

            def record_output(name: str, _: Tensor, output: Tensor) -> None:
                if name not in self._writers and name not in self._following_norms:
                    layer_outputs.append(output.clone())

            return run_with_hook(tail, inputs, record_output, state) + layer_outputs

        inputs = torch.randn(2, *shape, generator=torch.Generator().manual_seed(0)) / scaling.gain
        try:
            expected_outputs = list_outputs(scale_activations(inputs, scaling), {})
            outputs = list_outputs(inputs, self._fold_into_layers(tail.state_dict(), scaling))
        except Exception:  # A layer has no plain weight of a suitable shape, or the tail raised.
            return False
        return all(
            torch.dist(output, expected) <= FOLDING_TOLERANCE * torch.linalg.vector_norm(expected)
            for output, expected in zip(outputs, expected_outputs, strict=True)
            if output.is_floating_point()
        )
