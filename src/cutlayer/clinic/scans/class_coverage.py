"""Whether the skipped rows remove so much of a class that the rest would mislead training."""

from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field

from cutlayer.clinic.scans.problems import Problem

MAX_LOST_FRACTION = 0.25
_MIN_LOST_COUNT = 5
_MIN_WHOLE_CLASS_COUNT = 2
_MIN_COMPLETE_CLASS_COUNT = 10
_MAX_COMPLETE_CLASS_MISSING_RATE = 0.1
_NO_FINDING = -1
_UNREADABLE_REASONS = ("unknown_label", "invalid_label", "malformed_row")


@dataclass
class ListedImage:
    """An image that rows name: the classes that they may give it, and why they were skipped."""

    has_file: bool
    is_usable: bool = False
    has_valid_label: bool = False
    class_indices: set[int] = field(default_factory=set)
    problems: list[Problem] = field(default_factory=list)

    @property
    def is_missing(self) -> bool:
        return not self.has_file and self.has_reason("missing_image")

    def has_reason(self, *reasons: str) -> bool:
        return any(problem.reason in reasons for problem in self.problems)


def describe_class_losses(
    images: Sequence[ListedImage], class_names: Sequence[str], is_multilabel: bool
) -> list[str]:
    """Return a message for each class that loses more than MAX_LOST_FRACTION of its images."""
    names = dict(enumerate(class_names)) | ({_NO_FINDING: "No Finding"} if is_multilabel else {})
    members_by_class: dict[int, list[ListedImage]] = defaultdict(list)
    for image in images:
        for index in image.class_indices or ([_NO_FINDING] if image.has_valid_label else []):
            members_by_class[index].append(image)
    missing_rates = _compute_expected_missing_rates(images, members_by_class)
    messages, usable_counts = [], dict.fromkeys(names, 0)
    for index, members in sorted(members_by_class.items()):
        lost = [image for image in members if not image.is_usable]
        lost_files = [image for image in lost if image.has_file]
        usable_count = usable_counts[index] = len(members) - len(lost)
        excess_count = len(lost) - missing_rates[index] * len(members)
        if _is_large_loss(len(lost_files), usable_count):
            messages.append(_describe_loss(f"of {names[index]!r}", lost_files, usable_count))
        elif _is_large_loss(excess_count, len(members) - excess_count):
            messages.append(_describe_loss(f"of {names[index]!r}", lost, usable_count))
    return messages or _describe_unlabelled_images(images, names, usable_counts)


def _compute_expected_missing_rates(
    images: Sequence[ListedImage], members_by_class: dict[int, list[ListedImage]]
) -> dict[int, float]:
    """Return the rate of missing files that is no loss, for each class.

    A label file may cover a larger archive than --images, so this is the rate outside the class.
    A nearly complete class shows that --images is no such sample, and its rate is the limit.
    """
    missing_counts = {
        index: sum(not image.has_file for image in members)
        for index, members in members_by_class.items()
    }
    class_rates = [
        missing_counts[index] / len(members)
        for index, members in members_by_class.items()
        if len(members) >= _MIN_COMPLETE_CLASS_COUNT
    ]
    max_rate = min((r for r in class_rates if r <= _MAX_COMPLETE_CLASS_MISSING_RATE), default=1.0)
    total_missing_count = sum(not image.has_file for image in images)
    rates = dict.fromkeys(members_by_class, max_rate)
    for index, members in members_by_class.items():
        if other_count := len(images) - len(members):
            rates[index] = min(
                max_rate, (total_missing_count - missing_counts[index]) / other_count
            )
    return rates


def _describe_unlabelled_images(
    images: Sequence[ListedImage], names: dict[int, str], usable_counts: dict[int, int]
) -> list[str]:
    """An image without a readable label may belong to any class, so assume the worst."""
    lost = [image for image in images if image.has_file and not image.is_usable]
    unreadable = [image for image in lost if image.has_reason(*_UNREADABLE_REASONS)]
    positive_count = sum(image.is_usable and bool(image.class_indices) for image in images)
    if len(unreadable) > MAX_LOST_FRACTION * (len(unreadable) + positive_count):
        return [_describe_loss("that may have a class or finding", unreadable, positive_count)]
    unknown = [image for image in lost if image.has_reason("unknown_label")]
    rarest = min(usable_counts, key=usable_counts.__getitem__)
    if len(unknown) >= _MIN_LOST_COUNT and _is_large_loss(len(unknown), usable_counts[rarest]):
        subject = f"that may be of the rarest class, {names[rarest]!r},"
        return [_describe_loss(subject, unknown, usable_counts[rarest])]
    # Empty labels mean unread images, unless the healthy class occurs nowhere else.
    empty = [image for image in lost if image.has_reason("missing_label")]
    has_healthy_class = usable_counts.get(_NO_FINDING, sum(map(bool, usable_counts.values())) > 1)
    if not has_healthy_class and len(empty) >= _MIN_WHOLE_CLASS_COUNT:
        fix = "; if they are, pass --blank-rows healthy" if _NO_FINDING in names else ""
        return [_describe_loss("that may be healthy", empty, 0) + fix]
    return []


def _is_large_loss(lost_count: float, kept_count: float) -> bool:
    min_count = _MIN_LOST_COUNT if kept_count else _MIN_WHOLE_CLASS_COUNT
    return lost_count >= min_count and lost_count > MAX_LOST_FRACTION * (lost_count + kept_count)


def _describe_loss(subject: str, lost: Sequence[ListedImage], usable_count: int) -> str:
    # An unreadable row makes its image's other rows conflicting, and is then the cause.
    causes = [min(i.problems, key=lambda p: p.reason == "conflicting_rows") for i in lost]
    ((reason, count),) = Counter(problem.reason for problem in causes).most_common(1)
    example = next(problem for problem in causes if problem.reason == reason)
    may_be_subset = reason == "missing_image" and any(image.is_missing for image in lost)
    return (
        f"{len(lost)} of {len(lost) + usable_count} images {subject} are skipped, "
        f"{count} as {reason} (row {example.row}: {example.message})"
        + ("; if they were left out on purpose, pass --subset" if may_be_subset else "")
    )
