"""Starts the load processes, and reads the final ledger and weights."""

import contextlib
import os
import resource
import secrets
import subprocess
import sys
import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Self

import msgspec

from cutlayer.admin.client import Admin
from cutlayer.bench.cluster.cpus import build_pinning_prefix
from cutlayer.bench.cluster.monitor import export_counts
from cutlayer.bench.cluster.processes import start_process
from cutlayer.bench.counting.tail import ROW_COUNT
from cutlayer.bench.history.events import (
    Event,
    FinalEntry,
    LoadKind,
    Participant,
    Phase,
    read_events,
)
from cutlayer.bench.load.process import LoadPlan
from cutlayer.bench.load.workload import is_counting_task
from cutlayer.client.async_client import DEFAULT_MAX_PENDING_STEPS
from cutlayer.protocol.errors import ConfigurationError, CutlayerError, UnavailableError
from cutlayer.protocol.task import TaskSettings
from cutlayer.protocol.tensors import WireFormat

_MIN_CLIENTS_PER_PROCESS = 4
_LONG_TIMEOUT_SECONDS = 60.0
_FINAL_STATUS_SECONDS = 60.0


@dataclass(frozen=True)
class LoadSettings:
    """The options of `cutlayer bench` that shape the load. See docs/benchmarking.md."""

    client_count: int
    duration: float = 0.0
    warmup: float = 0.0
    rates: Sequence[float | None] = (None,)
    load: LoadKind = "default"
    wire_format: WireFormat | None = None
    max_pending_steps: int = DEFAULT_MAX_PENDING_STEPS
    name_prefix: str = field(default_factory=lambda: f"bench-{secrets.token_hex(3)}-")
    first_client: int = 0
    start_at: float | None = None
    process_count: int | None = None
    cpus: Sequence[int] = ()
    client_faults: tuple[str, ...] = ()
    disturbance: str | None = None
    timeout: float | None = None
    seed: int = 0
    absent_client_count: int = 0

    def get_timeout(self, row: int) -> float | None:
        """Every fifth client's timeout outlasts each fault, so it must fail over without one."""
        return self.timeout and (self.timeout if row % 5 < 4 else _LONG_TIMEOUT_SECONDS)

    def plan_phases(self) -> tuple[float, list[Phase]]:
        """Return the starting time, and one phase for each rate, which follows a warm-up."""
        start = self.start_at or time.time()
        if (lateness := time.time() - start) > self.warmup + 0.5:
            raise ConfigurationError(
                f"the clients were ready {lateness:.1f} s after --start-at; choose a later time"
            )
        period = self.warmup + self.duration
        return start, [
            Phase(index, start + index * period + self.warmup, start + (index + 1) * period, rate)
            for index, rate in enumerate(self.rates)
        ]


class LoadGenerator:
    """Entering the context joins and connects the clients. Then call `start`."""

    def __init__(self, admin: Admin, settings: LoadSettings, directory: Path) -> None:
        self._admin = admin
        self._settings = settings
        self._directory = directory
        rows = range(settings.first_client, settings.first_client + settings.client_count)
        self._participants = [
            Participant(f"{settings.name_prefix}{row}", row, settings.get_timeout(row))
            for row in rows
        ]
        self._processes: list[subprocess.Popen[bytes]] = []

    def __enter__(self) -> Self:
        _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
        with contextlib.ExitStack() as stack:
            self._plans = self._create_plans()
            command = [sys.executable, "-m", "cutlayer.bench.load.process"]
            for _ in self._plans:
                process = start_process(
                    [*build_pinning_prefix(self._settings.cpus), *command],
                    stdin=subprocess.PIPE,
                    stdout=subprocess.PIPE,
                )
                self._processes.append(stack.enter_context(process))
                stack.callback(process.kill)
            for process, plan in zip(self._processes, self._plans, strict=True):
                _send_line(process, plan)
            tasks = [_read_task(process) for process in self._processes]
            self.is_counting = is_counting_task(tasks[0])
            if self.is_counting:
                self._check_counting_rows()
            self._exit_stack = stack.pop_all()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._exit_stack.close()

    def start(self, start: float, phases: Sequence[Phase]) -> None:
        """Run the load from the time `start` to the end of `phases`."""
        for process in self._processes:
            _send_line(process, (start, phases))

    def wait(self) -> None:
        """Wait until the last phase has ended and every step is resolved."""
        for process in self._processes:
            if process.wait():
                raise CutlayerError(f"a load process exited with code {process.returncode}")

    def collect_events(self) -> list[Event]:
        """Return what the clients recorded, and their final ledger entries. Call `wait` first."""
        events = list(read_events(plan.history_file for plan in self._plans))
        # If the cluster stays unavailable, the checker reports the missing entries.
        with contextlib.suppress(UnavailableError):
            events += read_final_entries(self._admin, self._participants, self.is_counting)
        return events

    def _create_plans(self) -> list[LoadPlan]:
        settings, participants = self._settings, self._participants
        absent = [
            Participant(f"{participants[0].name}-absent-{row}", row, None)
            for row in range(settings.absent_client_count)
        ]
        invitations = self._admin.invite([each.name for each in participants + absent])
        default_count = limit_process_count(
            len(settings.cpus or os.sched_getaffinity(0)), len(participants)
        )
        count = min(settings.process_count or default_count, len(participants))
        plans = []
        for index in range(count):
            part = participants[
                index * len(participants) // count : (index + 1) * len(participants) // count
            ]
            absent_part = absent[index::count]
            directory = self._directory / f"load-{index}"
            directory.mkdir(parents=True)
            plans.append(
                LoadPlan(
                    participants=part,
                    absent_participants=absent_part,
                    invitations=[invitations[each.name] for each in part + absent_part],
                    fills_cache=bool(absent),
                    start_at=settings.start_at,
                    admin_directory=str(self._admin.async_admin.directory.path),
                    directory=str(directory),
                    share=len(part) / len(participants),
                    load=settings.load,
                    wire_format=settings.wire_format,
                    max_pending_steps=settings.max_pending_steps,
                    client_faults=settings.client_faults,
                    disturbance=settings.disturbance,
                    seed=settings.seed * 1_000_003 + part[0].row,
                )
            )
        return plans

    def _check_counting_rows(self) -> None:
        if self._settings.wire_format not in (None, "float32", "sparse"):
            raise ConfigurationError("the counting tail needs --wire-format float32 or sparse")
        first_row, last_row = self._participants[0].row, self._participants[-1].row
        counts, _ = export_counts(self._admin)
        if last_row >= ROW_COUNT or counts[first_row : last_row + 1].any():
            raise ConfigurationError(
                f"the clients need rows {first_row} to {last_row} of the counting tail; choose "
                f"--first-client and --clients so that these are unused and below {ROW_COUNT}"
            )


def limit_process_count(process_count: int, client_count: int) -> int:
    """Return at most `process_count`, and fewer if a process would have too few clients."""
    return max(1, min(process_count, client_count // _MIN_CLIENTS_PER_PROCESS))


def read_final_entries(
    admin: Admin, participants: Sequence[Participant], is_counting: bool
) -> list[Event]:
    """Return the ledger entries of `participants`, and the export of the counting tail."""
    deadline = time.monotonic() + _FINAL_STATUS_SECONDS
    while not (status := admin.get_status(timeout=_FINAL_STATUS_SECONDS)).can_commit:
        if time.monotonic() > deadline:
            raise UnavailableError(status.problem)
        time.sleep(0.2)
    counts, events = export_counts(admin) if is_counting else (None, [])
    rows = {participant.name: participant.row for participant in participants}
    for client in status.clients:
        if client.name in rows:
            cells = () if counts is None else tuple(counts[rows[client.name]].tolist())
            sample_count = None if client.state == "left" else client.sample_count
            events.append(FinalEntry(client.name, client.last_step_id, sample_count, cells))
    return events


def _send_line(process: subprocess.Popen[bytes], message: Any) -> None:
    assert process.stdin
    process.stdin.write(msgspec.json.encode(message) + b"\n")
    process.stdin.flush()


def _read_task(process: subprocess.Popen[bytes]) -> TaskSettings:
    assert process.stdout
    if not (line := process.stdout.readline()):
        raise CutlayerError(f"a load process exited with code {process.wait()} before it was ready")
    return msgspec.json.decode(line, type=TaskSettings)
