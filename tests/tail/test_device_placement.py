"""The replica on an emulated accelerator, so that a misplaced tensor fails without a GPU.

It says nothing about CUDA's kernels, streams or memory.
"""

import contextlib

import numpy as np
import pytest
import torch
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves, tree_map_only

from tests.tail.harness import Harness, create_batch, create_replay_batch, create_task

TRANSFERS = (torch.ops.aten.copy_.default, torch.ops.aten._to_copy.default)


class EmulatedDevice(TorchDispatchMode):
    """Backs each storage of the "meta" device with CPU memory, and refuses mixed operands."""

    def __init__(self):
        super().__init__()
        self.host_storages, self.device_storages = {}, {}

    def __torch_dispatch__(self, operator, types, arguments=(), options=None):
        options = dict(options or {})
        tensors = [leaf for leaf in tree_leaves((arguments, options)) if torch.is_tensor(leaf)]
        is_on_device = any(tensor.is_meta for tensor in tensors)
        if is_on_device and operator not in TRANSFERS:
            host_tensors = [tensor for tensor in tensors if tensor.is_cpu and tensor.dim()]
            assert not host_tensors, f"{operator} has operands on two devices"
        if options.get("device") is not None:
            is_on_device, options["device"] = options["device"].type == "meta", torch.device("cpu")
        if operator is torch.ops.aten.copy_.default:
            is_on_device = arguments[0].is_meta
        arguments, options = tree_map_only(torch.Tensor, self.map_to_host, (arguments, options))
        result = operator(*arguments, **options)
        return tree_map_only(torch.Tensor, self.map_to_device, result) if is_on_device else result

    def map_to_host(self, tensor):
        if not tensor.is_meta:
            return tensor
        return create_view(self.host_storages[tensor.untyped_storage()], tensor)

    def map_to_device(self, tensor):
        storage = tensor.untyped_storage()
        if storage not in self.device_storages:
            self.device_storages[storage] = torch.UntypedStorage(storage.nbytes(), device="meta")
            self.host_storages[self.device_storages[storage]] = storage
        return create_view(self.device_storages[storage], tensor)


def create_view(storage, like):
    view = torch.empty(0, dtype=like.dtype, device=storage.device)
    return view.set_(storage, like.storage_offset(), like.shape, like.stride())


@pytest.fixture
def emulated_device(monkeypatch):
    create_tensor = torch.tensor
    # torch.tensor(device="meta") drops its data, and autocast refuses that device.
    monkeypatch.setattr(
        torch, "tensor", lambda data, device="cpu", **rest: create_tensor(data, **rest).to(device)
    )
    monkeypatch.setattr(torch, "autocast", lambda *_, **__: contextlib.nullcontext())
    with EmulatedDevice():
        yield "meta"


def run_every_operation(task, device):
    harness = Harness(task, device)
    batch = create_batch(labels=torch.eye(8, 3) if task.task.loss == "multilabel" else None)
    _, first_slot = harness.train(batch)
    harness.rebase([first_slot])
    count_length = 6 if task.task.loss == "multilabel" else 3
    output, slot = harness.train(batch, create_replay_batch(count_length=count_length))
    harness.merge([first_slot, slot])
    duplicate = harness.replica.recompute(batch, output.label_counts)
    predictions = harness.replica.predict(batch.activations)
    return [slot, output.gradient.numpy(), duplicate.gradient.numpy(), predictions.numpy()]


@pytest.mark.parametrize("loss", ["cross_entropy", "multilabel"])
@pytest.mark.parametrize("tail", ["build_plain", "build_batch_norm", "build_in_place"])
def test_emulated_device_gives_the_results_of_the_cpu(tail, loss, emulated_device):
    task = create_task(tail, loss, balance_labels=True, rule="sum")
    results = run_every_operation(task, emulated_device)
    for result, expected in zip(results, run_every_operation(task, "cpu"), strict=True):
        np.testing.assert_allclose(result, expected, atol=1e-5)


def accumulate_steps(device):
    harness = Harness(create_task(), device)
    _, submitted_slot = harness.train(create_batch())
    slot = np.full_like(submitted_slot, np.nan)
    for seed in range(3):
        harness.replica.train(create_batch(seed=seed), (), slot, accumulate=seed > 0)
        harness.rebase([submitted_slot, slot])
    assert np.isnan(slot[: harness.layout.parameter_count]).all() == (device != "cpu")
    harness.replica.flush_slot()
    return slot


@pytest.mark.parametrize("device", ["emulated", *["cuda"] * torch.cuda.is_available()])
def test_open_slot_stays_on_the_device_until_it_is_flushed(device, request):
    if device == "emulated":
        device = request.getfixturevalue("emulated_device")
    np.testing.assert_allclose(accumulate_steps(device), accumulate_steps("cpu"), atol=1e-3)


def test_emulated_device_refuses_mixed_operands(emulated_device):
    with pytest.raises(AssertionError, match="two devices"):
        torch.ones(2, device=emulated_device) + torch.ones(2)
