"""What a client knows of its cluster: routes, the highest version and its last step."""

import asyncio
import contextlib
from collections.abc import Mapping

from msgspec.structs import replace

from cutlayer.client.renewal import Renewal
from cutlayer.client.state import ClientConfig, Observation, StateDirectory
from cutlayer.client.steps.acknowledged import store_session_digests
from cutlayer.protocol.api import RECEIPT_HEADER, BatchResult, Route, SessionReply
from cutlayer.protocol.cache_records import ErasureReport
from cutlayer.protocol.errors import CutlayerError
from cutlayer.protocol.records import ServerAddress
from cutlayer.transport.call import Call, logger
from cutlayer.transport.channel import Channel
from cutlayer.transport.connection import (
    BadReplyError,
    LinkOptions,
    Reply,
    Request,
    WrongServerError,
    decode_message,
)
from cutlayer.transport.router import Router

_MAX_RECEIPT_LENGTH = 1024


class Session:
    """Keeps `channel` and the state directory up to date. Hold `channel.lock` around requests."""

    def __init__(
        self, state: StateDirectory, link: LinkOptions, addresses: Mapping[int, ServerAddress]
    ) -> None:
        self.state = state
        self.config = state.read_config()
        self.reply: SessionReply | None = None
        self.last_step_id = 0
        self._observation = state.read_observation()
        self.servers_revision = 0
        weights = dict(enumerate(self._observation.weights))
        routes = [
            Route(address, weights.get(index, 1.0))
            for index, address in enumerate(self.config.servers)
        ]
        router = Router(routes, link, addresses)
        self.channel = Channel(router, Renewal(state, router).renew_if_due)

    @property
    def version(self) -> int:
        return self._observation.version

    @property
    def is_reply_outdated(self) -> bool:
        """Whether a server's address has changed since `reply`."""
        return self.reply is not None and self.servers_revision > self.reply.servers_revision

    def get_receipt_headers(self) -> dict[str, str]:
        receipt = self._observation.receipt
        return {RECEIPT_HEADER: receipt} if receipt else {}

    def observe_version(self, version: int, receipt: str) -> None:
        """Store a reply's version. Raises BadReplyError if it goes backward."""
        if version < self.version:
            raise WrongServerError(f"the reply has version {version}; already saw {self.version}")
        if len(receipt) > _MAX_RECEIPT_LENGTH or not (receipt.isascii() and receipt.isprintable()):
            raise BadReplyError("the reply's receipt is not a valid header value")
        weights = tuple(route.weight for route in self.channel.router.routes)
        self._observation = Observation(version=version, receipt=receipt, weights=weights)
        # Another process of this state directory may have seen a higher version.
        if version >= self.state.read_observation().version:
            self.state.write_observation(self._observation)

    def observe_result(self, result: BatchResult) -> None:
        self.last_step_id = max(self.last_step_id, result.step_id, result.last_step_id)
        self.servers_revision = result.servers_revision
        if result.move_to is not None:
            self.channel.move_to(result.move_to)

    async def get_reply(self, call: Call) -> SessionReply:
        """Return the last session reply, unless it is outdated or the client has left."""
        if self.reply is None or self.is_reply_outdated or self._reload_config().has_left:
            return await self.refresh(call)
        return self.reply

    async def refresh(self, call: Call) -> SessionReply:
        request = Request("GET", "/session", headers=self.get_receipt_headers())
        reply = await self.channel.send(request, self._parse_reply, call, is_read_only=True)
        if self._reload_config().has_left and reply.state != "left":
            # The cluster was recovered from a backup that precedes the leave.
            request = Request("POST", "/leave")
            await self.channel.send(request, lambda _: None, call, is_read_only=True)
            return await self.refresh(call)
        try:
            store_session_digests(self.state.acknowledged_file, reply)
        except OSError as error:
            logger.warning("cannot update %s: %s", self.state.acknowledged_file, error)
        self.reply = reply
        self.last_step_id = reply.last_step_id
        self.servers_revision = reply.servers_revision
        self.channel.router.routes = reply.routes
        self.channel.min_silence_seconds = reply.failure_timeout_seconds
        servers = tuple(route.address for route in reply.routes)
        config = self._reload_config()
        has_left = config.has_left or reply.state == "left"
        await self._store_config(replace(config, servers=servers, has_left=has_left))
        return reply

    async def leave(self, timeout: float | None) -> ErasureReport:
        """Retry until the cache keys are unrecoverable, and record the leave in `state`.

        Repeating the call is safe. It takes `channel.lock`.
        """
        report = await self.channel.call("POST", "/leave", None, ErasureReport, timeout)
        async with self.channel.lock:
            self.reply = None
            await self._store_config(replace(self._reload_config(), has_left=True))
        return report

    def _reload_config(self) -> ClientConfig:
        """Another process may have recorded a leave in the state directory."""
        if not self.config.has_left:
            with contextlib.suppress(CutlayerError, OSError):
                self.config = replace(self.config, has_left=self.state.read_config().has_left)
        return self.config

    async def _store_config(self, config: ClientConfig) -> None:
        if config != self.config:
            self.config = config
            try:
                await asyncio.to_thread(self.state.write_config, config)
            except OSError as error:
                logger.warning("cannot update %s: %s", self.state.config_file, error)

    def _parse_reply(self, reply: Reply) -> SessionReply:
        session = decode_message(reply.body, SessionReply)
        if not session.routes:
            raise BadReplyError("the session has no routes")
        self.observe_version(session.version, session.receipt)
        return session
