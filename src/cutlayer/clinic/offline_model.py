"""A model to keep: a head fine-tuned against an exported tail, stored with it in one file."""

import logging
import math
from collections.abc import Callable, Sized
from dataclasses import dataclass
from pathlib import Path
from typing import Any, cast

import msgspec
import torch
from msgspec.structs import replace
from torch import nn
from torch.utils.data import DataLoader, Dataset
from tqdm import tqdm

from cutlayer.clinic.classifier import Classifier, run_head
from cutlayer.clinic.head_rules import create_head_optimizer, step_head_optimizer
from cutlayer.clinic.models import build_head, build_tail, load_weights, read_head_state
from cutlayer.clinic.running_statistics import discard_initial_statistics
from cutlayer.clinic.task_description import TaskDescription
from cutlayer.clinic.tensor_file import (
    FORMAT_VERSION,
    get_offsets_format_version,
    read_tensor_file,
    write_tensor_file,
)
from cutlayer.clinic.thresholds import Thresholds
from cutlayer.model.input_scaling import InputScaler
from cutlayer.model.layout import EXPORT_FORMAT_KEY, EXPORT_FORMAT_VERSION, INPUT_GAIN_KEY
from cutlayer.model.losses import FittedOffsets
from cutlayer.model.normalization import correct_batch_norm_gradients
from cutlayer.model.safetensors_file import SafetensorsFile
from cutlayer.protocol.errors import ConfigurationError, FormatVersionError
from cutlayer.protocol.public_files import compute_file_digest
from cutlayer.protocol.records import InputScaling
from cutlayer.protocol.releases import FINDING_OFFSETS_KEY, RELEASE_NAME_KEY, format_tail_name
from cutlayer.tail.input_folding import attach_scaling

UNKNOWN_TAIL_NAME = "an export of unknown version"

_logger = logging.getLogger("cutlayer.client")


class ModelHeader(msgspec.Struct, frozen=True):
    """The header of a model file. `trained_ids` keeps trained samples out of evaluations.

    If `has_record_gaps`, they may omit some, and only the state directory knows the held-out ones.
    """

    description: TaskDescription
    label_counts: tuple[int, ...]
    trained_ids: frozenset[int]
    layer_types: tuple[str, ...] = ()
    tail_name: str = UNKNOWN_TAIL_NAME
    thresholds: Thresholds | None = None
    distinct_label_counts: tuple[int, ...] = ()
    has_record_gaps: bool = False
    fitted_offsets: FittedOffsets = ()

    @property
    def format_version(self) -> str:
        if not self.fitted_offsets:
            return FORMAT_VERSION
        return get_offsets_format_version(self.description.is_multilabel)

    def replace_views(self, description: TaskDescription) -> "ModelHeader":
        """Return this header with the `clinic.views` of `description`."""
        clinic = replace(self.description.clinic, views=description.clinic.views)
        return replace(self, description=replace(self.description, clinic=clinic))

    def count_distinct_labels(self) -> tuple[int, ...]:
        """Return `label_counts` with each image counted once, which release 0.5.0 did not do."""
        if self.distinct_label_counts or not self.description.task.is_multilabel:
            return self.distinct_label_counts
        return self.label_counts


@dataclass(frozen=True)
class OfflineModel:
    """A head and a frozen tail that predict without any server."""

    header: ModelHeader
    head: nn.Module
    tail: nn.Module

    @classmethod
    def load(
        cls, path: Path, head_function: str | None = None, tail_function: str | None = None
    ) -> "OfflineModel":
        """Read a model file. It holds no code: name the functions of models not built in."""
        try:
            header, sections = read_tensor_file(path, ModelHeader)
        except FormatVersionError as error:
            hint = "a model file is the --output of `cutlayer finetune`, not an exported tail"
            raise FormatVersionError(f"{error}; {hint}") from error
        # The tail's seeded import comes first, since the head can share its file.
        tail = build_tail(header.description, tail_function)
        head = build_head(header.description, head_function, header.layer_types)
        head.eval()  # A model file has the weights of evaluation mode.
        load_weights(head, sections.get("head", {}), "head", path)
        load_weights(tail, sections.get("tail", {}), "tail", path)
        return cls(header, head, tail)

    def save(self, path: Path) -> None:
        head_state = read_head_state(self.head, is_training=False)
        sections = {"head": head_state, "tail": self.tail.state_dict()}
        write_tensor_file(path, self.header, sections, self.header.format_version)

    def create_classifier(self) -> Classifier:
        header = self.header
        return Classifier(
            header.description,
            self.head,
            lambda activations: self.adjust_outputs(self.tail(activations)),
            header.label_counts,
            lambda: header.tail_name,
            header.count_distinct_labels(),
        )

    def adjust_outputs(self, outputs: torch.Tensor) -> torch.Tensor:
        """Return the tail's `outputs` as the servers would return them to this clinic."""
        loss = self.header.description.create_loss()
        return loss.adjust_predictions(
            outputs, self.header.label_counts, self.header.fitted_offsets
        )


def is_model_file(path: Path) -> bool:
    try:
        read_tensor_file(path, ModelHeader)
    except (ConfigurationError, FormatVersionError):
        return False
    return True


def load_export(tail: nn.Module, export: SafetensorsFile, description: TaskDescription) -> bool:
    """Load an exported tail. Return whether it is certain that no scaling is folded into it."""
    path, metadata, weights = export.path, export.metadata, export.tensors
    if (version := metadata.get(EXPORT_FORMAT_KEY)) not in (None, EXPORT_FORMAT_VERSION):
        raise FormatVersionError(
            f"{path} has export format {version}, and this release reads {EXPORT_FORMAT_VERSION} "
            "or lower; upgrade cutlayer"
        )
    load_weights(tail, weights, "tail", path)
    if version or INPUT_GAIN_KEY in weights:
        return True
    # Release 0.4.0 made all running means nonzero when it folded a scaling.
    return not InputScaler(tail, description.task.activation_shape).has_trained_statistics()


def is_offset_setting_missing(export: SafetensorsFile) -> bool:
    """Return whether release 0.5.0 wrote `export`: it had `finding_offsets`, and omitted it."""
    return EXPORT_FORMAT_KEY in export.metadata and FINDING_OFFSETS_KEY not in export.metadata


def describe_export(
    export: SafetensorsFile, description: TaskDescription
) -> tuple[TaskDescription, str]:
    """Return the task with which an exported tail was trained, and the tail's name."""
    metadata = export.metadata
    if setting := metadata.get(FINDING_OFFSETS_KEY):
        task = replace(description.task, finding_offsets=setting == str(True))
        description = replace(description, task=task)
    elif description.is_multilabel:
        _logger.warning(
            "%s does not record task.finding_offsets, so the clinic's value (%s) is used; "
            "if the operator has changed it since that export, ask for a new export",
            *(export.path, description.task.finding_offsets),
        )
    if name := metadata.get(RELEASE_NAME_KEY):
        return description, format_tail_name(name, compute_file_digest(export.content))
    version = metadata.get("version")
    return description, f"version {version}" if version else UNKNOWN_TAIL_NAME


def finetune_head(
    description: TaskDescription,
    head: nn.Module,
    tail: nn.Module,
    dataset: Dataset[Any],
    *,
    epochs: int,
    update_count: int = 0,
    label_counts: tuple[int, ...] = (),
    input_scaling: InputScaling | None = None,
    fitted_offsets: FittedOffsets = (),
) -> tuple[int, ...]:
    """Train `head` against the frozen `tail` with the task's loss, and return the label counts.

    `update_count` and `label_counts` are those of the head's training so far. Both continue, so a
    class that `dataset` lacks is still predicted. `tail` keeps `input_scaling`, or else an
    estimate from one batch. With `epochs` = 0, the model stays the one that the servers compute.
    """
    if epochs or not label_counts:
        label_counts = add_label_counts(description, dataset, label_counts)
    loss, counts = description.create_loss(), torch.tensor(label_counts, dtype=torch.float32)
    shape = description.task.activation_shape
    if input_scaling is None:
        attach_scaling(tail, InputScaling(), 1 + len(shape))  # It may have another clinic's gain.
        with torch.no_grad():
            activations = run_head(head.eval(), next(iter(_create_loader(description, dataset)))[0])
        input_scaling = InputScaler(tail, shape).estimate_scaling(activations)
    attach_scaling(tail, input_scaling, 1 + len(shape))
    tail.eval()

    def backpropagate(activations: torch.Tensor, labels: torch.Tensor) -> float:
        logits = tail(activations).reshape(len(labels), -1)  # `squeeze()` drops an axis of size 1.
        batch_loss = loss.compute(loss.add_fitted_offsets(logits, fitted_offsets), labels, counts)
        correct_batch_norm_gradients([batch_loss])
        torch.autograd.backward(batch_loss)
        return batch_loss.item()

    fit_head(description, head, dataset, backpropagate, epochs, update_count)
    return label_counts


def add_label_counts(
    description: TaskDescription, dataset: Dataset[Any], label_counts: tuple[int, ...]
) -> tuple[int, ...]:
    loss = description.create_loss()
    for _, labels in _create_loader(description, dataset):
        label_counts = loss.add_label_counts(label_counts, labels)
    return label_counts


def fit_head(
    description: TaskDescription,
    head: nn.Module,
    dataset: Dataset[Any],
    backpropagate: Callable[[torch.Tensor, torch.Tensor], float],
    epochs: int,
    update_count: int,
) -> None:
    """`backpropagate` takes the activations and the labels, and returns their loss."""
    size, batch_size = len(cast(Sized, dataset)), description.default_batch_size
    # Batch normalization can fail on one image. The shuffle omits another one in each epoch.
    loader = _create_loader(description, dataset, size > batch_size and size % batch_size == 1)
    optimizer = create_head_optimizer(head.train(), "adam")
    frozen_update_count = update_count if description.clinic.freeze_head else 0
    for epoch in range(1, epochs + 1):
        loss_sum = 0.0
        for images, labels in tqdm(loader, f"epoch {epoch}/{epochs}", unit="batch", disable=None):
            with discard_initial_statistics(head, update_count - frozen_update_count):
                activations = run_head(head, images)
            batch_loss = backpropagate(activations, labels)
            if not math.isfinite(batch_loss):
                raise ConfigurationError(f"the loss is {batch_loss}; export the tail again")
            update_count += 1
            step_head_optimizer(
                optimizer, update_count, description.clinic.head_learning_rate_scale
            )
            loss_sum += batch_loss
        _logger.info("epoch %d/%d: loss %.4f", epoch, epochs, loss_sum / len(loader))


def _create_loader(
    description: TaskDescription, dataset: Dataset[Any], drop_last: bool = False
) -> DataLoader[Any]:
    return DataLoader(dataset, description.default_batch_size, shuffle=True, drop_last=drop_last)
