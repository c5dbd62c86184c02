"""Renews a client's certificate. The registered key is the proof, so expiry is no obstacle."""

import asyncio
import copy
import dataclasses
import math
import time

import msgspec

from cutlayer.client.enrollment import parse_certificate_reply, write_identity
from cutlayer.client.state import StateDirectory
from cutlayer.deployment import certificates
from cutlayer.protocol.errors import AuthenticationError, CutlayerError
from cutlayer.protocol.operations import RenewalRequest
from cutlayer.transport.call import Call, logger
from cutlayer.transport.channel import Channel, create_caller_context
from cutlayer.transport.connection import MAX_MESSAGE_SIZE, Request
from cutlayer.transport.router import Router

_EARLY_RENEWAL_TIMEOUT_SECONDS = 2.0
_MAX_RETRY_SECONDS = 3600.0


class Renewal:
    """Keeps the TLS context of `router` on a valid certificate from `state`."""

    def __init__(self, state: StateDirectory, router: Router) -> None:
        self._state = state
        self._router = router
        self._retry_at = 0.0
        self._was_expired_after_attempt = False
        router.anonymous_context = create_caller_context(state.server_ca_file)
        self._load_identity()

    async def renew_if_due(self, call: Call) -> None:
        """Renew in the last third of the lifetime, or if a server's clock rejects the certificate.

        Raises AuthenticationError only if the present certificate is unusable.
        """
        if (server_index := self._router.rejecting_index) is not None:
            self._router.rejecting_index = None
            await self._replace_rejected_certificate(call, server_index)
            return
        if time.time() < self._renew_at:
            return
        has_newly_expired = self._is_expired() and not self._was_expired_after_attempt
        if time.monotonic() < self._retry_at and not has_newly_expired:
            return
        # Another process may have renewed the certificate.
        self._load_identity()
        if time.time() < self._renew_at:
            return
        is_expired = self._is_expired()
        try:
            async with asyncio.timeout(None if is_expired else _EARLY_RENEWAL_TIMEOUT_SECONDS):
                await self._renew_certificate(call)
        except (CutlayerError, OSError) as error:
            if is_expired:
                raise AuthenticationError(
                    f"cannot renew the expired certificate: {error}"
                ) from error
            logger.warning("cannot renew the certificate yet: %r", error)
        self._load_identity()
        # Without this limit, a clock that is months ahead would renew before every request.
        self._retry_at = time.monotonic() + min(self._lifetime / 10, _MAX_RETRY_SECONDS)
        self._was_expired_after_attempt = is_expired and self._is_expired()

    async def _replace_rejected_certificate(self, call: Call, server_index: int) -> None:
        reason = f"is expired or not yet valid by the clock of server {server_index}"
        logger.warning("the certificate %s; renewing it", reason)
        try:
            await self._renew_certificate(call, server_index)
        except (CutlayerError, OSError) as error:
            message = f"cannot renew the certificate, which {reason}: {error}"
            raise AuthenticationError(message) from error
        self._load_identity()

    def _is_expired(self) -> bool:
        return time.time() >= self._router.certificate_expires_at

    def _load_identity(self) -> None:
        state, router = self._state, self._router
        context = create_caller_context(state.server_ca_file, state.identity_file)
        router.options = dataclasses.replace(router.options, ssl_context=context)
        certificate = certificates.load_certificate(state.identity_file)
        self._name = certificates.get_subject_name(certificate)
        self._lifetime = certificates.get_lifetime(certificate)
        router.certificate_starts_at = certificate.not_valid_before_utc.timestamp()
        router.certificate_expires_at = certificate.not_valid_after_utc.timestamp()
        self._renew_at = router.certificate_expires_at - self._lifetime / 3

    async def _renew_certificate(self, call: Call, server_index: int | None = None) -> None:
        key = certificates.load_key(self._state.identity_file)
        body = RenewalRequest(self._name, certificates.create_certificate_request(key))
        headers = {"Content-Type": "application/json"}
        request = Request("POST", "/renew", msgspec.json.encode(body), headers, MAX_MESSAGE_SIZE)
        router = copy.copy(self._router)
        router.certificate_expires_at, router.anonymous_context = math.inf, None
        context = create_caller_context(self._state.server_ca_file)
        router.options = dataclasses.replace(router.options, ssl_context=context)
        channel = Channel(router)
        if server_index is not None:
            channel.move_to(server_index)
        try:
            # A renewal says nothing about whether the step of `call` was applied.
            certificate = await channel.send(
                request, lambda reply: parse_certificate_reply(reply, key), call, is_read_only=True
            )
        finally:
            await channel.close()
        await asyncio.to_thread(write_identity, self._state, key, certificate)
