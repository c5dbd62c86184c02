"""A head with a tail, on the servers or in a file: probabilities and their scores."""

import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
import torch
from msgspec.structs import replace
from numpy.typing import NDArray
from torch import Tensor, nn
from torch.utils.data import DataLoader, Dataset
from tqdm import tqdm

from cutlayer.client.client import Client
from cutlayer.clinic.checkpoint import Checkpoint
from cutlayer.clinic.collation import collate_pairs
from cutlayer.clinic.head_rules import adjust_logits
from cutlayer.clinic.models import use_mode
from cutlayer.clinic.scoring import Evaluation, Predictions
from cutlayer.clinic.task_description import TaskDescription
from cutlayer.clinic.thresholds import Flags, complete_thresholds
from cutlayer.model.layer_graph import replace_tensors
from cutlayer.model.losses import MultilabelLoss
from cutlayer.model.normalization import correct_batch_norm_gradients
from cutlayer.protocol.api import SessionReply
from cutlayer.protocol.errors import ConfigurationError
from cutlayer.protocol.formats.masking import is_relu_output


class LatestTail:
    """The servers' tail, which may change between two batches. See Client.predict."""

    def __init__(self, client: Client, *, approximate: bool = False) -> None:
        self._approximate = approximate
        self._client = client
        self._first_version: int | None = None

    def __call__(self, activations: Tensor) -> Tensor:
        outputs = self._client.predict(activations, approximate=self._approximate)
        self._last_version = self._client.version
        if self._first_version is None:
            self._first_version = self._last_version
        return outputs

    def get_name(self) -> str:
        """Name the versions that have answered so far."""
        if self._first_version is None:
            return "the latest version"
        if self._first_version == self._last_version:
            return f"version {self._first_version}"
        return f"versions {self._first_version} to {self._last_version}"


@dataclass(frozen=True)
class Classifier:
    """Prediction changes neither the head nor the tail. `run_tail` returns raw logits."""

    description: TaskDescription
    head: nn.Module
    run_tail: Callable[[Tensor], Tensor]
    label_counts: Sequence[int]
    get_tail_name: Callable[[], str] = str
    distinct_label_counts: Sequence[int] = ()

    def predict(self, images: Tensor) -> Tensor:
        """Return each image's probability of each class or finding, as (N, class_count).

        It is NaN for a finding that was unknown in every training sample of this clinic.
        """
        batches = torch.split(images, self.description.default_batch_size)
        return torch.cat(list(self.predict_batches(batches)))

    def predict_batches(self, batches: Iterable[Tensor]) -> Iterator[Tensor]:
        """Yield each batch's probabilities. A last single image runs with the preceding ones.

        A head or a tail may need two rows.
        """
        previous = torch.empty(0)
        for images in batches:
            if len(images) == 1 < len(previous) and images.shape[1:] == previous.shape[1:]:
                yield self._predict_batch(torch.cat([previous[1:], images]))[-1:]
            else:
                yield self._predict_batch(images)
            previous = images

    def _predict_batch(self, images: Tensor) -> Tensor:
        with torch.no_grad():
            logits = self.calibrate_logits(self._compute_logits(images))
        return logits.sigmoid() if self.description.is_multilabel else logits.softmax(1)

    def calibrate_logits(self, logits: Tensor) -> Tensor:
        """Add a constant for each class, so that the logits fit the clinic's label frequencies."""
        balance_labels = self.description.task.balance_labels
        loss = self.description.create_loss()
        if not isinstance(loss, MultilabelLoss):
            logits = logits - loss.class_weights.log()
            return adjust_logits(logits, self.label_counts, balanced=not balance_labels)
        counts = torch.tensor(self.label_counts or (0, 0), dtype=torch.float32)
        logits = logits - loss.compute_positive_weights(counts).log()
        is_unlabeled = counts.view(2, -1).sum(dim=0) == 0
        if not is_unlabeled.all():
            logits[:, is_unlabeled] = math.nan
        return logits

    def complete_thresholds(self, fitted_values: Sequence[float | None]) -> list[float]:
        """Return a threshold for each finding: its entry of `fitted_values`, or the default."""
        finding_count = self.description.task.class_count
        return complete_thresholds(
            fitted_values, self.label_counts, finding_count, self.distinct_label_counts
        )

    def predict_dataset(self, dataset: Dataset[Any]) -> tuple[Tensor, Tensor]:
        """Return the probabilities and the labels of a dataset of (image, label) pairs."""
        # With the default generator, a validation would change the random numbers of training.
        loader = DataLoader(
            dataset,
            batch_size=self.description.default_batch_size,
            generator=torch.Generator(),
            collate_fn=collate_pairs,
        )
        labels: list[Tensor] = []

        def generate_images() -> Iterator[Tensor]:
            for batch in tqdm(loader, "predicting", unit="batch", disable=None, delay=1):
                labels.append(batch[1])
                yield batch[0]

        probabilities = list(self.predict_batches(generate_images()))
        if not probabilities:
            raise ConfigurationError("dataset is empty; there is nothing to predict")
        return torch.cat(probabilities), torch.cat(labels)

    def score(
        self, probabilities: Tensor, labels: Tensor, patients: Sequence[object] | None = None
    ) -> Evaluation:
        """Fit thresholds to `labels`, and score them by cross-validation.

        `patients` has each image's patient ID. Without it, each image counts as its own patient.
        """
        predictions = self.pair_labels(probabilities, labels, patients)
        values = predictions.fit_thresholds() if self.description.is_multilabel else ()
        return self.score_predictions(predictions, values, np.ones(len(labels), bool))

    def pair_labels(
        self, probabilities: Tensor, labels: Tensor, patients: Sequence[object] | None
    ) -> Predictions:
        self._check_labels(labels, len(probabilities))
        ids = np.arange(len(labels)) if patients is None else _compute_patient_keys(patients)
        if len(ids) != len(labels):
            raise ConfigurationError(f"patients has {len(ids)} IDs; there are {len(labels)} images")
        indices = np.unique(ids, return_inverse=True)[1]
        return Predictions(probabilities.double().numpy(), labels.long().numpy(), indices)

    def score_predictions(
        self, predictions: Predictions, fitted_values: Sequence[float | None], is_fitted: Flags
    ) -> Evaluation:
        """`is_fitted` marks the images on which the thresholds `fitted_values` were fitted."""
        names = self.description.class_names
        if self.description.is_multilabel:
            thresholds = self.complete_thresholds(fitted_values)
            evaluation = predictions.score_findings(names, thresholds, is_fitted)
        else:
            evaluation = predictions.score_classes(names)
        return replace(evaluation, tail=self.get_tail_name())

    def _compute_logits(self, images: Tensor) -> Tensor:
        with use_mode(self.head, is_training=False):
            activations = run_head(self.head, images)
        logits = self.run_tail(activations)
        expected_shape = (len(images), self.description.task.class_count)
        if logits.squeeze().shape == tuple(size for size in expected_shape if size != 1):
            return logits.reshape(expected_shape)
        if self.description.has_custom_loss and logits.dim() > 1 and len(logits) == len(images):
            return logits
        raise ConfigurationError(
            f"the tail's outputs have shape {tuple(logits.shape)}; probabilities need "
            f"{expected_shape}. Use Client.predict for the raw outputs"
        )

    def _check_labels(self, labels: Tensor, row_count: int) -> None:
        class_count = self.description.task.class_count
        shape: tuple[int, ...] = (row_count,)
        values = range(class_count)
        if self.description.is_multilabel:
            shape, values = (row_count, class_count), range(-1, 2)
        if labels.shape != shape:
            raise ConfigurationError(
                f"labels has shape {tuple(labels.shape)}; the task expects {shape}"
            )
        if invalid := [value for value in set(labels.flatten().tolist()) if value not in values]:
            raise ConfigurationError(
                f"labels holds {invalid[0]}; the task expects integers {values[0]} to {values[-1]}"
            )


def require_label_counts(
    session: SessionReply, description: TaskDescription, checkpoint: Checkpoint
) -> None:
    """Raise ConfigurationError unless the ledger's counts and gain fit the head of `checkpoint`."""
    if session.state == "left":
        return  # The prediction raises AuthenticationError.
    if checkpoint.has_lost_steps(session):
        raise ConfigurationError(
            f"the head has trained up to step {checkpoint.step_id}, but the cluster was recovered "
            f"from a backup and has only {session.last_step_id} steps of this clinic, so the "
            "probabilities would be wrong; run `cutlayer train` or Trainer.train again, as before"
        )
    if not session.last_step_id and (checkpoint.update_count or description.is_multilabel):
        raise ConfigurationError(
            "the servers have no step of this clinic, and so lack the label frequencies that its "
            "probabilities need; first run `cutlayer train` or Trainer.train"
        )


def run_head(head: nn.Module, images: Tensor, weights: dict[str, Tensor] | None = None) -> Tensor:
    """Run `head` on the device that holds it, and return the activations on the CPU.

    `weights` replace the head's parameters for this pass.
    """
    images = images.to(next(head.parameters()).device)
    with replace_tensors(head, weights or {}):
        activations: Tensor = head(images)
    correct_batch_norm_gradients([activations])
    if not activations.is_cpu and is_relu_output(activations):
        return activations.cpu().relu()  # Only a ReLU's direct output gets a masked gradient.
    return activations.cpu()


def _compute_patient_keys(patients: Iterable[object]) -> NDArray[np.str_]:
    """An image whose ID is None, NaN or empty gets a key of its own."""
    keys = []
    for index, patient in enumerate(patients):
        # `str` would round the values of an array.
        value = patient.squeeze().tolist() if isinstance(patient, Tensor | np.ndarray) else patient
        is_missing = str(value).strip() in ("", "b''", "None", "nan", "<NA>")
        keys.append(f"image {index}" if is_missing else f"patient {value}")
    return np.array(keys)
