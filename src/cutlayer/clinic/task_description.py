"""What a clinic knows of the task. It is data from the servers, and never names code to import."""

import msgspec

from cutlayer.model.losses import BuiltinLoss, create_builtin_loss
from cutlayer.protocol.errors import ConfigurationError
from cutlayer.protocol.task import ClinicSettings, TaskSettings


class TaskDescription(msgspec.Struct, frozen=True):
    """The `[task]` and `[clinic]` tables of the task file, and its network descriptions."""

    task: TaskSettings
    clinic: ClinicSettings
    head_graph: str | None = None
    tail_graph: str | None = None

    @property
    def class_names(self) -> tuple[str, ...]:
        """The task's class names, or the indices as text if it has none."""
        return self.task.class_names or tuple(map(str, range(self.task.class_count)))

    @property
    def default_batch_size(self) -> int:
        return min(self.clinic.batch_size, self.task.max_batch_size)

    @property
    def has_custom_loss(self) -> bool:
        return self.task.has_custom_loss

    @property
    def is_multilabel(self) -> bool:
        """Raises ConfigurationError for a custom loss, whose labels could mean anything."""
        self._check_builtin_loss()
        return self.task.is_multilabel

    def create_loss(self) -> BuiltinLoss:
        """Return the built-in loss. Raises ConfigurationError for a custom one."""
        self._check_builtin_loss()
        return create_builtin_loss(self.task)

    def _check_builtin_loss(self) -> None:
        if self.has_custom_loss:
            raise ConfigurationError(
                f"the task has the custom loss {self.task.loss!r}, so the meaning of its labels "
                "and outputs is unknown; use Trainer.train and Client.predict from Python"
            )
