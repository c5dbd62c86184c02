"""The checks of new settings in `init` and `configure`.

They are not part of the settings' types, because a stored task must open with any value that an
earlier release accepted.
"""

import math
import operator
from collections.abc import Iterator

from cutlayer.model.layout import Layout
from cutlayer.protocol.task import Task, TaskSettings
from cutlayer.protocol.views import KNOWN_VIEWS, check_views, expand_views
from cutlayer.replay.quota import QuotaPolicy
from cutlayer.state.version import Version
from cutlayer.tail.merge.schedule import find_scale_error, get_parameter_scale

MIN_CONFIRMED_FACTOR = 10
MAX_MERGE_INTERVAL_SECONDS = 30
MIN_LEARNING_RATE = 1e-9
"""A smaller step does not change a float32 weight of 0.05."""
_BATCH_LIMIT_KEYS = ("task.max_batch_size", "task.max_activation", "task.max_label_values")
_RATE_KEYS = (
    "merge.local_learning_rate",
    "merge.max_learning_rate",
    "clinic.head_learning_rate_scale",
)
_DEFAULT_TASK = Task(TaskSettings("", (1,), 1))
_WEIGHT_DAMAGE = "destroy what was trained"
_RISKS_ABOVE_DEFAULT = {
    "merge.weight_decay": _WEIGHT_DAMAGE,
    "merge.max_gradient_norm": _WEIGHT_DAMAGE,
    "task.max_batch_size": "exhaust the workers' memory",
    "clinic.batch_size": "exhaust the clinics' memory",
}


def list_invalid_values(task: Task, layout: Layout) -> Iterator[str]:
    """Yield an error message for each value with which no task can train."""
    merge = task.merge
    # A merge writes about one byte for each parameter, or more.
    min_write_rate = layout.parameter_count / 2**20 / MAX_MERGE_INTERVAL_SECONDS
    ranges = {
        "task.max_activation": (1, math.inf),
        "clinic.head_learning_rate_scale": (1e-6, 10),
        "merge.learning_rate": (MIN_LEARNING_RATE, math.inf),
        "merge.max_learning_rate": (MIN_LEARNING_RATE, math.inf),
        "merge.max_gradient_norm": (1e-6, math.inf),
        "merge.max_write_mib_per_second": (float(f"{min_write_rate:.1g}"), math.inf),
        "replay.max_replication_mib_per_second": (0.01, math.inf),
    }
    if merge.is_adaptive:
        ranges |= {
            "merge.learning_rate": (MIN_LEARNING_RATE, 0.5),
            "merge.local_learning_rate": (0, 5),
            "merge.weight_decay": (0, 1),
        }
    for key, (minimum, maximum) in ranges.items():
        if not minimum <= (value := operator.attrgetter(key)(task)) <= maximum:
            bound = f"at least {minimum:g}" if value < minimum else f"at most {maximum:g}"
            yield f"{key} is {value:g}; use {bound}"
    if error := find_scale_error(merge, layout):
        yield error
    if merge.learning_rate_scales and (rate := max(_list_merge_rates(task, layout))) > 1:
        yield (
            f"merge.learning_rate times merge.learning_rate_scales is up to {rate:g}; use at most 1"
        )
    try:
        check_views(task.clinic.views)
    except ValueError as error:
        yield str(error)


def list_risks(version: Version, previous: Task, changed: Task, layout: Layout) -> Iterator[str]:
    """Yield the harm that valid settings can do to the tail and the clients of `version`."""
    rates = {key: tuple(map(operator.attrgetter(key), (previous, changed))) for key in _RATE_KEYS}
    rates["merge.learning_rate, with its scales,"] = max(
        zip(_list_merge_rates(previous, layout), _list_merge_rates(changed, layout), strict=True),
        key=lambda pair: _compute_factor(*pair),
    )
    for name, (old, new) in rates.items():
        if _compute_factor(old, new) >= MIN_CONFIRMED_FACTOR:
            yield f"{name} rises from {old:g} to {new:g}, which can {_WEIGHT_DAMAGE}"
    tasks = previous, changed, _DEFAULT_TASK
    for key, risk in _RISKS_ABOVE_DEFAULT.items():
        old, new, default = map(operator.attrgetter(key), tasks)
        if _compute_factor(max(old, default), new) >= MIN_CONFIRMED_FACTOR:
            yield f"{key} rises from {old:g} to {new:g}, which can {risk}"
    old, new, default = map(operator.attrgetter(key := "merge.max_write_mib_per_second"), tasks)
    if _compute_factor(new, min(old, default)) >= MIN_CONFIRMED_FACTOR:
        yield f"{key} falls from {old:g} to {new:g}, which can delay every step"
    removed_views = expand_views(previous.clinic.views) - expand_views(changed.clinic.views)
    if removed_views := removed_views.intersection(KNOWN_VIEWS):
        yield f"clinic.views no longer selects {sorted(removed_views)}, so clinics skip them"
    if previous.task.finding_offsets != changed.task.finding_offsets and version.batch_count:
        yield (
            "task.finding_offsets changes for a trained tail, which can shift a clinic's "
            "probabilities until it trains again"
        )
    for key in _BATCH_LIMIT_KEYS:
        old, new = map(operator.attrgetter(key), (previous, changed))
        if new < old and version.batch_count:
            yield f"{key} falls from {old:g} to {new:g}, which can stop the clients that exceed it"


def list_evictions(version: Version, changed: Task) -> Iterator[str]:
    """Yield a description of the cached rows of `version` that exceed the quota of `changed`."""
    entries = QuotaPolicy(changed.replay).update_cache(version.cache, version.clients, ())
    if row_count := sum(
        version.cache[name].row_count - (entry.row_count if entry else 0)
        for name, entry in entries.items()
    ):
        yield (
            f"these settings permanently evict {row_count} cached rows of {len(entries)} client(s)"
        )


def _list_merge_rates(task: Task, layout: Layout) -> list[float]:
    scales = (get_parameter_scale(task.merge, entry.names) for entry in layout.parameters)
    return [task.merge.learning_rate * scale for scale in scales]


def _compute_factor(old_rate: float, new_rate: float) -> float:
    """A rate of 0 says nothing about the usable size, so leaving it counts as no increase."""
    return round(new_rate / old_rate, 6) if old_rate else 1.0
