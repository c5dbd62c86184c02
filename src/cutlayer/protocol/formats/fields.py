"""Checked access to the tensors of a received body."""

from collections.abc import Mapping

from cutlayer.protocol.errors import InvalidBatchError
from cutlayer.protocol.tensor_body import Array, ParsedTensor

Fields = Mapping[str, ParsedTensor]

MASK_FLAG = "mask_gradient"


def get_vector(fields: Fields, name: str, dtype_name: str, length: int | None = None) -> Array:
    """Return `fields[name]`. Raises InvalidBatchError unless it has that type and `length`."""
    if (field := fields.get(name)) is None:
        raise InvalidBatchError(f"the body has tensors {sorted(fields)}; {name} is missing")
    if (
        field.dtype_name != dtype_name
        or len(field.shape) != 1
        or length not in (None, *field.shape)
    ):
        raise InvalidBatchError(
            f"{name} has dtype {field.dtype_name} and shape {field.shape}; "
            f"expected {dtype_name} and ({'N' if length is None else length},)"
        )
    return field.array


def is_masked(request: Fields) -> bool:
    """Return whether the reply omits the gradient at the zeros of the request's activations."""
    return MASK_FLAG in request and bool(get_vector(request, MASK_FLAG, "U8", 1)[0])
