"""A classifier's predictions for labelled scans, from which come thresholds and scores."""

from collections.abc import Sequence

import numpy as np

from cutlayer.clinic.classifier import Classifier
from cutlayer.clinic.scans.dataset import ScanDataset
from cutlayer.clinic.scans.image_cache import ImageCache
from cutlayer.clinic.scans.samples import Sample
from cutlayer.clinic.schedule import compute_sample_id
from cutlayer.clinic.scoring import Evaluation
from cutlayer.clinic.thresholds import Thresholds


class PredictedSamples:
    """The constructor runs `classifier` on every sample."""

    def __init__(
        self, classifier: Classifier, samples: Sequence[Sample], cache: ImageCache
    ) -> None:
        dataset = ScanDataset(samples, cache, classifier.description.clinic)
        self.probabilities, labels = classifier.predict_dataset(dataset)
        self.image_ids = [compute_sample_id(f"pixels {sample.digest}") for sample in samples]
        self._classifier = classifier
        patients = [sample.group for sample in samples]
        self._predictions = classifier.pair_labels(self.probabilities, labels, patients)

    def fit_thresholds(self) -> Thresholds | None:
        """Return None for a single-label task, or if no finding has enough patients."""
        if not self._classifier.description.is_multilabel:
            return None
        values = self._predictions.fit_thresholds()
        if all(value is None for value in values):
            return None
        return Thresholds(values, frozenset(self.image_ids), self._classifier.get_tail_name())

    def score(self, thresholds: Thresholds | None) -> Evaluation:
        """Score the decisions that `predict` makes with `thresholds`."""
        fitted_ids = thresholds.image_ids if thresholds else frozenset()
        patients = self._predictions.patients
        is_fitted = np.isin(patients, patients[[each in fitted_ids for each in self.image_ids]])
        values = thresholds.values if thresholds else ()
        return self._classifier.score_predictions(self._predictions, values, is_fitted)
