"""The records that a version holds about clients and servers. Times are Unix seconds.

With `gc=False` entries, the garbage collector skips the tables that every version copies.
"""

from typing import Annotated, Literal

import msgspec

from cutlayer.protocol.errors import AuthenticationError

ClientName = Annotated[str, msgspec.Meta(min_length=1, max_length=64)]
ClientState = Literal["active", "suspended", "left"]
Role = Literal["anonymous", "client", "admin"]

MAX_PENDING_STEPS = 64
"""How many of a client's latest steps the ledger can tell from another payload."""
SHORT_DIGEST_SIZE = 8


class Identity(msgspec.Struct, frozen=True):
    """Who sent a request, as its TLS certificate proves."""

    role: Role
    name: str = ""
    key_fingerprint: str = ""


class ClientRecord(msgspec.Struct, frozen=True, gc=False, forbid_unknown_fields=True):
    """A registry entry. The state "left" is the tombstone, and is final.

    `suspension_reason` is set while the servers themselves keep the client suspended.
    """

    state: ClientState
    key_fingerprint: str
    changed_at: float
    certificate_expires_at: float = 0.0
    invitation_digest: str = ""
    changed_version: int = 0
    suspension_reason: str | msgspec.UnsetType = msgspec.UNSET
    key_version: int | msgspec.UnsetType = msgspec.UNSET  # The version of its latest join.
    state_version: int | msgspec.UnsetType = msgspec.UNSET  # Of its latest change of state, or 0.

    def get_key_version(self) -> int:
        """Return `key_version` or, if that is unset, its upper bound `changed_version`."""
        return self.changed_version if self.key_version is msgspec.UNSET else self.key_version

    def get_state_version(self) -> int:
        """Return `state_version` or, if that is unset, its upper bound `changed_version`."""
        return self.changed_version if self.state_version is msgspec.UNSET else self.state_version


class InvitationRecord(msgspec.Struct, frozen=True, gc=False, forbid_unknown_fields=True):
    """An unredeemed invitation, which `version` stored under the digest of its secret."""

    name: str
    expires_at: float
    replaces_key: bool = False
    version: int | msgspec.UnsetType = msgspec.UNSET


class InputScaling(
    msgspec.Struct, frozen=True, gc=False, array_like=True, forbid_unknown_fields=True
):
    """The map from a client's activations to the input of a tail with frozen statistics.

    Attributes:
        gain: multiplies the activations.
        channels: empty, or float32 values to subtract from the channels, followed by their gains.
            Only release 0.4.0 fitted these.
        expected_rms: the root mean square of an input that fits the statistics; 0 if unknown.
        mismatch_row_count: the rows of the latest consecutive batches that this did not suit.
    """

    gain: float = 1.0
    channels: bytes = b""
    expected_rms: float = 0.0
    mismatch_row_count: int = 0

    @property
    def is_identity(self) -> bool:
        return self.gain == 1 and not self.channels


class ReplacedOffsets(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A client's last offsets before `restore`, for the versions that it has rolled back."""

    restore: "Restore"
    fitted_offsets: tuple[float, ...]


def find_replaced_offsets(
    replaced_offsets: tuple[ReplacedOffsets, ...], version_number: int
) -> ReplacedOffsets | None:
    return next(
        (each for each in replaced_offsets if each.restore.has_rolled_back(version_number)), None
    )


class LedgerEntry(msgspec.Struct, frozen=True, gc=False, forbid_unknown_fields=True):
    """A client's last merged step, and totals over all its steps.

    `batch_index` is the number of batches of all clients merged up to that step. `recent_digests`
    joins the short digests of the latest steps, oldest first; in a delta, only of that round's.
    `recent_counts` is described in `model/label_shift.py`.
    """

    step_id: int = 0
    digest: bytes = b""
    label_counts: tuple[int, ...] = ()
    batch_index: int = 0
    sample_count: int = 0
    clipped_count: int = 0
    loss: float = 0.0
    seen_at: float = 0.0
    recent_digests: bytes = b""
    input_scaling: InputScaling | None = None
    fitted_offsets: tuple[float, ...] | msgspec.UnsetType = msgspec.UNSET
    recent_counts: tuple[float, ...] | msgspec.UnsetType = msgspec.UNSET
    replaced_offsets: tuple[ReplacedOffsets, ...] | msgspec.UnsetType = msgspec.UNSET

    def get_fitted_offsets(self) -> tuple[float, ...]:
        return self.fitted_offsets or ()

    def get_short_digests(self) -> bytes:
        """An entry of stored format 1 has the last step's digest only."""
        return self.recent_digests or self.digest[:SHORT_DIGEST_SIZE]


def find_short_digest(short_digests: bytes, last_step_id: int, step_id: int) -> bytes | None:
    """Return the digest of `step_id` among those that end at `last_step_id`, if it is one."""
    start = len(short_digests) - (last_step_id - step_id + 1) * SHORT_DIGEST_SIZE
    if start < 0 or step_id > last_step_id:
        return None
    return short_digests[start : start + SHORT_DIGEST_SIZE]


class Restore(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Version `number` took the tail of version `backup_number`."""

    backup_number: int
    number: int

    def has_rolled_back(self, version_number: int) -> bool:
        """`version_number` 0 stands for an unknown version before this restore."""
        return version_number < self.number and not 0 < version_number <= self.backup_number


class Recovery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The cluster was rebuilt at version `number`, from a backup with `batch_count` batches.

    The versions between `backup_number` and `number` are lost, and their step IDs are used again.
    `erasure_times` say by client when the lost cluster had made its keys unrecoverable.
    """

    backup_number: int
    number: int
    batch_count: int
    erasure_times: dict[str, float] = {}


class ServerAddress(msgspec.Struct, frozen=True):
    """The advertised address of a server. It uses `port` to `port + 3`."""

    host: str
    port: int

    def __str__(self) -> str:
        return f"[{self.host}]:{self.port}" if ":" in self.host else f"{self.host}:{self.port}"

    @property
    def peer_port(self) -> int:
        return self.port + 1

    @property
    def etcd_client_port(self) -> int:
        return self.port + 2

    @property
    def etcd_peer_port(self) -> int:
        return self.port + 3


def require_role(identity: Identity, role: Role) -> None:
    if role not in ("anonymous", identity.role):
        raise AuthenticationError(
            f"this request needs a certificate of role {role!r}; the caller is {identity.role!r}"
        )
