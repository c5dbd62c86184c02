"""Loads an image classifier with transformers, which also wraps the models of timm."""

import importlib
import inspect
import sys
from typing import Any

import torch
from PIL import Image
from torch import Tensor, nn

from cutlayer.protocol.errors import ConfigurationError

_NORMALIZATION_TOLERANCE = 1e-5
_FINAL_NORM_PATHS = (["layernorm"], ["layer_norm"], ["norm"], ["pooler", "layernorm"])


class HubModel(nn.Module):
    """The model `name`, from the Hugging Face Hub or a directory, with `class_count` outputs.

    No code from the model's repository is run. Raises ConfigurationError.

    Attributes:
        clinic_settings: the keys of `[clinic]` with which to normalize the input, so that the model
            gets what its own image processor would give it. Empty if it has no image processor.
    """

    def __init__(self, name: str, class_count: int) -> None:
        super().__init__()
        torchvision_hint = _disable_broken_torchvision()
        try:
            import transformers

            transformers.logging.set_verbosity_error()
            loader: Any = transformers.AutoModelForImageClassification
            model, report = loader.from_pretrained(
                name,
                num_labels=class_count,
                ignore_mismatched_sizes=True,
                trust_remote_code=False,
                dtype=torch.float32,
                output_loading_info=True,
            )
            self.model: Any = model
            self.channel_count: int = getattr(self.model.config, "num_channels", 3)
            pixel_range = _measure_pixel_range(name, self.model.config, self.channel_count)
        except ImportError as error:
            raise ConfigurationError(
                f"model {name!r} needs a missing library; install cutlayer with its `pretrained` "
                "extra, or with its `timm` extra for a model of timm "
                f"({' '.join(str(error).split()):.200}){torchvision_hint}"
            ) from error
        except (OSError, ValueError) as error:
            raise ConfigurationError(
                f"model {name!r} cannot be loaded as an image classifier; name one on the Hugging "
                f"Face Hub, such as timm/resnet18.a1_in1k, or its directory ({error!s:.300})"
            ) from error
        unloaded_keys = {*report["missing_keys"], *(key for key, *_ in report["mismatched_keys"])}
        if keys := sorted(k for k in unloaded_keys if _needs_saved_value(model, k, class_count)):
            raise ConfigurationError(
                f"model {name!r} has no weights of the right shape for {len(keys)} tensors of "
                f"{type(model).__name__}, such as {keys[:3]}, so they would be random; check its "
                "config.json, or call `save_pretrained` on the backbone itself"
            )
        self.prefixes = ("model", self.model.base_model_prefix, "timm_model")
        parameters = inspect.signature(self.model.forward).parameters
        self._options = dict.fromkeys(parameters.keys() & {"interpolate_pos_encoding"}, True)
        self.clinic_settings: dict[str, Any] = {}
        self.channel_normalization: nn.Module = nn.Identity()
        if pixel_range is not None:
            self._set_normalization(*pixel_range)

    def forward(self, images: Tensor) -> Tensor:
        logits: Tensor = self.model(self.channel_normalization(images), **self._options).logits
        return logits

    def _set_normalization(self, black: Tensor, white: Tensor) -> None:
        """A clinic has one mean and deviation, so the head applies the channels' differences."""
        slopes = white - black
        mean = round((-black / slopes).mean().clamp(0, 1).item(), 3)
        deviation = round(slopes.reciprocal().mean().item(), 3)
        self.clinic_settings = {
            "normalization": "fixed",
            "pixel_mean": mean,
            "pixel_std": deviation,
        }
        gains, offsets = slopes * deviation, black + slopes * mean
        if torch.cat([gains - 1, offsets]).abs().max() > _NORMALIZATION_TOLERANCE:
            self.channel_normalization = _ChannelAffine(gains, offsets)


class _ChannelAffine(nn.Module):
    def __init__(self, gains: Tensor, offsets: Tensor) -> None:
        super().__init__()
        self.gains = nn.Buffer(gains.view(-1, 1, 1))
        self.offsets = nn.Buffer(offsets.view(-1, 1, 1))

    def forward(self, images: Tensor) -> Tensor:
        return images * self.gains + self.offsets


def _needs_saved_value(model: Any, key: str, class_count: int) -> bool:
    """Only the classifier may be new, and the final LayerNorm, which some backbones lack."""
    path = key.rpartition(".")[0]
    layer = model.get_submodule(path)
    if all(layer is not module for module in model.base_model.modules()):
        return False
    if isinstance(layer, nn.Linear | nn.Conv2d) and len(layer.weight) == class_count:
        return False  # The classifier of a timm model is part of its base model.
    is_final_norm = isinstance(layer, nn.LayerNorm) and path.split(".")[1:] in _FINAL_NORM_PATHS
    return not is_final_norm and bool(model.state_dict()[key].is_floating_point())


def _measure_pixel_range(name: str, config: Any, channel_count: int) -> Tensor | None:
    """Return the image processor's values for black and white, as (2, channel_count), or None.

    Processors differ in how they apply their settings, so this runs the processor.
    """
    import transformers

    is_timm_model = hasattr(config, "pretrained_cfg")
    if not is_timm_model and not transformers.utils.hub.cached_file(
        name, "preprocessor_config.json", _raise_exceptions_for_missing_entries=False
    ):
        return None
    loader: Any = transformers.AutoImageProcessor
    processor = loader.from_pretrained(name, trust_remote_code=False)
    mode = "L" if channel_count == 1 else "RGB"
    images = [Image.new(mode, (256, 256), color) for color in ("black", "white")]
    values: Tensor = processor(images, return_tensors="pt").pixel_values
    return values[:, :channel_count, values.shape[2] // 2, values.shape[3] // 2].float()


def _disable_broken_torchvision() -> str:
    """Keep transformers from using a torchvision that fails to import. Return a hint, if so."""
    try:
        importlib.import_module("torchvision")
    except ModuleNotFoundError:
        pass
    except Exception as error:
        sys.modules["torchvision"] = None  # type: ignore[assignment]
        return (
            f". torchvision fails to import ({error!r:.100}); install the build that matches "
            f"torch {torch.__version__}"
        )
    return ""
