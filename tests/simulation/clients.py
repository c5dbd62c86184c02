"""Simulated clients and an admin. They resend, also to several servers at once."""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from cutlayer.commit.actions import AllowRead, Publish
from cutlayer.protocol.errors import AuthenticationError, StepConflictError
from cutlayer.protocol.records import InvitationRecord
from cutlayer.state.registry import Invite, SetClientState
from tests.simulation.model import CLIENT_NAMES, MAX_STEP_COUNT

RESEND_SECONDS = 0.7


@dataclass
class SimulatedAttempt:
    """One request to one server. `on_answer` gets None when the connection breaks."""

    request_id: int
    on_answer: Callable
    client: str = ""
    step_id: int = 0
    digest: bytes = b""
    min_version: int = 0
    command: object = None
    arrival_number: int = 0
    earlier_local_steps: tuple = ()
    previous: "SimulatedAttempt | None" = field(default=None, repr=False)
    on_gradient: Callable = lambda attempt: None
    has_failed: bool = False


def send_attempt(world, server, attempt):
    def deliver():
        if server.process:
            server.process.handle(server.process.accept_attempt, attempt)
        else:
            attempt.on_answer(attempt, None)

    world.trace(f"client to node {server.index}", attempt)
    world.schedule(world.draw_delay(0.005), deliver)


class SimulatedClient:
    """Sends consecutive steps. It may change a step's payload, as a restarted client would."""

    def __init__(self, world, name):
        self.name = name
        self.is_refused = False
        self.step_started_at = 0.0
        self._world = world
        self._step_id = 1
        self._version = 0
        self._timer_id = 0
        self._server = world.random.choice(world.servers)
        self._pause_seconds = world.random.choice((0.05, 0.2, 0.5))
        self._set_timer(self._pause_seconds)

    def _set_timer(self, delay):
        self._timer_id += 1
        self._world.schedule(delay, self._send_step, self._timer_id)

    def _send_step(self, timer_id):
        world = self._world
        if timer_id != self._timer_id or self.is_refused or world.is_draining:
            return
        self._set_timer(RESEND_SECONDS)
        if self._step_id > MAX_STEP_COUNT - 4 * world.has_faults:
            return
        digest = b"modified" if world.should_inject_fault(0.05) else b"original"
        self._send(self._server, self._step_id, digest)
        if world.should_inject_fault(0.2):
            self._send(world.random.choice(world.servers), self._step_id, digest)
        if world.should_inject_fault(0.1):  # A prediction (step 0), or an old step.
            step_id = world.random.randrange(self._step_id)
            self._send(world.random.choice(world.servers), step_id, b"original")
        self._server = world.servers[(self._server.index + 1) % len(world.servers)]

    def _send(self, server, step_id, digest):
        def on_answer(attempt, answer):
            self._accept_answer(server, attempt, answer)

        request_id = next(self._world.request_ids)
        attempt = SimulatedAttempt(request_id, on_answer, self.name, step_id, digest, self._version)
        send_attempt(self._world, server, attempt)

    def _accept_answer(self, server, attempt, answer):
        world = self._world
        if attempt.step_id != self._step_id or world.should_inject_fault(0.05):
            return
        error = getattr(answer, "error", None)
        if isinstance(answer, Publish | AllowRead):
            self._version = max(self._version, answer.version.number)
        elif not isinstance(error, StepConflictError):
            self.is_refused |= isinstance(error, AuthenticationError)
            self._set_timer(world.random.uniform(0.02, 0.3))
            return
        self._step_id += 1
        self._server = server
        self.step_started_at = world.now
        self._set_timer(world.random.uniform(0, 2 * self._pause_seconds) * world.has_faults)


class WindowClient:
    """Sends the next step on each gradient. After a failure it resends from the first pending one.

    The stream that it left may still deliver steps, and a crash changes the resent payloads.
    """

    def __init__(self, world, name):
        self.name = name
        self.is_refused = False
        self.step_started_at = 0.0
        self._world = world
        self._window_size = world.random.choice((2, 4, 8))
        self._pause_seconds = world.random.choice((0.01, 0.05, 0.2))
        self._acknowledged_step_id = 0
        self._version = 0
        self._stream_id = 0
        self._progress_count = 0
        self._blocked_attempt = None
        self._server = world.random.choice(world.servers)
        self._restart_timeout(world.random.uniform(0, 1))

    def _restart_timeout(self, delay=RESEND_SECONDS):
        self._progress_count += 1
        self._world.schedule(delay, self._open_stream, self._progress_count)

    def _open_stream(self, progress_count):
        world = self._world
        if progress_count != self._progress_count or self.is_refused or world.is_draining:
            return
        self._stream_id += 1
        self._blocked_attempt = None
        if not world.should_inject_fault(
            0.3
        ):  # Otherwise it moves to another worker of its server.
            self._server = world.servers[(self._server.index + 1) % len(world.servers)]
        self._restart_timeout()
        self._send_step(self._stream_id, None)

    def _send_step(self, stream_id, previous):
        world = self._world
        step_id = (previous.step_id if previous else self._acknowledged_step_id) + 1
        if stream_id != self._stream_id or world.is_draining:
            return
        if step_id > self._acknowledged_step_id + self._window_size:
            self._blocked_attempt = previous
        elif step_id <= MAX_STEP_COUNT - 4 * world.has_faults:
            attempt = SimulatedAttempt(
                next(world.request_ids),
                partial(self._accept_answer, stream_id),
                self.name,
                step_id,
                b"modified" if world.should_inject_fault(0.05) else b"original",
                self._version,
                previous=previous,
                on_gradient=partial(self._accept_gradient, stream_id),
            )
            send_attempt(world, self._server, attempt)

    def _accept_gradient(self, stream_id, attempt):
        world = self._world
        delay = world.random.uniform(0, 2 * self._pause_seconds)
        world.schedule(delay, self._send_step, stream_id, attempt)
        if world.should_inject_fault(0.05):  # The link drops, or the client crashes.
            self._restart_timeout(0.01)

    def _accept_answer(self, stream_id, attempt, answer):
        error = getattr(answer, "error", None)
        if stream_id != self._stream_id:
            return
        is_acknowledged = isinstance(answer, Publish | AllowRead)
        if is_acknowledged or type(error) is StepConflictError:
            self._acknowledged_step_id = max(self._acknowledged_step_id, attempt.step_id)
            self.step_started_at = self._world.now
        if is_acknowledged:
            self._version = max(self._version, answer.version.number)
            self._restart_timeout()
            blocked_attempt, self._blocked_attempt = self._blocked_attempt, None
            if blocked_attempt:
                self._send_step(stream_id, blocked_attempt)
        else:
            self.is_refused |= isinstance(error, AuthenticationError)
            self._stream_id += 1
            self._restart_timeout(self._world.random.uniform(0.02, 0.3))


def send_admin_command(world):
    """Send an invitation, or change the last client's state, to one server and without a resend."""
    request_id = next(world.request_ids)
    if world.random.random() < 0.4:
        state = world.random.choice(("left", "left", "suspended", "active"))
        command = SetClientState(CLIENT_NAMES[-1], state, 0.0)
    else:
        command = Invite({str(request_id): InvitationRecord("new", 1.0)}, 0.0)
    attempt = SimulatedAttempt(request_id, lambda attempt, answer: None, command=command)
    send_attempt(world, world.random.choice(world.servers), attempt)


def send_client_changes(world):
    """Keep changing the records of active clients, as a new key does, until the faults stop."""
    if world.has_faults:
        command = SetClientState(world.random.choice(CLIENT_NAMES[:-1]), "active", 0.0)
        attempt = SimulatedAttempt(next(world.request_ids), lambda *_: None, command=command)
        send_attempt(world, world.random.choice(world.servers), attempt)
        world.schedule(world.random.expovariate(4), send_client_changes, world)
