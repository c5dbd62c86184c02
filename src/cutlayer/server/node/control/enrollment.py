"""Invitations, joins, certificate renewals and a client's session."""

from msgspec.structs import asdict, replace

from cutlayer.deployment.certificates import get_request_fingerprint
from cutlayer.protocol import api
from cutlayer.protocol.errors import AuthenticationError, InvalidRequestError
from cutlayer.protocol.formats.layout import has_features_last
from cutlayer.protocol.invitation import check_client_name, digest_secret
from cutlayer.protocol.operations import RenewalRequest
from cutlayer.protocol.records import Identity, InvitationRecord
from cutlayer.protocol.settings import REQUIRED_SESSION_NAMES, describe_table
from cutlayer.server.node.node import Node
from cutlayer.server.node.replication.clock import TimeBounds
from cutlayer.server.node.steps.receipts import create_receipt
from cutlayer.state.ledger import EMPTY_ENTRY, authenticate_client, find_reference_scaling
from cutlayer.state.registry import Enroll, Invite, RenewCertificate
from cutlayer.state.task_state import omit_below_level_3
from cutlayer.state.version import Version

_CLOCK_TOLERANCE_SECONDS = 60.0


class Enrollment:
    def __init__(self, node: Node) -> None:
        self._node = node
        node.api.add_route("GET", "/ca", "anonymous", self._get_ca)
        node.api.add_route("POST", "/join", "anonymous", self._handle_join, api.JoinRequest)
        node.api.add_route("POST", "/renew", "anonymous", self._renew_certificate, RenewalRequest)
        node.api.add_route("GET", "/session", "client", self._get_session)
        node.api.add_route(
            "POST", "/admin/invite", "admin", self._add_invitations, api.InviteRequest
        )

    async def _get_ca(self, identity: Identity, body: bytes) -> bytes:
        return self._node.directory.server_ca_file.read_bytes()

    async def _add_invitations(
        self, identity: Identity, request: api.InviteRequest
    ) -> api.InviteReply:
        version, bounds = await self._node.driver.read(), await self._node.clock.fetch_bounds()
        tolerance = max(_CLOCK_TOLERANCE_SECONDS, request.lifetime_seconds / 10)
        if bounds.uncertainty_seconds > tolerance:
            raise bounds.create_error()
        now = bounds.earliest
        self._check_invited_names(version, request)
        invitations = {
            digest: InvitationRecord(name, now + request.lifetime_seconds, request.replaces_key)
            for name, digest in request.secret_digests.items()
        }
        seen_version = omit_below_level_3(request.seen_version, version.feature_level)
        version = await self._node.driver.submit(Invite(invitations, now, seen_version))
        # A join or a leave that committed meanwhile makes an invitation unusable.
        self._check_invited_names(version, request)
        for digest, invitation in invitations.items():
            if digest not in version.invitations:
                raise InvalidRequestError(
                    f"an invitation for {invitation.name!r} was revoked, was used or expired "
                    "during this request; try again"
                )
        return api.InviteReply(version.servers)

    @staticmethod
    def _check_invited_names(version: Version, request: api.InviteRequest) -> None:
        for name in request.secret_digests:
            check_client_name(name)
            record = version.clients.get(name)
            if record and record.state == "left":
                raise InvalidRequestError(f"client {name!r} has left; invite it under a new name")
            if record and not request.replaces_key:
                raise InvalidRequestError(
                    f"client {name!r} has already joined; use another name, or --replace-key"
                )
            if request.replaces_key and not record:
                raise InvalidRequestError(f"client {name!r} has not joined; invite it instead")

    async def _handle_join(
        self, identity: Identity, request: api.JoinRequest
    ) -> api.CertificateReply:
        """Redeem an invitation. Repeating it with the same key gives a certificate again."""
        driver = self._node.driver
        fingerprint = get_request_fingerprint(request.certificate_request)
        digest = digest_secret(request.secret)
        version = driver.version if digest in driver.version.invitations else await driver.read()
        bounds = await self._node.clock.fetch_bounds()
        if invitation := version.invitations.get(digest):
            if invitation.expires_at <= bounds.earliest:
                raise AuthenticationError("the invitation has expired; ask for a new one")
            if invitation.expires_at + _CLOCK_TOLERANCE_SECONDS < bounds.latest:
                raise bounds.create_error()
            name = invitation.name
            certificate, expiry = self._issue_certificate(name, request.certificate_request, bounds)
            version = await driver.submit(Enroll(digest, fingerprint, expiry, bounds.earliest))
        else:
            clients = version.clients.items()
            name = next((name for name, each in clients if each.invitation_digest == digest), "")
            certificate = ""
        record = version.clients.get(name)
        if not record or record.state == "left" or record.key_fingerprint != fingerprint:
            raise AuthenticationError(
                "the invitation was already used, has expired or was revoked; ask for a new one"
            )
        if not certificate:
            certificate, _ = self._issue_certificate(name, request.certificate_request, bounds)
        return api.CertificateReply(name, certificate)

    async def _renew_certificate(
        self, identity: Identity, request: RenewalRequest
    ) -> api.CertificateReply:
        """Certify the registered key again, in any state: a leave's receipt needs it too."""
        driver, name = self._node.driver, request.name
        fingerprint = get_request_fingerprint(request.certificate_request)
        record = authenticate_client(await driver.read(), Identity("client", name, fingerprint))
        bounds = await self._node.clock.fetch_bounds()
        certificate, expiry = self._issue_certificate(name, request.certificate_request, bounds)
        if record.state != "left":
            await driver.submit(RenewCertificate(name, fingerprint, expiry))
        return api.CertificateReply(name, certificate)

    def _issue_certificate(self, name: str, request: str, bounds: TimeBounds) -> tuple[str, float]:
        """The certificate has its whole lifetime whichever bound is right."""
        return self._node.directory.issue_client_certificate(
            name, request, bounds.earliest, bounds.uncertainty_seconds
        )

    async def _get_session(self, identity: Identity, body: bytes) -> dict[str, object]:
        node = self._node
        version = await node.driver.read()
        record = authenticate_client(version, identity)
        entry = version.ledger.get(identity.name, EMPTY_ENTRY)
        scaling = entry.input_scaling if entry.step_id else find_reference_scaling(version.ledger)
        weights = node.get_routing_weights()
        reply = api.SessionReply(
            name=identity.name,
            state=record.state,
            last_step_id=entry.step_id,
            recent_digests=entry.get_short_digests().hex(),
            label_counts=entry.label_counts,
            fitted_offsets=entry.get_fitted_offsets(),
            replaced_offsets=entry.replaced_offsets or (),
            sample_count=entry.sample_count,
            version=version.number,
            receipt=create_receipt(node.directory.receipt_key, version.number),
            routes=tuple(map(api.Route, version.servers, weights)),
            servers_revision=version.servers_revision,
            task=node.task.task,
            clinic=node.task.clinic,
            failure_timeout_seconds=node.directory.config.failure_timeout_seconds,
            public_files=node.local_task.code.get_public_files(),
            input_gain=scaling.gain if scaling else 1.0,
            input_channels=scaling.channels if scaling else b"",
            releases=version.get_releases().confirmed,
            last_batch_index=entry.batch_index,
            recovery_number=version.recovery_number,
            recovery_numbers=tuple(each.number for each in version.recoveries or ()),
        )
        tables = {"task": describe_table(reply.task), "clinic": describe_table(reply.clinic)}
        # The "int4" of 0.4.0 has no error bound, and was measured on the reference model only.
        # A client of 0.3.0 refuses the key that turns it off, like every other optional key.
        is_reference = reply.task.tail == "cutlayer.reference.model:build_tail"
        has_optional_keys = not {*tables["task"], *tables["clinic"]} <= {*REQUIRED_SESSION_NAMES}
        if reply.clinic.wire_format == "int4" and (
            has_features_last(reply.task.activation_shape)
            or (has_optional_keys and not is_reference)
        ):
            reply = replace(reply, wire_format="int4")
            tables["clinic"]["wire_format"] = "bfloat16"
        return asdict(reply) | tables
