"""Writes the task directory of a split model."""

import math
import statistics
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec
import safetensors.torch
import tomli_w
import torch

from cutlayer.pretrained.cutting import Part, SplitModel
from cutlayer.pretrained.wire_format import choose_wire_format
from cutlayer.protocol.errors import ConfigurationError
from cutlayer.system.files import write_atomically

FILE_NAMES = ("head.json", "head.safetensors", "tail.json", "tail.safetensors", "task.toml")

# Of the last stage of timm/resnet18.a1_in1k.
_REFERENCE_WEIGHT_RMS = 0.205
_REFERENCE_FEATURE_NORM = 75.0

_MATRIX_TYPES = ("Conv2d", "Linear")
_INITIAL_LOGIT_DEVIATION = 0.1


def write_task(
    directory: Path,
    model: SplitModel,
    class_names: Sequence[str],
    *,
    is_multilabel: bool,
    clinic_settings: Mapping[str, Any],
    sample_count: int,
    comment: str,
) -> None:
    """Write FILE_NAMES. The tail gets a new classifier."""
    _reset_classifier(model.tail, len(class_names))
    # A tail may be only a classifier.
    sizes = _list_matrix_rms(model.tail)[:-1] or _list_matrix_rms(model.head)
    weight_size = statistics.median(sizes) / _REFERENCE_WEIGHT_RMS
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
            **clinic_settings,
            "head_learning_rate_scale": _round_setting(0.001 * min(weight_size, 1)),
        },
        "merge": _choose_merge_settings(model, weight_size, is_multilabel, sample_count),
    }
    if not clinic_settings.get("freeze_head"):  # A frozen head gets no gradient.
        tables["clinic"]["wire_format"] = choose_wire_format(model)
    directory.mkdir(parents=True, exist_ok=True)
    for role, part in (("head", model.head), ("tail", model.tail)):
        write_atomically(directory / f"{role}.json", msgspec.json.encode(part.graph))
        write_atomically(directory / f"{role}.safetensors", safetensors.torch.save(part.weights))
    write_atomically(directory / "task.toml", f"# {comment}\n\n{tomli_w.dumps(tables)}".encode())


def _choose_merge_settings(
    model: SplitModel, weight_size: float, is_multilabel: bool, sample_count: int
) -> dict[str, Any]:
    """Scale the fine-tuning settings to the size of the weights and the features.

    Each differs more than tenfold among common models.
    """
    tail, layers = model.tail, model.tail.graph.layers
    *names, classifier_name = (name for name in layers if f"{name}.weight" in tail.weights)
    scales = {f"{name}.*": 0.1 for name in names if layers[name].type not in _MATRIX_TYPES}
    feature_norm = max(_measure_input_norm(model, classifier_name), _REFERENCE_FEATURE_NORM)
    scales[f"{classifier_name}.*"] = 0.1 * _REFERENCE_FEATURE_NORM / feature_norm
    local_rate = (0.4 if is_multilabel else 0.1) * min(weight_size, 1)
    if not is_multilabel and any(layer.type == "BatchNorm2d" for layer in layers.values()):
        # A replica divides this tail's rate by 10 itself. Less loses accuracy if merges are few.
        local_rate = 0.1
    return {
        "learning_rate": _round_setting(0.5 / math.sqrt(sample_count) * weight_size),
        "max_learning_rate": _round_setting(0.025 * weight_size),
        "local_learning_rate": _round_setting(local_rate),
        "max_gradient_norm": 0.5,
        "warmup_samples": min(1000, sample_count // 10),
        "decay_start_samples": sample_count // 2,
        "decay_end_samples": sample_count,
        "min_decay_factor": 0.1,
        "learning_rate_scales": {key: _round_setting(scales[key] / weight_size) for key in scales},
    }


def _list_matrix_rms(part: Part) -> list[float]:
    names = (name for name, layer in part.graph.layers.items() if layer.type in _MATRIX_TYPES)
    return [part.weights[f"{name}.weight"].square().mean().sqrt().item() for name in names]


def _measure_input_norm(model: SplitModel, layer_name: str) -> float:
    """Return the L1 norm of a row of the layer's input, which scales the effect of an Adam step."""
    inputs: list[torch.Tensor] = []
    tail = model.tail.build_module()
    tail.get_submodule(layer_name).register_forward_pre_hook(lambda _, each: inputs.extend(each))
    with torch.no_grad():
        tail(model.activations)
    return inputs[0].abs().sum().item() / len(model.activations)


def _round_setting(value: float) -> float:
    return float(f"{value:.2g}")


def _reset_classifier(tail: Part, class_count: int) -> None:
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
    bias.zero_()  # Both losses add each clinic's own prevalences.
