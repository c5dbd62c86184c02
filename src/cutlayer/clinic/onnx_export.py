"""An offline model as one ONNX file, with its preprocessing, calibration and thresholds."""

import json
import math
from pathlib import Path

import numpy as np
import torch
from torch import Tensor, nn

from cutlayer.clinic.offline_model import OfflineModel
from cutlayer.clinic.scans.dataset import MIN_DEVIATION, preprocess_pixels
from cutlayer.clinic.scans.images import REDUCING_GAP, WHITE, resize_image
from cutlayer.protocol.errors import ConfigurationError

FORMAT_KEY, FORMAT_VERSION = "cutlayer_format", "1"
MAX_PROBABILITY_ERROR = 1e-3
MAX_DISTANCE_FROM_GRAY = 0.75
"""It admits a resampling filter's overshoot, and refuses pixels from 0 to 255."""


class _WholeModel(nn.Module):
    """Takes (N, 1, height, width) brightness from 0 to 1, in any size."""

    def __init__(self, model: OfflineModel) -> None:
        super().__init__()
        header, classifier = model.header, model.create_classifier()
        self.head, self.tail = model.head, model.tail
        self.eval()
        self._settings = header.description.clinic
        self.is_multilabel = header.description.is_multilabel
        # Calibration adds a constant to each logit. It is not finite for an untrained class.
        zeros = torch.zeros(1, header.description.task.class_count)
        offsets = classifier.calibrate_logits(model.adjust_outputs(zeros))
        self._is_trained = offsets.isfinite()
        self._offsets = offsets.nan_to_num(nan=0, neginf=-1e30)
        self.thresholds: list[float] = []
        if self.is_multilabel:
            values = header.thresholds.values if header.thresholds else ()
            self.thresholds = classifier.complete_thresholds(values)

    def forward(self, images: Tensor) -> tuple[Tensor, Tensor]:
        logits = self.tail(self.head(self._preprocess_images(images)))
        logits = logits.reshape(-1, self._offsets.numel()) + self._offsets
        if not self.is_multilabel:
            return logits.softmax(1).where(self._is_trained, 0), logits.argmax(1)
        # onnxruntime's Sigmoid returns 0 below about 1e-7, and a fitted threshold can be lower.
        probabilities = (1 / (1 + (-logits).exp())).where(self._is_trained, math.nan)
        return probabilities, probabilities >= torch.tensor(self.thresholds)

    def _preprocess_images(self, images: Tensor) -> Tensor:
        settings = self._settings
        # ONNX has no assertion. An index out of range makes the runtime raise an error.
        is_invalid = (~((images - 0.5).abs() <= MAX_DISTANCE_FROM_GRAY)).flatten(1).any(1)
        images = images * torch.ones(1).gather(0, is_invalid.long()).view(-1, 1, 1, 1)
        rows, columns = (
            _compute_resampling(each, settings.image_size) for each in images.shape[2:]
        )
        images = ((rows @ images @ columns.T).clamp(0, 1) * WHITE).round() / WHITE
        if settings.normalization == "fixed":
            return (images - settings.pixel_mean) / settings.pixel_std
        images = images - images.mean((2, 3), keepdim=True)
        return images / images.square().mean((2, 3), keepdim=True).sqrt().clamp(min=MIN_DEVIATION)


def encode_onnx(model: OfflineModel) -> bytes:
    """Return the file, once onnxruntime has reproduced `predict`. Raises ConfigurationError."""
    try:
        import onnx
        import onnxruntime
        import onnxscript  # noqa: F401
    except ImportError as error:
        raise ConfigurationError(f"{error}; install the extra `cutlayer[onnx]`") from error
    module, description = _WholeModel(model).eval(), model.header.description
    size = description.clinic.image_size
    try:
        program = torch.onnx.export(
            module,
            (torch.rand(2, 1, size + 3, size + 5),),
            input_names=["images"],
            output_names=["probabilities", "prediction"],
            dynamic_shapes=({0: "batch", 2: "height", 3: "width"},),
            verbose=False,
        )
    except torch.onnx.OnnxExporterError as error:
        reason = " ".join(str(error.__cause__ or error).split())
        raise ConfigurationError(f"PyTorch cannot export this model: {reason:.500}") from error
    assert program
    proto = program.model_proto
    for node in proto.graph.node:
        node.ClearField("metadata_props")  # They hold stack traces with this machine's paths.
    range_check = next(node for node in proto.graph.node if node.op_type == "GatherElements")
    range_check.name = "images must have values from 0 to 1"  # The runtime's error quotes it.
    metadata = {
        FORMAT_KEY: FORMAT_VERSION,
        "image_size": str(size),
        "tail": model.header.tail_name,
        "class_names": json.dumps(description.class_names),
        "thresholds": json.dumps(module.thresholds),
        "views": json.dumps(description.clinic.views or ("PA", "AP")),
    }
    onnx.helper.set_model_props(proto, metadata)
    content: bytes = proto.SerializeToString()

    images = np.random.default_rng(0).random((3, 1, 9, 7), np.float32)
    images = np.kron(images, np.ones((size, size // 2 + 1), np.float32))
    inputs = [preprocess_pixels(resize_image(each[0], size), description.clinic) for each in images]
    expected = model.create_classifier().predict(torch.stack(inputs)).numpy()
    session = onnxruntime.InferenceSession(content, providers=["CPUExecutionProvider"])
    (actual,) = session.run(["probabilities"], {"images": images})
    if not np.allclose(actual, expected, rtol=0, atol=MAX_PROBABILITY_ERROR, equal_nan=True):
        raise ConfigurationError(
            f"onnxruntime's probabilities differ from those of `predict` by "
            f"{np.nanmax(abs(actual - expected)):.2g}, and the limit is {MAX_PROBABILITY_ERROR}"
        )
    return content


def is_onnx_export(path: Path) -> bool:
    """Return whether `path` ends with the metadata that `encode_onnx` writes."""
    return FORMAT_KEY.encode() in path.read_bytes()[-(1 << 20) :]


def _compute_resampling(length: int, size: int) -> Tensor:
    """Return the (size, length) matrix of `resize_image`: box means, then a triangle filter.

    ONNX's Resize has no box step, and the factor of that step depends on `length`.
    """
    positions = torch.arange(length).float()
    extent = positions[-1] + 1
    box_size = (extent / (size * REDUCING_GAP)).floor().clamp(min=1)
    boxes, scale = (positions / box_size).floor(), extent / box_size / size
    centers = (torch.arange(size).float()[:, None] + 0.5) * scale
    weights = (1 - (boxes + 0.5 - centers).abs() / scale.clamp(min=1)).clamp(min=0)
    weights = weights / torch.minimum(box_size, extent - boxes * box_size)
    return weights / weights.sum(1, keepdim=True)
