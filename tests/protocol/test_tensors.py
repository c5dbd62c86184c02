import contextlib

import msgspec
import pytest
import torch
from hypothesis import given, settings
from hypothesis import strategies as st
from safetensors.torch import save

from cutlayer.protocol.errors import BatchTooLargeError, InvalidBatchError
from cutlayer.protocol.task import TaskSettings
from cutlayer.protocol.tensors import (
    decode_batch,
    decode_tensor,
    encode_batch,
    encode_tensor,
    get_max_body_size,
)

TASK = TaskSettings("model:build", (4, 3, 3), class_count=5, max_batch_size=6, max_label_values=7)
MULTILABEL_TASK = msgspec.structs.replace(TASK, loss="multilabel")
CUSTOM_TASK = msgspec.structs.replace(TASK, loss="model:loss")
ACTIVATIONS = torch.linspace(-3, 3, 72).view(2, 4, 3, 3)
LABELS = torch.tensor([0, 4])
RELATIVE_ERRORS = {"float32": 0.0, "bfloat16": 2**-8, "int8": 0.501 / 127}


def replace_first_value(value):
    activations = ACTIVATIONS.clone()
    activations[0, 0, 0, 0] = value
    return activations


@settings(deadline=None, derandomize=True)
@given(
    shape=st.lists(st.integers(1, 4), min_size=1, max_size=5),
    exponent=st.integers(-25, 25),
    wire_format=st.sampled_from(sorted(RELATIVE_ERRORS)),
)
def test_round_trip_error_is_bounded_by_each_rows_magnitude(shape, exponent, wire_format):
    tensor = torch.randn(shape, generator=torch.Generator().manual_seed(0)) * 10.0**exponent
    tensor[1:2] = 0
    decoded = decode_tensor("gradient", b"".join(encode_tensor("gradient", tensor, wire_format)))
    assert decoded.dtype == torch.float32
    assert decoded.shape == tensor.shape
    for row, decoded_row in zip(tensor, decoded, strict=True):
        assert (row - decoded_row).abs().max() <= RELATIVE_ERRORS[wire_format] * row.abs().max()


@pytest.mark.parametrize("wire_format", RELATIVE_ERRORS)
def test_encoding_is_a_snapshot_of_any_strides(wire_format):
    activations = ACTIVATIONS.contiguous(memory_format=torch.channels_last).requires_grad_()
    body = encode_batch(activations, torch.tensor([0, 1, 4])[::2], wire_format)
    activations.data.zero_()
    batch = decode_batch(body, TASK, labeled=True)
    torch.testing.assert_close(batch.activations, ACTIVATIONS, atol=0.02, rtol=0)
    assert torch.equal(batch.labels, LABELS)
    assert batch.wire_format == wire_format


def test_digest_covers_values_and_labels_but_not_the_header_layout():
    def get_digest(activations, labels, metadata=None):
        body = save({"activations": activations, "labels": labels}, metadata)
        return decode_batch(body, CUSTOM_TASK, labeled=True).digest

    digest = get_digest(ACTIVATIONS, LABELS)
    assert digest == get_digest(ACTIVATIONS, LABELS, {"writer": "another"})
    assert digest != get_digest(replace_first_value(0), LABELS)
    assert digest != get_digest(ACTIVATIONS, LABELS.flip(0))
    assert digest != get_digest(ACTIVATIONS, LABELS.view(2, 1))


@pytest.mark.parametrize(
    ("activations", "labels", "message"),
    [
        (ACTIVATIONS.numpy(), LABELS, "type ndarray"),
        (ACTIVATIONS.double(), LABELS, "float64"),
        (ACTIVATIONS.to_sparse(), LABELS, "sparse"),
        (ACTIVATIONS[:0], LABELS[:0], "at least one row"),
        (ACTIVATIONS, [0, 4], "type list"),
        (ACTIVATIONS, LABELS.int(), "int32"),
    ],
)
def test_encoding_refuses_what_no_task_accepts(activations, labels, message):
    with pytest.raises(InvalidBatchError, match=message):
        encode_batch(activations, labels, "float32")


@pytest.mark.parametrize("wire_format", RELATIVE_ERRORS)
@pytest.mark.parametrize(
    ("value", "message"),
    [(torch.nan, "NaN"), (torch.inf, "NaN"), (-torch.inf, "NaN"), (-1e30, "max_activation")],
)
def test_extreme_values_are_refused_in_every_format(wire_format, value, message):
    body = encode_batch(replace_first_value(value), LABELS, wire_format)
    with pytest.raises(InvalidBatchError, match=message):
        decode_batch(body, TASK, labeled=True)


@pytest.mark.parametrize(
    ("task", "tensors", "message"),
    [
        (TASK, {"activations": torch.ones(2, 4, 3, 2)}, r"expects \(N, 4, 3, 3\)"),
        (TASK, {"activations": torch.ones(0, 4, 3, 3)}, "at least one row"),
        (TASK, {"activations": torch.tensor(1.0)}, "at least one row"),
        (TASK, {"activations": ACTIVATIONS.double()}, "F64"),
        (TASK, {"activations": ACTIVATIONS.long()}, "send float32"),
        (TASK, {"activations": ACTIVATIONS.char()}, "activations_scale of shape"),
        (TASK, {"activations_scale": torch.ones(2, 4, 1, 1)}, "omit"),
        (TASK, {"images": torch.ones(1)}, "has tensors"),
        (TASK, {"labels": torch.tensor([0, 5])}, "contains 5"),
        (TASK, {"labels": torch.tensor([-100, 0])}, "contains -100"),
        (TASK, {"labels": torch.tensor([0])}, r"expects \(2,\)"),
        (TASK, {"labels": LABELS.float()}, "expects torch.int64"),
        (TASK, {"labels": LABELS.bfloat16()}, "expects torch.int64"),
        (MULTILABEL_TASK, {"labels": torch.full((2, 5), 0.5)}, "contains 0.5"),
        (MULTILABEL_TASK, {"labels": torch.full((2, 5), torch.nan)}, "contains nan"),
        (MULTILABEL_TASK, {"labels": torch.ones(2, 4)}, r"expects \(2, 5\)"),
        (CUSTOM_TASK, {"labels": torch.full((2, 3), torch.inf)}, "contains inf"),
        (CUSTOM_TASK, {"labels": torch.ones(2, 8)}, "max_label_values"),
        (CUSTOM_TASK, {"labels": torch.ones(3)}, r"expects \(2,\)"),
    ],
)
def test_invalid_batches_get_a_named_error(task, tensors, message):
    body = save({"activations": ACTIVATIONS, "labels": LABELS} | tensors)
    with pytest.raises(InvalidBatchError, match=message):
        decode_batch(body, task, labeled=True)


def test_labels_are_required_for_steps_and_refused_for_predictions():
    unlabeled_body = encode_batch(ACTIVATIONS, None, "float32")
    assert decode_batch(unlabeled_body, TASK, labeled=False).labels is None
    with pytest.raises(InvalidBatchError, match="labels"):
        decode_batch(unlabeled_body, TASK, labeled=True)
    with pytest.raises(InvalidBatchError, match="labels"):
        decode_batch(encode_batch(ACTIVATIONS, LABELS, "float32"), TASK, labeled=False)


@pytest.mark.parametrize(
    ("task", "labels"),
    [
        (TASK, torch.zeros(7).long()),
        (MULTILABEL_TASK, torch.full((7, 5), -1.0)),
        (CUSTOM_TASK, torch.zeros(7, 7).long()),
    ],
)
def test_largest_batch_fits_the_body_limit_and_one_more_row_is_refused(task, labels):
    activations = torch.ones(7, 4, 3, 3)
    body = encode_batch(activations[:6], labels[:6], "float32")
    assert len(body) <= get_max_body_size(task)
    assert len(decode_batch(body, task, labeled=True).activations) == 6
    with pytest.raises(BatchTooLargeError, match="max_batch_size = 6"):
        decode_batch(encode_batch(activations, labels, "float32"), task, labeled=True)


def test_truncated_and_extended_bodies_are_refused():
    body = encode_batch(ACTIVATIONS, LABELS, "float32")
    for damaged_body in [*(body[:size] for size in range(len(body))), body + b"\0"]:
        with pytest.raises(InvalidBatchError):
            decode_batch(damaged_body, TASK, labeled=True)


@settings(deadline=None, derandomize=True, max_examples=500)
@given(
    wire_format=st.sampled_from(sorted(RELATIVE_ERRORS)),
    changes=st.dictionaries(st.integers(0, 260), st.sampled_from(b'\0\xff-0189"[]{},'), max_size=3),
)
def test_damaged_bodies_are_refused_or_valid(wire_format, changes):
    body = bytearray(encode_batch(ACTIVATIONS, LABELS, wire_format))
    for index, value in changes.items():
        body[index] = value
    with contextlib.suppress(InvalidBatchError):
        batch = decode_batch(bytes(body), TASK, labeled=True)
        assert batch.activations.shape == ACTIVATIONS.shape
        assert batch.activations.abs().max() <= TASK.max_activation
        assert set(batch.labels.tolist()) <= set(range(5))
