"""Decides for each request whether it trains, reads committed weights, waits or is refused."""

import math
from dataclasses import dataclass

from cutlayer.commit.actions import AllowRead, AllowTraining, Context, Refuse
from cutlayer.commit.chain import Chain
from cutlayer.commit.log import CommitRecord
from cutlayer.commit.messages import ClaimGrant, ClaimRecall, ClaimRelease, ClaimRequest
from cutlayer.deployment.membership import may_span_recovery
from cutlayer.protocol.errors import CutlayerError, UnavailableError
from cutlayer.protocol.records import MAX_PENDING_STEPS, Identity
from cutlayer.state.ledger import EMPTY_ENTRY, is_new_step, require_active_client

READ_RETRY_SECONDS = 0.02

_RECOVERY_HINT = (
    ". Servers from `cutlayer recover` issued it, so the operator should start those with their "
    "data. Only if that recovery is abandoned: stop the clients that reached it, delete the file "
    "`receipt` in their state directories, and then restart these servers"
)


@dataclass
class AdmissionQuery:
    """A step, a prediction (`step_id` 0), or a bare read (`identity` None).

    `min_version` comes from a verified receipt, so that version is certainly committed.
    `read_number` is the committed version at some instant after the request arrived.
    `previous_request_id` is the preceding step of the same stream, which may still be pending.
    """

    request_id: int
    identity: Identity | None = None
    step_id: int = 0
    digest: bytes = b""
    min_version: int = 0
    was_acknowledged: bool = False
    previous_request_id: int | None = None
    deadline: float = 0.0
    needs_read: bool = False
    read_number: int | None = None
    claim_requested_at: float = -math.inf


class Admission:
    """A new step needs only its client's claim, because the merge repeats its checks.

    Every other answer, an error too, needs a linearizable read first: this node may be behind.

    A client's pending steps, held as request ID to step ID, all come from one stream. Its worker
    contributes them in order, and any other request of that client waits until they have ended.
    """

    def __init__(self, context: Context, chain: Chain) -> None:
        self._context = context
        self._chain = chain
        self._waiting: list[AdmissionQuery] = []
        self._clients_by_request: dict[int, str] = {}
        self._pending_steps: dict[str, dict[int, int]] = {}
        self._uncomputed: dict[int, int] = {}  # Request ID to the version that admitted it.
        self._claims: dict[str, int] = {}
        self._recalled: set[str] = set()
        self._session: tuple[int, int, int] | None = None
        self._next_read_at: float | None = 0.0

    @property
    def has_work(self) -> bool:
        return bool(self._clients_by_request)

    def add_request(self, request: AdmissionQuery) -> None:
        request.deadline = self._context.now + self._context.timeouts.admission
        if not self._decide_admission(request):
            self._waiting.append(request)
            self._start_read()

    def mark_computed(self, request_id: int) -> int | None:
        """Return the version that admitted the step, or None if its admission was withdrawn."""
        return self._uncomputed.pop(request_id, None)

    def finish_step(self, request_id: int) -> None:
        """Forget a step that was merged or abandoned."""
        client = self._clients_by_request.pop(request_id, None)
        if client is None:
            return
        del self._pending_steps[client][request_id]
        if not self._pending_steps[client]:
            del self._pending_steps[client]
            if client in self._recalled:
                self._release_claim(client)

    def set_session(self, coordinator: int, epoch: int, incarnation: int) -> None:
        """Claims last for one epoch and incarnation. Those in use are requested again."""
        if self._session != (coordinator, epoch, incarnation):
            self._session = (coordinator, epoch, incarnation)
            self._claims.clear()
            self._recalled.clear()
            for client in self._clients_by_request.values():
                self._context.send(ClaimRequest(epoch, incarnation, client), coordinator)
            for request in self._waiting:
                request.claim_requested_at = -math.inf

    def accept_claim_message(self, sender: int, message: ClaimGrant | ClaimRecall) -> None:
        if self._session is None or self._session[1:] != (message.epoch, message.incarnation):
            # The coordinator has not noticed a reset or a restart, and would wait for a timeout.
            if isinstance(message, ClaimRecall):
                release = ClaimRelease(message.epoch, message.incarnation, message.client)
                self._context.send(release, sender)
        elif isinstance(message, ClaimGrant):
            self._claims[message.client] = message.number
        elif message.client in self._pending_steps:
            self._recalled.add(message.client)
        else:
            self._release_claim(message.client)

    def reset(self, reason: str) -> None:
        """Withdraw every admission, for a new incarnation."""
        self._refuse_all(sorted(self._uncomputed), reason)
        self._uncomputed.clear()
        self._clients_by_request.clear()
        self._pending_steps.clear()
        self._claims.clear()
        self._session = None

    def refuse_waiting(self, reason: str) -> None:
        self._refuse_all([request.request_id for request in self._waiting], reason)
        self._waiting.clear()

    def advance(self) -> None:
        """Decide the waiting requests again, oldest first."""
        self._waiting = [
            request for request in self._waiting if not self._decide_admission(request)
        ]
        self._start_read()

    def _refuse_all(self, request_ids: list[int], reason: str) -> None:
        error = UnavailableError(f"not applied: {reason}")
        self._context.actions.extend(Refuse(request_id, error) for request_id in request_ids)

    def _release_claim(self, client: str) -> None:
        self._claims.pop(client, None)
        self._recalled.discard(client)
        if self._session:
            coordinator, epoch, incarnation = self._session
            self._context.send(ClaimRelease(epoch, incarnation, client), coordinator)

    def _decide_admission(self, request: AdmissionQuery) -> bool:
        """Return True once the request has its answer."""
        version = self._chain.version
        if self._context.now > request.deadline:
            cause = "the commit log" if request.needs_read else "this client's earlier step"
            seconds = self._context.timeouts.admission
            self._refuse_all([request.request_id], f"waited {seconds:g} s for {cause}")
            return True
        answer: AllowRead | Refuse = AllowRead(request.request_id, version)
        try:
            if version.number >= request.min_version and (client := self._check_step(request)):
                return self._admit_step(request, client)
        except CutlayerError as error:
            answer = Refuse(request.request_id, error)
        request.needs_read = True
        if request.read_number is None or version.number < request.read_number:
            return False
        if version.number < request.min_version:
            self._chain.alarm = (
                f"a client holds a receipt for version {request.min_version}, "
                f"but the latest committed version is {version.number}"
            )
            if may_span_recovery(version.number, request.min_version):
                self._chain.alarm += _RECOVERY_HINT
            return False
        self._context.actions.append(answer)
        return True

    def _check_step(self, request: AdmissionQuery) -> str | None:
        """Return the client's name if the request is a new step."""
        if request.identity is None:
            return None
        require_active_client(self._chain.version, request.identity)
        if self._follows_pending_steps(request, request.identity.name):
            return request.identity.name
        entry = self._chain.version.ledger.get(request.identity.name, EMPTY_ENTRY)
        is_new = request.step_id > 0 and is_new_step(
            entry, request.step_id, request.digest, request.was_acknowledged
        )
        return request.identity.name if is_new else None

    def _follows_pending_steps(self, request: AdmissionQuery, client: str) -> bool:
        last_step = next(reversed(self._pending_steps.get(client, {}).items()), None)
        return last_step == (request.previous_request_id, request.step_id - 1)

    def _admit_step(self, request: AdmissionQuery, client: str) -> bool:
        if self._session is None:
            return False
        if client in self._pending_steps and (
            client in self._recalled
            or len(self._pending_steps[client]) >= MAX_PENDING_STEPS
            or not self._follows_pending_steps(request, client)
        ):
            return False
        if client not in self._claims:
            if self._context.now >= request.claim_requested_at + self._context.timeouts.claim_retry:
                request.claim_requested_at = self._context.now
                coordinator, epoch, incarnation = self._session
                self._context.send(ClaimRequest(epoch, incarnation, client), coordinator)
            return False
        if self._chain.version.number < self._claims[client]:
            return False
        self._clients_by_request[request.request_id] = client
        self._pending_steps.setdefault(client, {})[request.request_id] = request.step_id
        self._uncomputed[request.request_id] = self._chain.version.number
        self._context.actions.append(AllowTraining(request.request_id, self._chain.version))
        return True

    def _start_read(self) -> None:
        """One swap of the record for itself serves every request that is waiting for a read."""
        if self._next_read_at is None or self._context.now < self._next_read_at:
            return
        readers = [
            request
            for request in self._waiting
            if request.needs_read and request.read_number is None
        ]

        def finish(result: CommitRecord | None) -> None:
            self._next_read_at = self._context.now + READ_RETRY_SECONDS * (result is None)
            for request in readers:
                request.read_number = None if result is None else result.number

        if readers:
            self._next_read_at = None
            self._chain.swap(self._chain.record, finish)
