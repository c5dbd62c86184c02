"""The task and the feature level of a server, and whether they match those of its cluster."""

import msgspec

from cutlayer.protocol.settings import TUNABLE_KEYS, list_settings
from cutlayer.state.task_state import SUPPORTED_FEATURE_LEVEL, TaskRecord


class Profile(msgspec.Struct, frozen=True):
    """What a server runs. Its task `is_committed`, or else comes from its own directory."""

    settings: dict[str, str]
    code_digest: str
    is_committed: bool
    feature_level: int
    supported_feature_level: int = SUPPORTED_FEATURE_LEVEL

    @classmethod
    def from_record(cls, task: TaskRecord, feature_level: int = 0) -> "Profile":
        return cls(list_settings(task.settings), task.code_digest, task.revision > 0, feature_level)


def find_conflict(server: Profile, expected: Profile) -> str:
    """Return why `server` cannot join a cluster that runs `expected`, or "" if it can.

    Until a task is committed the tunable settings must be equal too, so that the cluster adopts
    the task of a majority, whichever server coordinates.
    """
    if server.supported_feature_level < expected.feature_level:
        return (
            f"its release supports feature level {server.supported_feature_level}, and the "
            f"cluster has level {expected.feature_level}; upgrade it"
        )
    ignored_keys = TUNABLE_KEYS if server.is_committed or expected.is_committed else ()
    differences = [
        f"{key} is {value}, not {expected.settings[key]}"
        for key, value in server.settings.items()
        if key not in ignored_keys and value != expected.settings.get(key, value)
    ]
    if server.code_digest != expected.code_digest:
        differences.append(
            f"the tail's code and files have digest {server.code_digest}, "
            f"not {expected.code_digest}"
        )
    if not differences:
        return ""
    source = "the committed one" if expected.is_committed else "its peer's"
    return (
        f"its task differs from {source} ({'; '.join(differences)}); "
        "give it the task directory and the tail's code that the cluster trains with"
    )
