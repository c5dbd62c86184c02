"""An evaluation as text."""

from collections import defaultdict
from collections.abc import Sequence

from cutlayer.cli.tables import format_table
from cutlayer.clinic.scoring import Estimate, Evaluation
from cutlayer.clinic.validation import CurvePoint

_HEADER = ("POSITIVES", "NEGATIVES", "AUROC", "SENSITIVITY", "SPECIFICITY", "THRESHOLD", "FINDING")


def format_evaluation(evaluation: Evaluation) -> str:
    lines = [
        f"tail: {evaluation.tail}",
        f"sample_count: {evaluation.sample_count}",
        f"patient_count: {evaluation.patient_count}",
    ]
    for name, value, interval in (
        ("accuracy", evaluation.accuracy, evaluation.accuracy_interval),
        ("balanced_accuracy", evaluation.balanced_accuracy, evaluation.balanced_accuracy_interval),
        ("mean_auroc", evaluation.mean_auroc, evaluation.mean_auroc_interval),
    ):
        if interval:
            lines.append(f"{name}: {value:.4f} ({interval[0]:.2f}-{interval[1]:.2f})")
    rows, withheld_names = [], defaultdict(list)
    for name, score in evaluation.findings.items():
        estimates = map(_format_estimate, (score.auroc, score.sensitivity, score.specificity))
        threshold = "-" if score.threshold is None else f"{score.threshold:.3g}"
        rows.append((score.positives, score.negatives, *estimates, threshold, name))
        if score.withheld_reason:
            withheld_names[score.withheld_reason].append(name)
    lines += ["", format_table(_HEADER, rows), "", "Ranges are 95% confidence intervals."]
    for reason, names in withheld_names.items():
        lines.append(f"Withheld, because {reason}: {', '.join(names)}.")
    return "\n".join(lines)


def format_curve(curve: Sequence[CurvePoint]) -> str:
    metrics = dict.fromkeys(metric for point in curve for metric in point.scores)
    rows = [
        (
            point.epoch,
            f"{point.loss:.4f}",
            point.patient_count,
            *(_format_estimate(point.scores.get(metric)) for metric in metrics),
        )
        for point in curve
    ]
    return format_table(("EPOCH", "LOSS", "HELD-OUT PATIENTS", *map(str.upper, metrics)), rows)


def _format_estimate(estimate: Estimate | None) -> str:
    if estimate is None:
        return "withheld"
    return f"{estimate.value:.2f} ({estimate.low:.2f}-{estimate.high:.2f})"
