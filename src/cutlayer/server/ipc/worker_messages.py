"""Messages between a node and its workers. They arrive in order, and a request has one ID."""

import msgspec

from cutlayer.protocol.errors import ErrorReply
from cutlayer.protocol.records import Identity, InputScaling, LedgerEntry, Restore
from cutlayer.protocol.scores import CacheEvaluation
from cutlayer.protocol.task import Task
from cutlayer.state.ledger import Step
from cutlayer.system.buffers import Buffer


class _WorkerMessage(msgspec.Struct, frozen=True, tag=True):
    pass


class WorkerOptions(msgspec.Struct, frozen=True):
    """What a worker starts from. The node sends it the descriptors."""

    server_directory: str
    data_directory: str
    device: str
    first_request_id: int
    channel_descriptor: int
    connections_descriptor: int
    weights_descriptor: int
    slots_descriptor: int
    cache_inbox_descriptor: int


class Load(msgspec.Struct):
    """A worker's computed rows since its last report, and the clients in its queue now.

    Its clients would have sent `demanded_row_count` rows if none of their batches had waited.
    """

    row_count: int = 0
    demanded_row_count: float = 0.0
    queued_clients: set[str] = msgspec.field(default_factory=set)


class Alive(_WorkerMessage, frozen=True):
    """Sent five times a second by a worker that is ready.

    `clients` have begun a request with batches since the last message. `tail_problem` says how the
    worker's tail differs from its export, if it does. It `has_unsent_rows` while it holds rows that
    a client's quota lacks. An overdue computation has used no CPU time for `blocked_seconds`.
    """

    request_count: int
    stage_seconds: dict[str, list[float]]
    is_overdue: bool
    clients: set[str]
    load: Load
    tail_problem: str = ""
    has_unsent_rows: bool = False
    blocked_seconds: float = 0.0


class AdmissionRequest(_WorkerMessage, frozen=True):
    request_id: int
    identity: Identity
    step_id: int
    digest: bytes
    receipt: str
    row_count: int
    was_acknowledged: bool = False
    previous_request_id: int | None = None
    waited_seconds: float = 0.0  # In the worker so far, except for the upload.


class Computed(_WorkerMessage, frozen=True):
    """The sum of the gradients of `steps` is in the slot `slot_index`, until they are answered."""

    slot_index: int
    steps: dict[int, Step]


class Abandoned(_WorkerMessage, frozen=True):
    request_id: int


class Evaluated(_WorkerMessage, frozen=True):
    evaluation: CacheEvaluation


class HarmDetected(_WorkerMessage, frozen=True):
    """The labels of `client` harm the other clients, by evidence from `seen_version` or later."""

    client: str
    seen_version: int
    reason: str
    has_random_labels: bool


class ControlRequest(_WorkerMessage, frozen=True):
    request_id: int
    identity: Identity
    method: str
    path: str
    body: Buffer
    receipt: str
    resumed_etag: str = ""
    offset: int = 0
    download_id: str = ""


class Admitted(_WorkerMessage, frozen=True):
    """The batch trains if `is_new`; otherwise it is answered from committed weights."""

    request_id: int
    is_new: bool
    entry: LedgerEntry
    move_to: int | None
    reference_scaling: InputScaling | None = None  # Only if `entry` has no scaling.
    can_store_offsets: bool = False
    can_store_recent_counts: bool = False
    unshared_classes: tuple[int, ...] = ()


class Failed(_WorkerMessage, frozen=True):
    request_id: int
    error: ErrorReply


class WeightsRef(msgspec.Struct, frozen=True):
    """An array in the shared ring of weights."""

    sequence: int


class NewVersion(_WorkerMessage, frozen=True):
    """A committed version. It is the first to include the steps `request_ids`."""

    number: int
    receipt: str
    servers_revision: int
    batch_count: int
    sample_count: int
    weights: WeightsRef
    training_weights: WeightsRef
    request_ids: tuple[int, ...] = ()
    restores: tuple[Restore, ...] = ()


class TaskUpdate(_WorkerMessage, frozen=True):
    """The node's task. It is a worker's first message, and is sent again when it changes."""

    task: Task
    code_digest: str


class NodeStatus(_WorkerMessage, frozen=True):
    """Sent ten times a second. `unavailable_reason` is empty while the node admits batches."""

    unavailable_reason: str
    inactive_clients: frozenset[str]


class ScoringShard(_WorkerMessage, frozen=True):
    """Sent once a second. The worker scores these clients, initially in this order."""

    clients: list[str]


class RetireWorker(_WorkerMessage, frozen=True):
    """A successor takes the new connections. Finish the requests in progress, and exit."""


class ControlReply(_WorkerMessage, frozen=True):
    request_id: int
    content_type: str
    body: Buffer
    etag: str = ""
    offset: int = 0


ToNode = Alive | AdmissionRequest | Computed | Abandoned | ControlRequest | Evaluated | HarmDetected
ToWorker = (
    Admitted
    | Failed
    | NewVersion
    | ControlReply
    | RetireWorker
    | TaskUpdate
    | NodeStatus
    | ScoringShard
)
