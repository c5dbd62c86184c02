"""The wire formats "sparse" and "int4"."""

import contextlib
import random
import tracemalloc

import msgspec
import pytest
import torch
import zstandard
from hypothesis import given, settings
from hypothesis import strategies as st
from safetensors.torch import load, save
from torch.nn import functional

from cutlayer.clinic.head_rules import create_head_optimizer, step_head_optimizer
from cutlayer.protocol.errors import InvalidBatchError
from cutlayer.protocol.task import TaskSettings, load_task
from cutlayer.protocol.tensor_body import MAX_HEADER_SIZE
from cutlayer.protocol.tensors import (
    compute_batch_digest,
    decode_batch,
    decode_gradient,
    encode_batch,
    encode_gradient,
    get_max_tensor_body_size,
)
from cutlayer.reference.images import SyntheticClinic
from cutlayer.reference.model import build_head, build_tail
from tests.protocol import independent_codec

FORMATS = ("sparse", "int4")
SHAPE = (3, 5, 7, 3)
TASK = TaskSettings("model:build", SHAPE[1:], class_count=5, max_batch_size=64)


def draw_normal(shape, seed=0):
    return torch.randn(shape, generator=torch.Generator().manual_seed(seed))


def encode_step(activations, wire_format, *, is_masked=True, label=0):
    labels = torch.full([len(activations)], label)
    return encode_batch(activations, labels, wire_format, is_rectified=is_masked)


def run_step(activations, gradient, wire_format, **options):
    """Return the request, the server's batch, the reply and the client's gradient."""
    task = msgspec.structs.replace(
        TASK, activation_shape=activations.shape[1:], class_count=1000, max_activation=torch.inf
    )
    request = encode_step(activations, wire_format, **options)
    batch = decode_batch(request, task, labeled=True)
    reply = b"".join(encode_gradient(gradient, batch))
    return request, batch, reply, decode_gradient(reply, request)


def create_frame(size, **options):
    frame = zstandard.ZstdCompressor(**options).compress(bytes(size))
    return torch.frombuffer(bytearray(frame), dtype=torch.uint8)


ACTIVATIONS = draw_normal(SHAPE).relu()
GRADIENT = draw_normal(SHAPE, 1) ** 5


@settings(deadline=None, derandomize=True, max_examples=400)
@given(
    shape=st.lists(st.sampled_from([1, 2, 3, 7]), min_size=2, max_size=5),
    exponent=st.integers(-25, 25),
    threshold=st.sampled_from([-9, -1, 0, 9]),
    wire_format=st.sampled_from(FORMATS),
    is_masked=st.booleans(),
)
def test_round_trip_follows_the_specification(shape, exponent, threshold, wire_format, is_masked):
    activations = functional.threshold(draw_normal(shape), threshold, 0) * 10.0**exponent
    gradient = draw_normal(shape, 1) ** 5 / 10.0**exponent
    request, batch, reply, decoded = run_step(
        activations, gradient, wire_format, is_masked=is_masked
    )
    assert batch.activations.tolist() == independent_codec.read_activations(request).tolist()
    assert decoded.tolist() == independent_codec.read_gradient(reply, request).tolist()
    assert batch.digest == compute_batch_digest(request)
    assert batch.digest == independent_codec.compute_digest(request)

    assert decoded.is_contiguous()
    is_zero = activations == 0
    assert not batch.activations[is_zero].any()
    if batch.wire_format == "adaptive":
        return  # It has no mask, and test_error_bounds.py checks its errors.
    if is_masked:
        gradient[is_zero] = 0
        assert not decoded[is_zero].any()
    activation_errors = (batch.activations - activations).abs().movedim(1, -1)
    tolerance = 1e-6 * activations.abs().max() if wire_format == "int4" else 0
    assert (activation_errors <= load(request).get("activations_scale", 0) + tolerance).all()
    assert (decoded - gradient).abs().max() <= load(reply).get("gradient_scale", 0)


def test_request_of_an_independent_encoder_is_answered():
    request = independent_codec.write_int4_request(ACTIVATIONS.numpy(), torch.arange(3).numpy())
    batch = decode_batch(request, TASK, labeled=True)
    assert (batch.activations - ACTIVATIONS).abs().max() <= ACTIVATIONS.max() / 29.9
    reply = b"".join(encode_gradient(GRADIENT, batch))
    gradient = torch.from_numpy(independent_codec.read_gradient(reply, request))
    assert (gradient - GRADIENT).abs().max() <= 0.45 * GRADIENT.square().mean().sqrt()


def test_sparse_preserves_every_bit():
    values = torch.tensor([[0.0, -0.0, 1e-45, -3e38, 0.1]])
    _, batch, _, gradient = run_step(values, values.flip(1), "sparse", is_masked=False)
    assert torch.equal(batch.activations.view(torch.int32), values.view(torch.int32))
    assert torch.equal(gradient.flip(1).view(torch.int32), values.view(torch.int32))


def test_prediction_of_an_int4_client_is_lossless():
    batch = decode_batch(encode_batch(ACTIVATIONS, None, "int4"), TASK, labeled=False)
    assert torch.equal(batch.activations, ACTIVATIONS)


def test_int4_gradient_is_unbiased_and_preserves_each_channels_sum():
    gradient = GRADIENT * torch.tensor([1, 0.1, 0.01]).view(3, 1, 1, 1) * (ACTIVATIONS != 0)
    # The label changes the digest, which seeds the rounding.
    steps = [run_step(ACTIVATIONS, gradient, "int4", label=label) for label in range(400)]
    errors = torch.stack([step[3] - gradient for step in steps])
    errors /= load(steps[0][2])["gradient_scale"]
    assert errors.mean(0).abs().max() < 0.1
    assert errors.sum((3, 4)).abs().max() < 1.001


@pytest.mark.parametrize(("shape", "limit"), [((8, 64, 16, 16), 0.225), ((64, 256), 0.029)])
@pytest.mark.parametrize("power", [1, 5])
def test_int4_gradient_error_is_bounded_and_smaller_for_small_rows(shape, limit, power):
    gradient = draw_normal(shape) ** power
    decoded = run_step(torch.ones(shape), gradient, "int4")[3]
    assert (decoded - gradient).norm() < limit * gradient.norm()


def test_int4_preserves_small_and_shifted_channels_beside_a_large_one():
    activations = draw_normal((64, 4)) * torch.tensor([1e4, 1, 1e-3, 1])
    activations[:, 3] += 1000
    _, batch, _, _ = run_step(activations, activations, "int4")
    errors = (batch.activations - activations) / activations.std(0)
    assert errors.std(0).max() < 0.7
    assert errors.mean(0).abs().max() < 1e-3


@pytest.mark.parametrize("value", [0, 1e-44, 1, -3e38])
@pytest.mark.parametrize("count", [1, 1 << 18])
def test_int4_gradient_survives_extreme_distributions(value, count):
    gradient = torch.zeros(4, 16, 1 << 12)
    gradient.view(-1)[:count] = value
    decoded = run_step(torch.ones_like(gradient), gradient, "int4")[3]
    assert abs(decoded.double().sum() - value * count) <= max(2e-3 * abs(value) * count, 1e-36)


def test_int4_with_large_offsets_is_not_rounded_to_bfloat16():
    request, batch, _, _ = run_step(ACTIVATIONS + 1e4, GRADIENT, "int4")
    decoded = decode_batch(request, TASK, labeled=True, dtype=torch.bfloat16)
    assert torch.equal(decoded.activations, batch.activations)


def test_int4_decodes_to_and_encodes_from_channels_last_bfloat16():
    request, batch, reply, _ = run_step(ACTIVATIONS, GRADIENT.bfloat16().float(), "int4")
    narrow_batch = decode_batch(request, TASK, labeled=True, dtype=torch.bfloat16)
    assert narrow_batch.activations.is_contiguous(memory_format=torch.channels_last)
    assert torch.equal(narrow_batch.activations, batch.activations.bfloat16())
    assert b"".join(encode_gradient(GRADIENT.bfloat16(), narrow_batch)) == reply
    assert narrow_batch.decoded_size == 3 * ACTIVATIONS.numel()


@pytest.mark.parametrize("wire_format", FORMATS)
def test_bytes_depend_on_the_values_alone(wire_format):
    request, batch, reply, _ = run_step(ACTIVATIONS, GRADIENT, wire_format)
    strided = [tensor.mT.contiguous().mT for tensor in (ACTIVATIONS, GRADIENT)]
    assert run_step(*strided, wire_format)[::2] == (request, reply)
    unmasked_request = encode_step(ACTIVATIONS, wire_format, is_masked=False)
    assert compute_batch_digest(unmasked_request) == batch.digest
    assert compute_batch_digest(encode_step(2 * ACTIVATIONS, wire_format)) != batch.digest


def test_int4_bytes_are_the_same_on_every_machine():
    """If this digest changes, a step that was unresolved across the upgrade can train twice."""
    activations = (torch.arange(4 * 64 * 25) ** 2 % 1009 - 500).relu().view(4, 64, 5, 5) / 64
    assert (
        compute_batch_digest(encode_step(activations, "int4")).hex()
        == "90821041f05a2ba02670e213329afa79"
    )


def test_int4_trains_a_new_reference_head_with_under_9_kb_a_sample():
    torch.manual_seed(0)
    images, labels = SyntheticClinic(0).generate_test_samples(32)
    head, tail, losses = build_head(0), build_tail(), []
    optimizer = create_head_optimizer(head)
    for step_id in range(1, 21):
        activations = head(images)
        request = encode_batch(activations, labels, "int4")
        batch = decode_batch(request, load_task().task, labeled=True)
        losses.append(functional.cross_entropy(tail(batch.activations.requires_grad_()), labels))
        [gradient] = torch.autograd.grad(losses[-1], batch.activations)
        reply = b"".join(encode_gradient(gradient, batch))
        activations.backward(decode_gradient(reply, request))
        step_head_optimizer(optimizer, step_id, 1.0)
    assert losses[-1] < losses[0] - 0.02
    assert len(request) + len(reply) < 9000 * len(activations)


@pytest.mark.parametrize("wire_format", FORMATS)
@pytest.mark.parametrize("shape", [(1, 50_000), (2, 50_000, 1, 1), (64, 3, 999)])
def test_incompressible_bodies_fit_the_size_limit(wire_format, shape):
    request, _, reply, _ = run_step(draw_normal(shape), draw_normal(shape) ** 5, wire_format)
    limit = get_max_tensor_body_size(shape) - MAX_HEADER_SIZE // 2
    assert max(len(request), len(reply)) <= limit


@pytest.mark.parametrize(
    ("wire_format", "changes", "message"),
    [
        ("int4", {"activations_shape": torch.tensor([1 << 40, 5, 7, 3])}, "max_batch_size"),
        ("int4", {"activations_shape": torch.tensor([3, 5, 7, 1 << 40])}, "the task expects"),
        ("int4", {"activations_shape": torch.tensor([-3, 5, 7, 3])}, "at least one row"),
        ("int4", {"activations_shape": torch.ones(0).long()}, "at least one row"),
        ("int4", {"activations_shape": torch.ones(999).long()}, "has 999 sizes"),
        ("int4", {"activations_shape": torch.tensor(SHAPE).float()}, "expected I64"),
        ("int4", {"activations_codes": create_frame(1 << 26)}, "67108864 bytes; expected 158"),
        ("int4", {"activations_codes": create_frame(1 << 26, write_content_size=False)}, "size"),
        ("int4", {"activations_codes": create_frame(157)}, "157 bytes; expected 158"),
        ("int4", {"activations_codes": create_frame(158)[:-1]}, "Zstandard"),
        ("int4", {"activations_codes": create_frame(158).repeat(2)}, "Zstandard"),
        ("int4", {"activations_codes": torch.ones(0).byte()}, "Zstandard"),
        ("int4", {"activations_scale": torch.ones(4)}, r"expected F32 and \(5,\)"),
        ("int4", {"activations_offset": torch.ones(6)}, r"expected F32 and \(5,\)"),
        ("int4", {"activations_scale": torch.full([5], 3e38)}, "NaN or infinity"),
        ("int4", {"activations_offset": torch.full([5], torch.nan)}, "NaN or infinity"),
        ("int4", {"activations_scale": torch.full([5], -9e5)}, "max_activation"),
        ("int4", {"mask_gradient": torch.ones(0).byte()}, "mask_gradient has"),
        ("int4", {"activations": ACTIVATIONS}, "the body has tensors"),
        ("sparse", {"activations_shape": torch.tensor([1 << 40, 5, 7, 3])}, "max_batch_size"),
        ("sparse", {"activations_bitmap": torch.ones(39).byte()}, r"and \(40,\)"),
        ("sparse", {"activations_values": torch.ones(1)}, "activations_values has"),
        ("sparse", {"labels": torch.ones(0).long()}, r"expects \(3,\)"),
    ],
)
def test_invalid_body_is_refused_before_it_expands(wire_format, changes, message):
    body = save(load(encode_step(ACTIVATIONS, wire_format)) | changes)
    tracemalloc.start()
    try:
        with pytest.raises(InvalidBatchError, match=message):
            decode_batch(body, TASK, labeled=True)
        assert tracemalloc.get_traced_memory()[1] < 1 << 22
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize("wire_format", FORMATS)
@pytest.mark.parametrize(
    ("value", "message"),
    [(torch.nan, "NaN"), (torch.inf, "NaN"), (-torch.inf, "NaN"), (-1e30, "max_activation")],
)
def test_extreme_activation_is_refused(wire_format, value, message):
    activations = ACTIVATIONS.clone()
    activations[1, 2, 3, 0] = value
    with pytest.raises(InvalidBatchError, match=message):
        decode_batch(encode_step(activations, wire_format), TASK, labeled=True)


@pytest.mark.parametrize("wire_format", FORMATS)
def test_fuzzed_bodies_are_refused_or_valid(wire_format):
    generator = random.Random(0)

    def damage_body(body):
        data = bytearray(body)
        start = generator.choice([0, 8 + int.from_bytes(body[:8], "little")])
        for _ in range(generator.randint(1, 3)):
            values = range(256) if start else b'\0\xff-0189"[]{},IUF'
            data[generator.randrange(start, len(data))] = generator.choice(values)
        return bytes(data)

    request, _, reply, _ = run_step(ACTIVATIONS, GRADIENT, wire_format)
    valid_count = 0
    for _ in range(2000):
        with contextlib.suppress(InvalidBatchError):
            assert decode_gradient(damage_body(reply), request).shape == SHAPE
        with contextlib.suppress(InvalidBatchError):
            batch = decode_batch(body := damage_body(request), TASK, labeled=True)
            assert batch.activations.abs().max() <= TASK.max_activation
            assert batch.activations.tolist() == independent_codec.read_activations(body).tolist()
            assert encode_gradient(GRADIENT, batch)
            valid_count += 1
    assert valid_count > 100
