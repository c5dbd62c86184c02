"""A batch as the client library keeps it until its reply."""

from dataclasses import dataclass

import torch

from cutlayer.protocol.errors import CutlayerError
from cutlayer.protocol.task import TaskSettings
from cutlayer.protocol.tensors import (
    decode_gradient,
    decode_tensor,
    get_max_body_size,
    get_max_tensor_body_size,
)
from cutlayer.transport.connection import BadReplyError


@dataclass(frozen=True)
class EncodedBatch:
    """A snapshot of a batch; the caller may reuse its tensors."""

    body: bytes
    shape: torch.Size
    device: torch.device

    @property
    def max_gradient_size(self) -> int:
        # An "adaptive" value can have a level and an exponent besides its float32.
        return get_max_tensor_body_size(tuple(self.shape)) + 2 * self.shape.numel()

    def exceeds_limits(self, task: TaskSettings) -> bool:
        return self.shape[0] > task.max_batch_size or len(self.body) > get_max_body_size(task)

    def decode_reply(self, content: bytes | bytearray, *, is_step: bool) -> torch.Tensor:
        """Return a step's gradient or a prediction's outputs. Raises BadReplyError."""
        try:
            if is_step:
                tensor = decode_gradient(content, self.body)
            else:
                tensor = decode_tensor("outputs", content)
        except CutlayerError as error:
            raise BadReplyError(str(error)) from error
        # The tail alone decides the shape of its outputs.
        if is_step and tensor.shape != self.shape:
            raise BadReplyError(
                f"the gradient has shape {tuple(tensor.shape)}; expected {tuple(self.shape)}"
            )
        return tensor.to(self.device)
