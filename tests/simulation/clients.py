"""Simulated clients and an admin. They resend, also to several servers at once."""

from collections.abc import Callable
from dataclasses import dataclass

from cutlayer.commit.actions import AllowRead, Publish
from cutlayer.commit.registry import Invite, SetClientState
from cutlayer.protocol.errors import AuthenticationError, StepConflictError
from cutlayer.protocol.records import InvitationRecord
from tests.simulation.model import CLIENT_NAMES, MAX_STEP_COUNT

RESEND_SECONDS = 0.7


@dataclass
class Attempt:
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


def send_attempt(world, server, attempt):
    def deliver():
        if server.process:
            server.process.handle(server.process.accept_attempt, attempt)
        else:
            attempt.on_answer(attempt, None)

    world.trace(f"client to node {server.index}", attempt)
    world.schedule(world.draw_delay(0.005), deliver)


class Client:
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
        digest = b"modified" if world.is_unlucky(0.05) else b"original"
        self._send(self._server, self._step_id, digest)
        if world.is_unlucky(0.2):
            self._send(world.random.choice(world.servers), self._step_id, digest)
        if world.is_unlucky(0.1):  # A prediction (step 0), or an old step.
            step_id = world.random.randrange(self._step_id)
            self._send(world.random.choice(world.servers), step_id, b"original")
        self._server = world.servers[(self._server.index + 1) % len(world.servers)]

    def _send(self, server, step_id, digest):
        def on_answer(attempt, answer):
            self._accept_answer(server, attempt, answer)

        request_id = next(self._world.request_ids)
        attempt = Attempt(request_id, on_answer, self.name, step_id, digest, self._version)
        send_attempt(self._world, server, attempt)

    def _accept_answer(self, server, attempt, answer):
        world = self._world
        if attempt.step_id != self._step_id or world.is_unlucky(0.05):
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


def send_admin_command(world):
    """Send an invitation, or remove the last client, to one server and without a resend."""
    request_id = next(world.request_ids)
    if world.random.random() < 0.2:
        command = SetClientState(CLIENT_NAMES[-1], "left", 0.0)
    else:
        command = Invite({str(request_id): InvitationRecord("new", 1.0)}, 0.0)
    attempt = Attempt(request_id, lambda attempt, answer: None, command=command)
    send_attempt(world, world.random.choice(world.servers), attempt)
