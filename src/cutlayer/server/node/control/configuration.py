"""Commits the task, the operator's changes to its settings, and the feature level."""

import asyncio
import contextlib
import logging
import time

from cutlayer.protocol.errors import InvalidRequestError, OutcomeUnknownError, UnavailableError
from cutlayer.protocol.quorum import get_majority
from cutlayer.protocol.records import Identity
from cutlayer.protocol.settings import (
    ConfigureRequest,
    SettingsReply,
    change_settings,
    list_settings,
)
from cutlayer.server.node.node import Node
from cutlayer.server.setting_checks import list_evictions, list_invalid_values, list_risks
from cutlayer.state.task_state import RaiseFeatureLevel, SetTask, TaskRecord
from cutlayer.state.version import Version

POLL_SECONDS = 0.05
EDIT_CHECK_SECONDS = 5.0
ABSENCE_SECONDS = 60.0
"""A server of an older release holds the feature level for this long after it disconnects."""

logger = logging.getLogger(__name__)


class Configuration:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._driver = node.driver
        self._seen_times: dict[int, float] = {}
        node.api.add_route("GET", "/admin/settings", "admin", self._get_settings)
        node.api.add_route(
            "POST", "/admin/settings", "admin", self._change_settings, ConfigureRequest
        )

    async def run(self) -> None:
        """Run until cancelled. Raises ConfigurationError if the cluster has another task."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._watch_edits())
            while True:
                if conflict := self._node.peers.handshake.own_conflict:
                    self._node.local_task.refuse_to_run(conflict)
                with contextlib.suppress(UnavailableError, OutcomeUnknownError):
                    await self._propose_state()
                await asyncio.sleep(POLL_SECONDS)

    async def _propose_state(self) -> None:
        node, status = self._node, self._driver.get_status()
        self._seen_times |= dict.fromkeys((node.index, *status.connected_peers), time.monotonic())
        # A task with which no worker starts must remain editable.
        if status.coordinator != node.index or not node.pool.responsive:
            return
        if self._driver.version.task is None:
            await self._driver.submit(SetTask(node.local_task.select_record(self._driver.version)))
        # A dead server must not disable what the level protects. An older one is refused later.
        levels = node.list_supported_feature_levels()
        now = time.monotonic()
        indexes = [i for i, seen_at in self._seen_times.items() if now < seen_at + ABSENCE_SECONDS]
        level = min((levels[index] for index in indexes), default=0)
        if len(indexes) >= get_majority(len(levels)) and level > self._driver.version.feature_level:
            await self._driver.submit(RaiseFeatureLevel(level))
            logger.info("raised the feature level to %d", level)

    async def _watch_edits(self) -> None:
        node = self._node
        while True:
            if task := self._driver.version.task:
                warnings = await asyncio.to_thread(node.local_task.list_ignored_edits, task)
                for warning in sorted(set(warnings) - set(node.task_warnings)):
                    logger.warning("server %d: %s", node.index, warning)
                node.task_warnings = tuple(warnings)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(EDIT_CHECK_SECONDS):
                    while self._driver.version.task == task:
                        await asyncio.sleep(POLL_SECONDS)

    async def _read_task(self) -> tuple[Version, TaskRecord]:
        version = await self._driver.read()
        if version.task is None:
            raise UnavailableError("not applied: the servers are committing their task")
        return version, version.task

    async def _get_settings(self, identity: Identity, body: bytes) -> SettingsReply:
        version, task = await self._read_task()
        return SettingsReply(version.number, list_settings(task.settings))

    async def _change_settings(
        self, identity: Identity, request: ConfigureRequest
    ) -> SettingsReply:
        version, task = await self._read_task()
        previous, changed = list_settings(task.settings), _change_task(task, request.changes)
        # An invalid value that an earlier release committed must not block other changes.
        errors = set(list_invalid_values(changed.settings, self._node.layout))
        if errors := errors - set(list_invalid_values(task.settings, self._node.layout)):
            raise InvalidRequestError(". ".join(sorted(errors)))
        problem = self._node.pool.tail_problem
        if problem and changed.settings.task.precision != task.settings.task.precision:
            raise InvalidRequestError(f"task.precision cannot be changed, because {problem}")
        if task.revision <= request.seen_version:
            risks = list(list_risks(version, task.settings, changed.settings, self._node.layout))
            if not request.allow_eviction:
                risks += list_evictions(version, changed.settings)
            if risks and not request.confirm:
                raise InvalidRequestError(
                    f"nothing was changed: {'; '.join(risks)}. To confirm, pass --yes "
                    "(in Python, confirm=True)"
                )
            version = await self._driver.submit(SetTask(changed))
            task = version.task or task
        if task.settings != _change_task(task, request.changes).settings:
            raise InvalidRequestError("another request changed the settings; try again")
        details = {"command": "SetTask", "version": version.number, "changes": request.changes}
        details["previous"] = {key: previous[key] for key in request.changes}
        logger.info("committed an operator's command", extra=details)
        return SettingsReply(version.number, list_settings(task.settings))


def _change_task(task: TaskRecord, changes: dict[str, str]) -> TaskRecord:
    return task.replace_tables(change_settings(task.decode_tables(), changes))
