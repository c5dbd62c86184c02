"""Loads an image classifier with transformers, which also wraps the models of timm."""

import inspect
from typing import Any

import torch
from torch import Tensor, nn

from cutlayer.protocol.errors import ConfigurationError


class HubModel(nn.Module):
    """The model `name`, from the Hugging Face Hub or a directory, with `class_count` outputs.

    No code from the model's repository is run. Raises ConfigurationError.
    """

    def __init__(self, name: str, class_count: int) -> None:
        super().__init__()
        try:
            import transformers

            transformers.logging.set_verbosity_error()
            self.model: Any = transformers.AutoModelForImageClassification.from_pretrained(
                name,
                num_labels=class_count,
                ignore_mismatched_sizes=True,
                trust_remote_code=False,
                dtype=torch.float32,
            )
        except ImportError as error:
            raise ConfigurationError(
                f"model {name!r} needs a missing library; install cutlayer with its `pretrained` "
                f"extra ({' '.join(str(error).split()):.200})"
            ) from error
        except (OSError, ValueError) as error:
            raise ConfigurationError(
                f"model {name!r} cannot be loaded as an image classifier; name one on the Hugging "
                f"Face Hub, such as timm/resnet18.a1_in1k, or its directory ({error!s:.300})"
            ) from error
        self.channel_count: int = getattr(self.model.config, "num_channels", 3)
        self.prefixes = ("model", self.model.base_model_prefix, "timm_model")
        parameters = inspect.signature(self.model.forward).parameters
        self._options = dict.fromkeys(parameters.keys() & {"interpolate_pos_encoding"}, True)

    def forward(self, images: Tensor) -> Tensor:
        logits: Tensor = self.model(images, **self._options).logits
        return logits
