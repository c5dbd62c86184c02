"""The default wire format bounds its error in every feature, token and row, for any layout."""

import pytest
import torch
from safetensors.torch import load, save

from cutlayer.bench.load.head_batches import HEAD_COUNT, HeadBatchSource
from cutlayer.client.steps.encoded_batch import EncodedBatch
from cutlayer.protocol.errors import InvalidBatchError
from cutlayer.protocol.task import TaskSettings, load_task
from cutlayer.protocol.tensors import decode_batch, get_max_tensor_body_size
from tests.protocol import independent_codec
from tests.protocol.formats.test_compact_formats import (
    create_frame,
    draw_normal,
    encode_step,
    run_step,
)

SHAPE = (4, 64, 256)  # Rows, tokens and features.
TOKEN_TASK = TaskSettings("model:build", SHAPE[1:], class_count=2)

# Each pair converts from SHAPE and back.
LAYOUTS = {
    "tokens": (lambda values: values, lambda values: values),
    "vector": (lambda values: values.flatten(1), lambda values: values),
    "features_last": (lambda values: values.unflatten(1, (8, 8)), lambda values: values),
    "feature_map": (
        lambda values: values.mT.unflatten(2, (8, 8)),
        lambda values: values.flatten(2).mT,
    ),
}
DISTORTIONS = {
    "none": lambda values: None,
    "large_features": lambda values: values[..., :2].mul_(1000),
    "large_tokens": lambda values: values[:, :2].mul_(1000),
    "large_row": lambda values: values[0].mul_(1000),
    "small_row": lambda values: values[0].div_(1000),
    "feature_biases": lambda values: values.add_(100 * draw_normal(SHAPE[2:], 1).abs()),
    "position_embedding": lambda values: values.add_(100 * draw_normal(SHAPE[1:], 1).abs()),
}


def draw_distorted_values(distortion, is_rectified=False, seed=0):
    values = draw_normal(SHAPE, seed).relu() if is_rectified else draw_normal(SHAPE, seed)
    DISTORTIONS[distortion](values)
    return values


def measure_worst_error(decoded, distortion, is_rectified=False):
    """Return the largest RMS error of a row, token or feature, in each value's own deviations."""
    deviations, offsets = torch.ones(SHAPE), torch.zeros(SHAPE)
    for each in (deviations, offsets):
        DISTORTIONS[distortion](each)
    errors = decoded.reshape(SHAPE) - draw_distorted_values(distortion, is_rectified)
    squares = (errors / (deviations - offsets)).square()
    return max(squares.mean(axes).max().sqrt() for axes in ((1, 2), (0, 2), (0, 1)))


@pytest.mark.parametrize("is_rectified", [False, True])
@pytest.mark.parametrize("distortion", DISTORTIONS)
@pytest.mark.parametrize("layout", LAYOUTS)
def test_large_values_do_not_erase_the_other_activations(layout, distortion, is_rectified):
    convert_layout, restore_layout = LAYOUTS[layout]
    activations = convert_layout(draw_distorted_values(distortion, is_rectified))
    request, batch, _, _ = run_step(activations, activations, "int4")
    assert measure_worst_error(restore_layout(batch.activations), distortion, is_rectified) < 0.25
    assert len(request) <= get_max_tensor_body_size(activations.shape)


@pytest.mark.parametrize("layout", LAYOUTS)
def test_single_row_is_lossless(layout):
    """One row does not show which part of its values all samples share."""
    activations = LAYOUTS[layout][0](draw_distorted_values("position_embedding", True))[:1]
    assert torch.equal(run_step(activations, activations, "int4")[1].activations, activations)


@pytest.mark.parametrize("distortion", ["large_features", "large_tokens", "large_row"])
def test_large_values_do_not_erase_the_other_gradients_of_tokens(distortion):
    request, _, reply, decoded = run_step(*[draw_distorted_values(distortion)] * 2, "int4")
    assert measure_worst_error(decoded, distortion) < 0.6
    assert max(len(request), len(reply)) < 0.7 * decoded.numel()


def test_large_channels_do_not_erase_the_other_gradients_of_a_feature_map():
    convert_layout, restore_layout = LAYOUTS["feature_map"]
    gradient = convert_layout(draw_distorted_values("large_features")).repeat(16, 1, 1, 1)
    _, batch, _, decoded = run_step(torch.ones_like(gradient), gradient, "int4")
    assert batch.wire_format == "int4"
    assert measure_worst_error(restore_layout(decoded[: SHAPE[0]]), "large_features") < 0.6


def test_adaptive_gradient_is_unbiased():
    activations, gradient = draw_normal(SHAPE), draw_normal(SHAPE, 1)
    # The label changes the digest, which seeds the rounding.
    errors = [
        run_step(activations, gradient, "int4", label=each)[3] - gradient for each in range(100)
    ]
    assert torch.stack(errors).mean(0).norm() < 0.12 * errors[0].norm()


@pytest.mark.parametrize("shape", [(64, 1), (2, 4000), (2, 3, 4)])
def test_gradient_of_outliers_fits_the_clients_size_limit(shape):
    gradient = draw_normal(shape) * 1e-42
    request, _, reply, decoded = run_step(torch.zeros(shape), gradient, "int4", is_masked=False)
    assert torch.equal(decoded, gradient)
    assert len(reply) <= EncodedBatch(request, gradient.shape, gradient.device).max_gradient_size


def test_trained_reference_heads_keep_their_4_bit_codes():
    source = HeadBatchSource(load_task().task, 0)
    for head_index in range(HEAD_COUNT):
        for row_count in (2, 8, 32):
            activations = source.make_batch(head_index, 1, row_count).activations
            assert "activations_codes" in load(encode_step(activations, "int4"))


def test_adaptive_bytes_depend_on_the_values_alone():
    """If this digest changes, a step that was unresolved across the upgrade can train twice."""
    activations = (torch.arange(4 * 64 * 256) ** 2 % 1009 - 500).view(SHAPE) / 64
    for each in (activations, activations.mT.contiguous().mT):
        assert run_step(each, each, "int4")[1].digest.hex() == "18fb65c5a0c89a391d1e007c019b86ef"


def test_4_bit_codes_of_signed_tokens_are_refused():
    values, labels = draw_normal((1, *SHAPE[1:])).relu().numpy(), torch.zeros(1).long().numpy()
    tensors = load(independent_codec.write_int4_request(values, labels))
    decode_batch(save(tensors), TOKEN_TASK, labeled=True)
    tensors["activations_offset"] -= 2
    with pytest.raises(InvalidBatchError, match=r'upgrade cutlayer .* use wire_format "bfloat16"'):
        decode_batch(save(tensors), TOKEN_TASK, labeled=True)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"activations_levels": create_frame(1 << 20)}, "1048576 bytes; expected 65536"),
        ({"activations_exponents": torch.ones(3).byte()}, r"expected U8 and \(324,\)"),
        ({"activations_exponents": torch.full([324], 255).byte()}, "NaN or infinity"),
        ({"activations_exponents": torch.full([324], 200).byte()}, "max_activation"),
        ({"activations_outliers": torch.ones(1)}, r"expected F32 and \(0,\)"),
    ],
)
def test_invalid_adaptive_body_is_refused(changes, message):
    body = save(load(encode_step(draw_normal(SHAPE), "int4")) | changes)
    with pytest.raises(InvalidBatchError, match=message):
        decode_batch(body, TOKEN_TASK, labeled=True)


@pytest.mark.parametrize("value", [torch.nan, torch.inf, -torch.inf])
def test_token_that_is_not_finite_is_refused(value):
    activations = draw_normal(SHAPE)
    activations[1, 2, 3] = value
    with pytest.raises(InvalidBatchError, match="NaN"):
        decode_batch(encode_step(activations, "int4"), TOKEN_TASK, labeled=True)
