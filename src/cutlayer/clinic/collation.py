"""Turns a dataset's rows into a batch, or says what is wrong with them."""

from typing import Any

from torch import Tensor
from torch.utils.data import default_collate

from cutlayer.protocol.errors import ConfigurationError


def collate_pairs(rows: list[Any]) -> tuple[Tensor, Tensor]:
    """Return the images and the labels of (image, label) pairs. Raises ConfigurationError."""
    requirement = (
        "each row of dataset must be a pair of an image tensor and a label, which is a number or "
        "a tensor, with the same shapes in all rows"
    )
    try:
        batch = default_collate(rows)
    except (TypeError, RuntimeError) as error:
        raise ConfigurationError(f"{requirement} ({error})") from error
    match batch:
        case [Tensor() as images, Tensor() as labels]:
            return images, labels
    values = rows[0] if isinstance(rows[0], tuple | list) else [rows[0]]
    types = ", ".join(type(value).__name__ for value in values)
    raise ConfigurationError(f"{requirement}; got ({types})")
