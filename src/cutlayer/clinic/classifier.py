"""A head with a tail, on the servers or in a file: probabilities, accuracy and AUROC."""

import math
import statistics
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

import msgspec
import torch
from torch import Tensor, nn
from torch.func import functional_call
from torch.utils.data import DataLoader, Dataset
from tqdm import tqdm

from cutlayer.clinic.head_rules import adjust_logits
from cutlayer.clinic.task_description import TaskDescription
from cutlayer.model.losses import MultilabelLoss
from cutlayer.protocol.errors import ConfigurationError
from cutlayer.protocol.formats.masking import is_relu_output


class Evaluation(msgspec.Struct, frozen=True, omit_defaults=True):
    """Accuracy for a single-label task, or AUROC for a multilabel one.

    `auroc` is None for a finding that lacks a positive sample, a negative one or a prediction.
    """

    sample_count: int
    accuracy: float | None = None
    balanced_accuracy: float | None = None
    auroc: dict[str, float | None] | None = None
    mean_auroc: float | None = None


@dataclass(frozen=True)
class Classifier:
    """Prediction changes neither the head nor the tail. `run_tail` returns raw logits."""

    description: TaskDescription
    head: nn.Module
    run_tail: Callable[[Tensor], Tensor]
    label_counts: Sequence[int]

    def predict(self, images: Tensor) -> Tensor:
        """Return each image's probability of each class or finding, as (N, class_count).

        It is NaN for a finding that was unknown in every training sample of this clinic.
        """
        self.head.eval()
        with torch.no_grad():
            batches = torch.split(images, self.description.default_batch_size)
            logits = torch.cat([self._compute_logits(batch) for batch in batches])
        balance_labels = self.description.task.balance_labels
        loss = self.description.create_loss()
        if not isinstance(loss, MultilabelLoss):
            logits -= loss.class_weights.log()
            return adjust_logits(logits, self.label_counts, balanced=not balance_labels).softmax(1)
        counts = torch.tensor(self.label_counts or (0, 0), dtype=torch.float32)
        logits -= loss.compute_positive_weights(counts).log()
        is_unlabeled = counts.view(2, -1).sum(dim=0) == 0
        if not is_unlabeled.all():
            logits[:, is_unlabeled] = math.nan
        return logits.sigmoid()

    def predict_dataset(self, dataset: Dataset[Any]) -> tuple[Tensor, Tensor]:
        """Return the probabilities and the labels of a dataset of (image, label) pairs."""
        loader = DataLoader(dataset, batch_size=self.description.default_batch_size)
        batches = tqdm(loader, "predicting", unit="batch", disable=None, delay=1)
        results = [(self.predict(images), labels) for images, labels in batches]
        if not results:
            raise ConfigurationError("dataset is empty; there is nothing to predict")
        probabilities, labels = zip(*results, strict=True)
        return torch.cat(probabilities), torch.cat(labels)

    def score(self, probabilities: Tensor, labels: Tensor) -> Evaluation:
        """Compare `probabilities` with `labels`. Unknown findings (-1) are left out."""
        self._check_labels(labels, len(probabilities))
        if not self.description.is_multilabel:
            is_correct = (probabilities.argmax(dim=1) == labels).double()
            recalls = [is_correct[labels == label].mean().item() for label in set(labels.tolist())]
            return Evaluation(len(labels), is_correct.mean().item(), statistics.fmean(recalls))
        auroc = {
            name: _compute_auroc(probabilities[:, index], labels[:, index])
            for index, name in enumerate(self.description.class_names)
        }
        defined = [value for value in auroc.values() if value is not None]
        mean_auroc = statistics.fmean(defined) if defined else None
        return Evaluation(len(labels), auroc=auroc, mean_auroc=mean_auroc)

    def _compute_logits(self, images: Tensor) -> Tensor:
        logits = self.run_tail(run_head(self.head, images))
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


def run_head(head: nn.Module, images: Tensor, weights: dict[str, Tensor] | None = None) -> Tensor:
    """Run `head` on the device that holds it, and return the activations on the CPU.

    `weights` replace the head's parameters for this pass.
    """
    images = images.to(next(head.parameters()).device)
    if weights:
        activations: Tensor = functional_call(head, weights, images)
    else:
        activations = head(images)
    if not activations.is_cpu and is_relu_output(activations):
        return activations.cpu().relu()  # Only a ReLU's direct output gets a masked gradient.
    return activations.cpu()


def _compute_auroc(probabilities: Tensor, labels: Tensor) -> float | None:
    from sklearn.metrics import roc_auc_score  # Importing scikit-learn takes a second.

    is_known = labels >= 0
    if len(set(labels[is_known].tolist())) < 2 or probabilities.isnan().any():
        return None
    return float(roc_auc_score(labels[is_known], probabilities[is_known]))
