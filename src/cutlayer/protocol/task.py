"""The task file: what is trained, and the settings of merging and replay."""

import importlib
import math
import operator
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Annotated, Any, Literal, TypeVar, cast

import msgspec
from msgspec import Meta
from msgspec.structs import replace

from cutlayer.protocol.errors import ConfigurationError
from cutlayer.protocol.public_files import is_graph_file

PositiveInt = Annotated[int, Meta(gt=0)]
NonNegativeInt = Annotated[int, Meta(ge=0)]
PositiveFloat = Annotated[float, Meta(gt=0, le=1e38)]
NonNegativeFloat = Annotated[float, Meta(ge=0, le=1e38)]
Limit = Annotated[float, Meta(gt=0)]  # `inf` turns the limit off.
WireFormat = Literal["float32", "bfloat16", "int8", "sparse", "int4"]

_Value = TypeVar("_Value")
TUNABLE_MARKER = "tunable"
Tunable = Annotated[_Value, TUNABLE_MARKER]
"""Marks a key that `cutlayer configure` may change. No other key's default may ever change."""


class Settings(msgspec.Struct, frozen=True):
    """Base class of the tables of a task file.

    `convert_task` refuses unknown keys. A client ignores them, since its servers may be newer.
    """


class TaskSettings(Settings, frozen=True):
    """The `[task]` table."""

    tail: str
    activation_shape: Annotated[tuple[PositiveInt, ...], Meta(min_length=1)]
    class_count: PositiveInt
    loss: str = "cross_entropy"
    initial_weights: str | None = None
    max_batch_size: Tunable[PositiveInt] = 512
    max_activation: Tunable[Limit] = 1e6
    max_label_values: Tunable[PositiveInt] = 4096
    balance_labels: bool = True
    # "auto" is bfloat16 on each server that computes it natively, which saves a sixth of a small
    # tail's CPU time and about half of a large one's. It is off because a task's default must not
    # change; turn it on in new tasks (journal/bfloat16-layers.md).
    precision: Tunable[Literal["float32", "bfloat16", "auto"]] = "float32"
    class_names: tuple[str, ...] = ()
    class_weights: tuple[Annotated[float, Meta(ge=1e-3, le=1e3)], ...] = ()
    # `convert_task` turns it on in a new multilabel task. It keeps absent clinics' sensitivity
    # within 3 points instead of 12. Stored models trained without it (journal/finding-offsets.md).
    finding_offsets: Tunable[bool] = False

    def __post_init__(self) -> None:
        if self.has_custom_loss and ":" not in self.loss:
            raise ValueError(
                f'loss is {self.loss!r}; use "cross_entropy", "multilabel" or "module:function"'
            )
        if is_graph_file(self.tail) and self.initial_weights is None:
            raise ValueError(f"tail is {self.tail!r}, which holds no weights; set initial_weights")
        if self.class_weights and self.has_custom_loss:
            raise ValueError(
                f"class_weights is set, but loss is {self.loss!r}; apply them in that function"
            )
        if (count := len(self.class_weights)) not in (0, self.class_count):
            raise ValueError(f"class_weights has {count} values; class_count is {self.class_count}")
        if self.class_names and len(self.class_names) != self.class_count:
            raise ValueError(
                f"class_names has {len(self.class_names)} names; class_count is {self.class_count}"
            )

    @property
    def has_custom_loss(self) -> bool:
        return self.loss not in ("cross_entropy", "multilabel")

    @property
    def is_multilabel(self) -> bool:
        return self.loss == "multilabel"


class ClinicSettings(Settings, frozen=True):
    """The `[clinic]` table: how a clinic turns its images into activations."""

    head: str = "reference"
    image_size: Annotated[int, Meta(gt=0, le=2048)] = 64
    # "fixed" uses pixel_mean and pixel_std and keeps absolute brightness; choose it only if that is
    # diagnostic. With uneven exposure it lost 18 points (journal/clinic-input.md).
    normalization: Literal["per_image", "fixed"] = "per_image"
    pixel_mean: Annotated[float, Meta(ge=0, le=1)] = 0.5
    pixel_std: PositiveFloat = 0.25
    head_learning_rate_scale: Tunable[PositiveFloat] = 1.0
    batch_size: Tunable[PositiveInt] = 32
    # Runs the head while a step is in flight, which gains up to a half with the ResNet example.
    # It is off because gradients come one update late, the head needs twice the memory, and it
    # cannot be TorchScript. Turn it on for a large head (journal/clinic-input.md).
    overlap_steps: Tunable[bool] = False
    overlap_above_seconds: Tunable[Limit] = 0.2  # Slower gradients turn `overlap_steps` on.
    # For Trainer, unless its Client names one. `convert_task` gives a new task "sparse" if its
    # heads train. "int4" sends 1/8 of the bytes, but can move their gradient by 40%; choose it
    # for slow links (journal/bug-int4-gradient-error.md).
    wire_format: Tunable[WireFormat] = "int4"
    views: Tunable[tuple[str, ...]] = ()  # Such as ("PA", "AP"). Empty means those two.
    head_weights: str | None = None
    # Saves a clinic the backward pass and the gradient's download. It is off because a head that
    # trains adapts to its clinic; turn it on for slow clinics (journal/pretrained-heads.md).
    freeze_head: bool = False
    augment: Tunable[bool] = True
    # Lets a clinic predict offline and export ONNX. It is off because a clinic keeps a copy even
    # after it leaves; turn it on if clinics may own the model (journal/releases.md).
    allow_release_download: Tunable[bool] = False

    def __post_init__(self) -> None:
        if self.head_weights is None and is_graph_file(self.head):
            raise ValueError(f"head is {self.head!r}, which holds no weights; set head_weights")
        if self.head_weights is None and self.freeze_head:
            raise ValueError("freeze_head is true, so the head would stay random; set head_weights")


class MergeSettings(Settings, frozen=True):
    """The `[merge]` table."""

    rule: Literal["muon", "adamw", "mean", "sum"] = "muon"
    learning_rate: Tunable[PositiveFloat] = 1e-3
    local_learning_rate: Tunable[NonNegativeFloat] = 0.1
    decay_start_samples: Tunable[PositiveInt] = 320_000
    min_decay_factor: Tunable[Annotated[float, Meta(gt=0, le=1)]] = 0.3
    max_gradient_norm: Tunable[Limit] = 2.0
    weight_decay: Tunable[NonNegativeFloat] = 0.01
    max_write_mib_per_second: Tunable[Limit] = 32.0
    learning_rate_scales: Tunable[dict[str, NonNegativeFloat]] = msgspec.field(default_factory=dict)
    max_learning_rate: Tunable[Limit] = math.inf
    warmup_samples: Tunable[NonNegativeInt] = 0
    decay_end_samples: Tunable[NonNegativeInt] = 0

    def __post_init__(self) -> None:
        if 0 < self.decay_end_samples <= self.decay_start_samples:
            raise ValueError(
                f"decay_end_samples is {self.decay_end_samples}; it must be 0 or exceed "
                f"decay_start_samples, which is {self.decay_start_samples}"
            )
        for key in (
            "learning_rate_scales",
            "max_learning_rate",
            "warmup_samples",
            "decay_end_samples",
        ):
            if getattr(self, key) not in ({}, math.inf, 0) and not self.is_adaptive:
                raise ValueError(f'{key} is set, but rule is "{self.rule}"; use "muon" or "adamw"')

    @property
    def is_adaptive(self) -> bool:
        """Whether the rule normalizes gradients, weights batches and follows the schedule."""
        return self.rule in ("muon", "adamw")


class ReplaySettings(Settings, frozen=True):
    """The `[replay]` table."""

    ratio: Tunable[Annotated[float, Meta(ge=0, le=4)] | Literal["auto"]] = "auto"
    budget_mib: Tunable[PositiveFloat] = 4096.0
    max_samples_per_client: Tunable[PositiveInt] = 384
    max_replication_mib_per_second: Tunable[PositiveFloat] = 10.0


class Task(Settings, frozen=True):
    """A whole task file."""

    task: TaskSettings
    clinic: ClinicSettings = ClinicSettings()
    merge: MergeSettings = MergeSettings()
    replay: ReplaySettings = ReplaySettings()


REFERENCE_TASK_FILE = Path(__file__).parents[1] / "reference" / "task.toml"


def convert_task(tables: dict[str, Any]) -> Task:
    """Validate the tables of a task. Raises msgspec.ValidationError."""
    task = msgspec.convert(tables, Task)
    known_tables = msgspec.to_builtins(task)
    for name, table in tables.items():
        if name not in known_tables:
            raise msgspec.ValidationError(f"[{name}] is unknown; use {', '.join(known_tables)}")
        for key in table.keys() - known_tables[name].keys():
            raise msgspec.ValidationError(
                f"{name}.{key} is unknown; [{name}] has {', '.join(known_tables[name])}"
            )
    if "finding_offsets" not in tables["task"]:
        has_offsets = task.task.is_multilabel and task.task.balance_labels
        task = replace(task, task=replace(task.task, finding_offsets=has_offsets))
    if "wire_format" not in tables.get("clinic", {}) and not task.clinic.freeze_head:
        task = replace(task, clinic=replace(task.clinic, wire_format="sparse"))
    return task


def load_task(path: Path = REFERENCE_TASK_FILE) -> Task:
    """Read and validate a task file. Raises ConfigurationError."""
    try:
        return convert_task(msgspec.toml.decode(path.read_text(encoding="utf-8-sig")))
    except (OSError, UnicodeError, msgspec.DecodeError) as error:
        raise ConfigurationError(f"task file {path}: {error}") from error


def import_function(key: str, reference: str, task_directory: Path) -> Callable[..., Any]:
    """Import the "module:function" that the setting `key` names. Raises ConfigurationError.

    The module is searched for in `task_directory`, then on the Python path.
    """
    module_name, _, function_name = reference.partition(":")
    directory = str(task_directory.resolve())
    if directory in sys.path:
        sys.path.remove(directory)
    sys.path.insert(0, directory)
    importlib.invalidate_caches()
    # A process that handles several tasks may have imported this name from another directory.
    source_file = Path(directory, f"{module_name}.py")
    imported_file = getattr(sys.modules.get(module_name), "__file__", None)
    if imported_file and source_file.is_file() and imported_file != str(source_file):
        del sys.modules[module_name]
    try:
        function = operator.attrgetter(function_name)(importlib.import_module(module_name))
    except Exception as error:
        raise ConfigurationError(
            f'{key} is {reference!r}, which failed to import: {error!r}; name a "module:function" '
            f"in {directory} or on the Python path"
        ) from error
    if not callable(function):
        raise ConfigurationError(f"{key} is {reference!r}, which is not callable; name a function")
    return cast(Callable[..., Any], function)
