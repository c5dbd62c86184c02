"""Fits each client's activations to a tail's frozen statistics.

A batch's RMS ratio is its root mean square after the client's gain, divided by the RMS that the
statistics expect.
"""

import math
from collections.abc import Sequence

import torch
from msgspec.structs import replace
from torch import Tensor, nn

from cutlayer.model.batch_size import REFERENCE_BATCH_SIZE
from cutlayer.model.layer_graph import run_with_hook, trace_layers
from cutlayer.model.normalization import CALIBRATION_INPUT_RMS
from cutlayer.protocol.records import InputScaling

# Within this factor of the ratio 1, a new client gets the gain 1.
MAX_INITIAL_RMS_RATIO = 4
# Within this factor, no gain changes.
MAX_ORDINARY_RMS_RATIO = 8
# Within this factor the head is drifting, and the gain follows by GAIN_STEP for each full batch.
MAX_DRIFT_RMS_RATIO = 32
GAIN_STEP = 2 ** (1 / 32)
# This many consecutive full batches beyond that factor come from another head.
MISMATCH_BATCH_COUNT = 3
MAX_GAIN = 2.0**16
PROBE_PASS_COUNT = 3


def decode_channels(scaling: InputScaling, dimension_count: int) -> tuple[Tensor, Tensor]:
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
    shifts, gains = decode_channels(scaling, activations.ndim)
    return ((activations - shifts) * gains).to(activations.dtype)


class InputScaler:
    """Chooses gains for `tail`. They are all 1 if it has no running statistics."""

    def __init__(self, tail: nn.Module, activation_shape: Sequence[int]) -> None:
        self._tail = tail
        self.graph = trace_layers(tail, activation_shape)

    def update_scaling(
        self, scaling: InputScaling | None, activations: Tensor, reference_rms: float = 0.0
    ) -> InputScaling | None:
        """Return a client's scaling for this training batch and its later predictions.

        `reference_rms` is the `expected_rms` that other clients agree on, or 0.
        """
        if not self.graph.norm_names:
            return InputScaling()
        activations = activations.float()
        if not 0 < (rms := _compute_rms(activations)) < math.inf:
            return scaling
        if scaling is None:
            expected_rms = reference_rms or self._find_expected_rms(activations, rms)
            return _fit_scaling(rms, expected_rms, MAX_INITIAL_RMS_RATIO)
        if not scaling.expected_rms:  # Release 0.4.0 left the clients of some tails unscaled.
            return scaling
        rms_ratio = rms * scaling.gain / scaling.expected_rms
        if scaling.channels:
            rms_ratio = _compute_rms(scale_activations(activations, scaling)) / scaling.expected_rms
        if _is_within(rms_ratio, MAX_ORDINARY_RMS_RATIO):
            return replace(scaling, mismatch_row_count=0)
        row_count = min(len(activations), REFERENCE_BATCH_SIZE)
        if _is_within(rms_ratio, MAX_DRIFT_RMS_RATIO):
            factor = GAIN_STEP ** math.copysign(row_count / REFERENCE_BATCH_SIZE, 1 - rms_ratio)
            return replace(scaling, gain=min(MAX_GAIN, scaling.gain * factor), mismatch_row_count=0)
        row_count += scaling.mismatch_row_count
        if row_count < MISMATCH_BATCH_COUNT * REFERENCE_BATCH_SIZE:
            return replace(scaling, mismatch_row_count=row_count)
        return _fit_scaling(rms, scaling.expected_rms, MAX_INITIAL_RMS_RATIO)

    def estimate_scaling(self, activations: Tensor) -> InputScaling:
        """Return the likeliest scaling of a head that may have drifted since its first batch."""
        rms = _compute_rms(activations)
        if not (self.graph.norm_names and 0 < rms < math.inf):
            return InputScaling()
        return _fit_scaling(rms, self._find_expected_rms(activations, rms), MAX_ORDINARY_RMS_RATIO)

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
        rms_ratios = []

        def record_rms_ratio(name: str, inputs: Tensor, _: Tensor) -> None:
            if name == self.graph.norm_names[0]:
                biases = inputs[0].reshape(len(mean), -1).mean(dim=1)
                expected_square = (variance + (mean - biases).square()).mean()
                mean_square = (inputs[1:].movedim(1, -1) - biases).square().mean()
                rms_ratios.append((mean_square / expected_square).sqrt())

        gain = 1.0
        for _ in range(PROBE_PASS_COUNT):
            run_with_hook(self._tail, rows.to(mean.device) * gain, record_rms_ratio)
            if not 0 < (rms_ratio := rms_ratios[-1].item()) < math.inf:
                break
            gain /= rms_ratio
            if _is_within(rms_ratio, 2):
                return rms * gain
        return rms  # The statistics do not depend on the input's scale.


def _fit_scaling(rms: float, expected_rms: float, max_unscaled_ratio: float) -> InputScaling:
    """Both stored values are coarse, so that neither identifies the batch that has this `rms`."""
    expected_rms = 2.0 ** (round(4 * math.log2(expected_rms)) / 4)
    if _is_within(rms / expected_rms, max_unscaled_ratio):
        return InputScaling(expected_rms=expected_rms)
    gain = min(MAX_GAIN, 2.0 ** round(math.log2(expected_rms / rms)))
    return InputScaling(gain, expected_rms=expected_rms)


def _compute_rms(activations: Tensor) -> float:
    return float(torch.linalg.vector_norm(activations)) / math.sqrt(activations.numel())


def _is_within(rms_ratio: float, factor: float) -> bool:
    return 1 / factor <= rms_ratio <= factor
