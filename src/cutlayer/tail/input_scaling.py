"""Fits each client's activations to a tail's frozen statistics (journal/normalization.md).

A batch's level is its root mean square (RMS), divided by the RMS that the statistics expect.
"""

import math
from collections.abc import Sequence

import torch
from msgspec.structs import replace
from torch import Tensor, nn

from cutlayer.protocol.records import InputScaling
from cutlayer.tail.input_folding import InputFolding, encode_channels, scale_activations
from cutlayer.tail.layer_graph import TAIL_INPUT, run_with_hook, trace_layers
from cutlayer.tail.normalization import CALIBRATION_INPUT_RMS
from cutlayer.tail.schedule import REFERENCE_BATCH_SIZE

# A client within this factor of level 1 is not scaled. A scaling is kept within twice the factor.
MAX_ORDINARY_LEVEL = 4
# A scaling changes after this many consecutive batches that it does not suit.
MISMATCH_BATCH_COUNT = 3
MAX_GAIN = 2.0**16
# Channels are standardized if a quarter of them vary by less than this fraction of the RMS.
MIN_RELATIVE_DEVIATION = 1 / 8
MIN_VALUES_PER_CHANNEL = 8
PROBE_PASS_COUNT = 3


class InputScaler:
    """`is_enabled` if a gain can be folded, or one layer at most precedes the first statistics."""

    def __init__(self, tail: nn.Module, activation_shape: Sequence[int]) -> None:
        self._tail = tail
        self.graph = trace_layers(tail, activation_shape)
        self.folding = InputFolding(tail, self.graph, activation_shape)
        sources = self.graph.sources
        self.is_enabled = self.folding.supports_gain or any(
            source == TAIL_INPUT or sources[source] == {TAIL_INPUT}
            for name in self.graph.norm_names[:1]
            if len(sources[name]) == 1
            for source in sources[name]
        )

    def update_scaling(
        self, scaling: InputScaling | None, activations: Tensor, reference_rms: float = 0.0
    ) -> InputScaling | None:
        """Return a client's scaling for this training batch and its later predictions.

        `reference_rms` is the `expected_rms` that other clients agree on, or 0.
        """
        if not self.is_enabled:
            return InputScaling()
        activations = activations.float()
        if not 0 < (rms := _compute_rms(activations)) < math.inf:
            return scaling
        if scaling is None:
            expected_rms = reference_rms or self._find_expected_rms(activations, rms)
            return self._fit_scaling(activations, rms, expected_rms)
        current = replace(scaling, mismatch_row_count=0)
        proposed = self._propose_scaling(current, activations, rms)
        row_count = scaling.mismatch_row_count + min(len(activations), REFERENCE_BATCH_SIZE)
        if proposed == current or row_count >= MISMATCH_BATCH_COUNT * REFERENCE_BATCH_SIZE:
            return proposed
        return replace(scaling, mismatch_row_count=row_count)

    def _propose_scaling(
        self, scaling: InputScaling, activations: Tensor, rms: float
    ) -> InputScaling:
        expected_rms = scaling.expected_rms
        if _is_within(rms / expected_rms, MAX_ORDINARY_LEVEL) and not (
            scaling.channels and self._fit_channels(activations, 2 * MIN_RELATIVE_DEVIATION * rms)
        ):
            return InputScaling(expected_rms=expected_rms)
        level = rms * scaling.gain / expected_rms
        if scaling.channels:
            level = _compute_rms(scale_activations(activations, scaling)) / expected_rms
        if _is_within(level, 2 * MAX_ORDINARY_LEVEL):
            return scaling
        if _is_within(level, 4 * MAX_ORDINARY_LEVEL):  # A head that drifts gets the least change.
            return replace(scaling, gain=min(MAX_GAIN, scaling.gain * (2 if level < 1 else 0.5)))
        return self._fit_scaling(activations, rms, expected_rms)

    def _fit_scaling(self, activations: Tensor, rms: float, expected_rms: float) -> InputScaling:
        channels = self._fit_channels(activations, MIN_RELATIVE_DEVIATION * rms)
        gain = min(MAX_GAIN, 2.0 ** round(math.log2(expected_rms / rms)))
        if channels or _is_within(rms / expected_rms, MAX_ORDINARY_LEVEL):
            gain = 1.0
        return InputScaling(gain, channels, expected_rms)

    def _fit_channels(self, activations: Tensor, min_deviation: float) -> bytes:
        """Standardize the channels if offsets or a few large channels hide the others' signal."""
        if not self.folding.supports_channels or self.has_trained_statistics():
            return b""
        values = activations.transpose(0, 1).flatten(1)
        value_counts = (values > values.amin(dim=1, keepdim=True)).sum(dim=1)
        is_dense = value_counts >= MIN_VALUES_PER_CHANNEL
        if not is_dense.any():
            return b""
        deviations, means = torch.std_mean(values, dim=1)
        if deviations[is_dense].quantile(0.25) >= min_deviation:
            return b""
        # One batch underestimates the deviation of a channel that is rarely active.
        floors = torch.where(is_dense, 0, deviations[is_dense].median())
        gains = CALIBRATION_INPUT_RMS / deviations.maximum(floors)
        return encode_channels(means, gains.clamp(max=MAX_GAIN))

    def _get_first_statistics(self) -> tuple[Tensor, Tensor]:
        layer = self._tail.get_submodule(self.graph.norm_names[0])
        return layer.get_buffer("running_mean"), layer.get_buffer("running_var")

    def has_trained_statistics(self) -> bool:
        """Return whether the first statistics come from data, and not from `init`."""
        return bool(self.graph.norm_names and self._get_first_statistics()[0].any())

    @torch.no_grad()
    def _find_expected_rms(self, activations: Tensor, rms: float) -> float:
        """Return the RMS at which `activations` reproduce the first running statistics."""
        if not self.has_trained_statistics():
            return CALIBRATION_INPUT_RMS
        mean, variance = self._get_first_statistics()
        # The response to a row of zeros separates the biases from the signal.
        rows = torch.cat([torch.zeros_like(activations[:1]), activations]).contiguous()
        levels = []

        def record_level(name: str, inputs: Tensor, _: Tensor) -> None:
            if name == self.graph.norm_names[0]:
                biases = inputs[0].reshape(len(mean), -1).mean(dim=1)
                expected_square = (variance + (mean - biases).square()).mean()
                mean_square = (inputs[1:].movedim(1, -1) - biases).square().mean()
                levels.append((mean_square / expected_square).sqrt())

        gain = 1.0
        for _ in range(PROBE_PASS_COUNT):
            run_with_hook(self._tail, rows.to(mean.device) * gain, record_level)
            if not 0 < (level := levels[-1].item()) < math.inf:
                break
            gain /= level
            if _is_within(level, 2):
                return rms * gain
        return rms  # The statistics do not depend on the input's scale.


def _compute_rms(activations: Tensor) -> float:
    return float(torch.linalg.vector_norm(activations)) / math.sqrt(activations.numel())


def _is_within(level: float, factor: float) -> bool:
    return 1 / factor <= level <= factor
