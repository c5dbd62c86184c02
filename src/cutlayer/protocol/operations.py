"""Messages of the operator's requests. See docs/operations.md.

`seen_version` is a version that the admin saw before it sent the request. The request changes
nothing that a later version has changed. A retry therefore applies at most once, and a server
that was paused with a copy of the request cannot undo later work.
"""

from typing import Annotated, Literal

import msgspec

from cutlayer.protocol.records import ClientName, InvitationRecord, ServerAddress
from cutlayer.system.buffers import Buffer

VersionNumber = Annotated[int, msgspec.Meta(ge=0, lt=2**63 - 1)]
"""JSON integers are unbounded, and the nodes' MessagePack holds 64 bits."""


class ClientStateRequest(msgspec.Struct, frozen=True):
    """Body of POST /v1/admin/client-state."""

    name: ClientName
    state: Literal["active", "suspended"]
    seen_version: VersionNumber


class InvitationsReply(msgspec.Struct, frozen=True):
    """Reply to GET /v1/admin/invitations."""

    invitations: list[InvitationRecord]


class RevokeRequest(msgspec.Struct, frozen=True):
    """Body of POST /v1/admin/revoke. It fails if the client changed after `seen_version`.

    It leaves the invitations of later versions open.
    """

    name: ClientName
    seen_version: VersionNumber | None = None


class ServerAddressRequest(msgspec.Struct, frozen=True):
    """Body of POST /v1/admin/server-address."""

    index: Annotated[int, msgspec.Meta(ge=0)]
    address: ServerAddress
    seen_version: VersionNumber


class GenerationsReply(msgspec.Struct, frozen=True):
    """Reply of GET /v1/admin/server-generations: each server's highest known generation.

    Versions below `min_version` are from before the latest recovery.
    """

    generations: list[int]
    min_server_generation: int | msgspec.UnsetType = msgspec.UNSET
    min_version: int = 0


class RestoreRequest(msgspec.Struct, frozen=True):
    """Body of POST /v1/admin/restore, in MessagePack. `backup` is from GET /v1/admin/backup."""

    backup: Buffer
    seen_version: VersionNumber


class RestoreReply(msgspec.Struct, frozen=True):
    """`version` is the first with the tail of `backup_version`. `warnings` are about releases."""

    backup_version: int
    version: int
    warnings: tuple[str, ...] = ()


class RenewalRequest(msgspec.Struct, frozen=True):
    """Body of POST /v1/renew. The client's registered key must have signed the request."""

    name: ClientName
    certificate_request: str
