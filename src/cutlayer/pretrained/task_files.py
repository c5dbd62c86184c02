"""Writes the task directory of a split model."""

import math
import statistics
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import msgspec
import safetensors.torch
import tomli_w
import torch

from cutlayer.pretrained.cutting import Part, SplitModel
from cutlayer.protocol.errors import ConfigurationError
from cutlayer.protocol.files import write_atomically

FILE_NAMES = ("head.json", "head.safetensors", "tail.json", "tail.safetensors", "task.toml")

_REFERENCE_WEIGHT_RMS = 0.205  # Of the last stage of timm/resnet18.a1_in1k.
_INITIAL_FINDING_PROBABILITY = 0.05
_INITIAL_LOGIT_DEVIATION = 0.1


def write_task(
    directory: Path,
    model: SplitModel,
    class_names: Sequence[str],
    *,
    is_multilabel: bool,
    image_size: int,
    freeze_head: bool,
    sample_count: int,
    comment: str,
) -> None:
    """Write FILE_NAMES. The tail gets a new classifier."""
    _reset_classifier(model.tail, len(class_names), is_multilabel)
    tables: dict[str, Any] = {
        "task": {
            "tail": "tail.json",
            "initial_weights": "tail.safetensors",
            "activation_shape": list(model.activations.shape[1:]),
            "loss": "multilabel" if is_multilabel else "cross_entropy",
            "class_count": len(class_names),
            "class_names": class_names,
            "max_batch_size": 128,
            "precision": "auto",
        },
        "clinic": {
            "head": "head.json",
            "head_weights": "head.safetensors",
            "freeze_head": freeze_head,
            "image_size": image_size,
            "head_learning_rate_scale": 0.01,
        },
        "merge": _choose_merge_settings(model.tail, is_multilabel, sample_count),
    }
    directory.mkdir(parents=True, exist_ok=True)
    for role, part in (("head", model.head), ("tail", model.tail)):
        write_atomically(directory / f"{role}.json", msgspec.json.encode(part.graph))
        write_atomically(directory / f"{role}.safetensors", safetensors.torch.save(part.weights))
    write_atomically(directory / "task.toml", f"# {comment}\n\n{tomli_w.dumps(tables)}".encode())


def _choose_merge_settings(tail: Part, is_multilabel: bool, sample_count: int) -> dict[str, Any]:
    """Scale the settings of journal/fine-tuning.md to the size of the tail's weights.

    That size differs twelvefold among common models (journal/model-splitting.md).
    """
    layers = tail.graph.layers
    *names, classifier_name = (name for name in layers if f"{name}.weight" in tail.weights)
    matrix_names = [name for name in names if layers[name].type in ("Conv2d", "Linear")]
    sizes = [tail.weights[f"{name}.weight"].square().mean().sqrt().item() for name in matrix_names]
    factor = statistics.median(sizes) / _REFERENCE_WEIGHT_RMS if sizes else 1.0
    scales = {f"{name}.*": 0.1 for name in names if name not in matrix_names}
    scales[f"{classifier_name}.*"] = 0.4
    return {
        "learning_rate": _round_setting(0.5 / math.sqrt(sample_count) * factor),
        "max_learning_rate": _round_setting(0.025 * factor),
        "local_learning_rate": _round_setting(
            (0.4 if is_multilabel else 0.1) * min(factor, 1) ** 2
        ),
        "max_gradient_norm": 0.5,
        "warmup_samples": min(1000, sample_count // 10),
        "decay_start_samples": sample_count // 2,
        "decay_end_samples": sample_count,
        "min_decay_factor": 0.1,
        "learning_rate_scales": {key: _round_setting(scales[key] / factor) for key in scales},
    }


def _round_setting(value: float) -> float:
    return float(f"{value:.2g}")


def _reset_classifier(tail: Part, class_count: int, is_multilabel: bool) -> None:
    """Initialize the last layer, even if the model had `class_count` classes."""
    name = list(tail.graph.layers)[-1]
    weight, bias = tail.weights.get(f"{name}.weight"), tail.weights.get(f"{name}.bias")
    if weight is None or bias is None or len(weight) != class_count:
        raise ConfigurationError(
            f"the model ends with the layer {name!r}, which is no classifier with a bias and "
            f"{class_count} outputs; choose another model"
        )
    deviation = _INITIAL_LOGIT_DEVIATION / math.sqrt(weight[0].numel())
    weight.normal_(std=deviation, generator=torch.Generator().manual_seed(0))
    bias.fill_(_INITIAL_FINDING_PROBABILITY if is_multilabel else 0.5).logit_()
