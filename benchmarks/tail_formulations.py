"""Compare formulations of the reference tail's convolutions, on one core and on many at once.

python -m benchmarks.tail_formulations PROCESS_COUNT
"""

import itertools
import multiprocessing
import statistics
import sys
import time
from functools import partial

import numpy as np
import torch

from benchmarks.tail_compute import create_pass
from cutlayer.protocol.runtime import tune_process
from cutlayer.reference.model import build_tail

WINDOW = ([2, 2], [1, 1], [1, 1])
SLICE_SECONDS = 0.35


def transpose_samples(tensor, row_count):
    flat = tensor.view(1, len(tensor), 1, -1).permute(0, 3, 1, 2)
    return torch.channel_shuffle(flat, row_count).permute(0, 2, 3, 1)


def to_last(tensor):
    n, c, h, w = tensor.shape
    return transpose_samples(tensor, c).view(n, h, w, c).permute(0, 3, 1, 2)


def to_first(tensor):
    return transpose_samples(tensor.permute(0, 2, 3, 1), tensor[0, 0].numel()).view(tensor.shape)


def differentiate(gradient, inputs, weight, mask):
    arguments = ([len(weight)], *WINDOW, False, [0, 0], 1, mask)
    return torch.ops.aten.convolution_backward.default(gradient, inputs, weight, *arguments)


def multiply(left, right, library):
    if library == "onednn":
        return torch.ops.mkldnn._linear_pointwise.default(left, right.T, None, "none", [], "")
    return torch.from_numpy(left.detach().numpy() @ right.detach().numpy())


def unfold(inputs):
    n, c, size, _ = inputs.shape
    padded = np.zeros((n, size + 1, size + 1, c), np.float32)
    padded[:, 1:, 1:] = to_last(inputs.detach()).permute(0, 2, 3, 1).numpy()
    sample, row = padded.strides[:2]
    windows = np.lib.stride_tricks.as_strided(
        padded, (n, size // 2, size // 2, 3, 3 * c), (sample, 2 * row, 8 * c, row, 4)
    )
    return torch.from_numpy(windows.reshape(-1, 9 * c))


def fold(columns, n, size):
    taps = columns.numpy().reshape(n, size, size, 3, 3, -1)
    image = taps[:, :, :, 1:, 1:].transpose(0, 1, 3, 2, 4, 5).copy()
    image[:, :-1, 1] += taps[:, 1:, :, 0, 1:]
    image[:, :, :, :-1, 1] += taps[:, :, 1:, 1:, 0].transpose(0, 1, 3, 2, 4)
    image[:, :-1, 1, :-1, 1] += taps[:, 1:, 1:, 0, 0]
    return torch.from_numpy(image.reshape(n, 2 * size, 2 * size, -1)).permute(0, 3, 1, 2)


class Convolution(torch.autograd.Function):
    """`methods` names the formulation of the forward pass, input gradient and weight gradient."""

    @staticmethod
    def forward(context, inputs, weight, bias, methods, chunk_kib):
        size = max(1, chunk_kib * 1024 // inputs[0].nbytes)
        last_weight, method = to_last(weight), methods[0]
        context.saved = (inputs, weight, last_weight, methods, size)
        if method == "whole":
            return torch.conv2d(inputs, weight, bias, *WINDOW)
        outputs = []
        for chunk in inputs.split(size):
            if method == "first":
                outputs.append(torch.conv2d(chunk, weight, bias, *WINDOW))
            elif method == "last":
                outputs.append(to_first(torch.conv2d(to_last(chunk), last_weight, bias, *WINDOW)))
            else:
                matrix = last_weight.permute(0, 2, 3, 1).flatten(1)
                rows = multiply(unfold(chunk), matrix.T, method).add_(bias)
                image = rows.view(len(chunk), chunk.shape[2] // 2, -1, len(weight))
                outputs.append(to_first(image.permute(0, 3, 1, 2)))
        return outputs[0] if len(outputs) == 1 else torch.cat(outputs)

    @staticmethod
    def backward(context, gradient):
        inputs, weight, last_weight, (_, input_method, weight_method), size = context.saved
        result, totals = torch.empty_like(inputs), []
        for source, target in zip(gradient.split(size), result.split(size), strict=True):
            n, c, h, w = target.shape
            if input_method == "first":
                target.copy_(differentiate(source, target, weight, [True, False, False])[0])
                continue
            if input_method == "last":
                template = target.view(n, h, w, c).permute(0, 3, 1, 2)
                image = differentiate(to_last(source), template, last_weight, [True, False, False])[
                    0
                ]
            else:
                rows = to_last(source).permute(0, 2, 3, 1).flatten(0, 2)
                matrix = last_weight.permute(0, 2, 3, 1).flatten(1)
                image = fold(multiply(rows, matrix, input_method), n, h // 2)
            target.copy_(to_first(image))
        size = len(inputs) if weight_method == "whole" else size
        for source, chunk in zip(gradient.split(size), inputs.split(size), strict=True):
            if weight_method in ("whole", "first"):
                part = differentiate(source, chunk, weight, [False, True, False])[1]
            else:
                part = multiply(source.transpose(0, 1).flatten(1), unfold(chunk), weight_method)
            totals = [totals[0].add_(part) if totals else part]
        if weight_method not in ("whole", "first"):
            totals = [to_first(totals[0].view(len(weight), 3, 3, -1).permute(0, 3, 1, 2))]
        return result, totals[0], gradient.sum((0, 2, 3)), None, None


def convolve(layer, methods, chunk_kib, inputs):
    return Convolution.apply(inputs, layer.weight, layer.bias, methods, chunk_kib)


def build_variant(name):
    tail = build_tail()
    if name != "stock":
        *methods, chunk_kib, layer_count = name.split()
        for layer in (tail[0], tail[3])[: int(layer_count)]:
            layer.forward = partial(convolve, layer, methods, int(chunk_kib))
    return tail


NAMES = [
    "stock",
    "whole last whole 9999 1",
    "whole last whole 512 1",
    "first last whole 512 1",
    "first last first 512 1",
    "first last first 512 2",
    "first last first 256 1",
    "first last first 1024 1",
    "first first first 512 1",
    "last last first 512 1",
    "first numpy first 256 1",
    "first onednn first 256 1",
    "first last numpy 256 1",
    "first last onednn 256 1",
    "numpy numpy numpy 256 2",
    "numpy numpy numpy 128 2",
    "onednn onednn onednn 256 2",
]


def measure_variants(start):
    """Every process runs the same variant in the same slice of time."""
    tune_process()
    passes = {name: create_pass(build_variant(name), 32) for name in NAMES}
    durations = {name: [] for name in NAMES}
    for run_pass in passes.values():
        run_pass()
    for index, (_, name) in enumerate(itertools.product(range(4), NAMES)):
        time.sleep(max(0, start + index * SLICE_SECONDS - time.monotonic()))
        while True:
            started_at = time.thread_time()
            passes[name]()
            durations[name].append(1000 * (time.thread_time() - started_at))
            if time.monotonic() > start + (index + 1) * SLICE_SECONDS:
                break
    return durations


if __name__ == "__main__":
    process_count = int(sys.argv[1])
    with multiprocessing.Pool(process_count) as pool:
        results = pool.map(measure_variants, [time.monotonic() + 4] * process_count, chunksize=1)
    for name in NAMES:
        print(f"{name}: {statistics.median(v for result in results for v in result[name]):.1f}")
