"""docs/wire-formats.md in plain Python, with no code from cutlayer."""

import itertools
import math

import numpy as np
import safetensors.numpy
import xxhash
import zstandard

DTYPE_NAMES = {"float32": "F32", "uint8": "U8", "int8": "I8", "int64": "I64"}


def list_indices(shape):
    """Return every index of `shape` in the order of int4: row, position, channel."""
    order = itertools.product(*map(range, (shape[0], *shape[2:], shape[1])))
    return [(row, channel, *position) for row, *position, channel in order]


def read_codes(frame):
    return (code for byte in zstandard.decompress(bytes(frame)) for code in (byte & 15, byte >> 4))


def read_sparse_tensor(tensors, name, shape):
    values, bitmap = iter(tensors[f"{name}_values"]), bytes(tensors[f"{name}_bitmap"])
    bits = (bitmap[index // 8] >> index % 8 & 1 for index in range(math.prod(shape)))
    return np.array([next(values) if bit else 0 for bit in bits], np.float32).reshape(shape)


def read_adaptive_tensor(tensors, name, shape):
    levels = iter(np.frombuffer(zstandard.decompress(bytes(tensors[f"{name}_levels"])), np.int8))
    scales = [2.0 ** (each - 127) if each else 0 for each in tensors[f"{name}_exponents"].tolist()]
    outliers, values = iter(tensors[f"{name}_outliers"]), []
    for row, line, column in np.ndindex(*shape[:2], math.prod(shape[2:])):
        scale = min(scales[row], scales[shape[0] + line], scales[shape[0] + shape[1] + column])
        level = int(next(levels))
        values.append(next(outliers) if level == -128 else level * scale)
    return np.array(values, np.float32).reshape(shape)


def read_activations(body):
    request = safetensors.numpy.load(body)
    shape = request["activations_shape"].tolist()
    if "activations_bitmap" in request:
        return read_sparse_tensor(request, "activations", shape)
    if "activations_levels" in request:
        return read_adaptive_tensor(request, "activations", shape)
    scales, offsets = request["activations_scale"], request["activations_offset"]
    activations, codes = np.zeros(shape, np.float32), read_codes(request["activations_codes"])
    for index in list_indices(shape):
        if code := next(codes):
            activations[index] = (code - 1) * scales[index[1]] + offsets[index[1]]
    return activations


def read_gradient(reply_body, request_body):
    reply, request = safetensors.numpy.load(reply_body), safetensors.numpy.load(request_body)
    shape = request["activations_shape"].tolist()
    if "gradient_bitmap" in reply:
        return read_sparse_tensor(reply, "gradient", shape)
    if "gradient_levels" in reply:
        return read_adaptive_tensor(reply, "gradient", shape)
    activation_codes = read_codes(request["activations_codes"])
    codes, outliers = read_codes(reply["gradient_codes"]), iter(reply["gradient_outliers"])
    gradient = np.zeros(shape, np.float32)
    for index in list_indices(shape):
        if next(activation_codes) or not request.get("mask_gradient", [0])[0]:
            code = next(codes)
            level = code if code < 8 else next(outliers) if code == 8 else code - 16
            gradient[index] = level * reply["gradient_scale"][0]
    return gradient


def write_int4_request(activations, labels):
    """Use the specification's simplest quantizer, for activations that are not negative."""
    scale = activations.max() / 15
    codes = [min(15, math.ceil(activations[i] / scale)) for i in list_indices(activations.shape)]
    pairs = itertools.zip_longest(codes[::2], codes[1::2], fillvalue=0)
    frame = zstandard.compress(bytes(low | high << 4 for low, high in pairs))
    scales = np.full(activations.shape[1], scale, np.float32)
    return safetensors.numpy.save(
        {
            "activations_shape": np.array(activations.shape, np.int64),
            "activations_codes": np.frombuffer(frame, np.uint8),
            "activations_scale": scales,
            "activations_offset": scales / 2,
            "labels": labels,
        }
    )


def compute_digest(body):
    content = b""
    for name, array in sorted(safetensors.numpy.load(body).items()):
        if name != "mask_gradient":
            sizes = ", ".join(map(str, array.shape)) + ("," if array.ndim == 1 else "")
            content += f"{name}:{DTYPE_NAMES[array.dtype.name]}:({sizes})".encode()
            content += array.tobytes()
    return xxhash.xxh3_128_intdigest(content).to_bytes(16, "big")
