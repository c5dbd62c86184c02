"""Finds an available server by racing staggered health probes."""

import asyncio
import contextlib
import dataclasses
import math
import ssl
import time
from collections import Counter
from collections.abc import Mapping, Sequence

import aiohttp

from cutlayer.protocol.api import HealthReply, Route
from cutlayer.protocol.errors import AuthenticationError, CutlayerError
from cutlayer.protocol.records import ServerAddress
from cutlayer.transport.call import Call, draw_uniform, generate_backoff_delays
from cutlayer.transport.connection import (
    CONNECTION_ERRORS,
    MAX_MESSAGE_SIZE,
    Connection,
    LinkOptions,
    Request,
    decode_message,
    describe_error,
)

_HEALTH_REQUEST = Request("GET", "/health", max_reply_size=MAX_MESSAGE_SIZE)
_HEDGE_DELAY_SECONDS = 0.3
_STAGGER_SECONDS = 0.06
_TICK_SECONDS = 0.015
_MAX_DELAY_FACTOR = 5.0
_TIMEOUT_TICK_SECONDS = 0.1
_UNAVAILABLE_PENALTY_SECONDS = 0.3
_WARNING_DELAY_SECONDS = 2.0
_MIN_WEIGHT = 1e-6
# About a second of retries, in which a server that accepts the certificate is found.
_DISCONNECTS_PER_CLOCK_CHECK = 8

# Short probes notice a healed link soon, and long ones complete on a congested link.
_PROBE_TIMEOUT_RANGE_SECONDS = (2.0, 8.0)


class CertificateValidityError(OSError):
    """A search found the caller's certificate expired or not yet valid. Renew it first."""


class Router:
    """The servers of one cluster. `addresses` overrides the routes' addresses by index.

    `probe_seconds` is the duration of the latest successful probe. If a server rejects the
    certificate, `anonymous_context` serves to read its clock, and `rejecting_index` is set if that
    time is outside the certificate's validity period.
    """

    def __init__(
        self,
        routes: Sequence[Route],
        options: LinkOptions,
        addresses: Mapping[int, ServerAddress] | None = None,
    ) -> None:
        self.routes = routes
        self.options = options
        self.certificate_starts_at = -math.inf
        self.certificate_expires_at = math.inf
        self.anonymous_context: ssl.SSLContext | None = None
        self.rejecting_index: int | None = None
        self.has_verified_server = False
        self.probe_seconds = 0.0
        self._addresses = addresses or {}

    def get_address(self, index: int) -> ServerAddress:
        return self._addresses.get(index, self.routes[index].address)

    def has_route(self, connection: Connection) -> bool:
        """A recovery can give a server another index, and shorten `routes`."""
        index = connection.index
        return index < len(self.routes) and self.get_address(index) == connection.address

    def shuffle_indexes(self) -> list[int]:
        """Return the server indexes; each is first with a probability that follows its weight."""

        def draw_key(index: int) -> float:
            return -math.log(1 - draw_uniform(0, 1)) / max(self.routes[index].weight, _MIN_WEIGHT)

        return sorted(range(len(self.routes)), key=draw_key)

    def schedule_probes(
        self, first: int | None = None, *, last: int | None = None
    ) -> dict[int, float]:
        """Return each server's start delay in seconds. Server `first` starts at once.

        The delays stretch while probes are slow. Otherwise every search on a congested network
        would start a handshake with every server.
        """
        factor = min(_MAX_DELAY_FACTOR, max(1.0, 2 * self.probe_seconds / _HEDGE_DELAY_SECONDS))
        indexes = sorted(self.shuffle_indexes(), key=lambda index: (index != first, index == last))
        hedge_delay = 0.0 if first is None else _HEDGE_DELAY_SECONDS
        return {
            index: 0.0 if index == first else factor * (hedge_delay + rank * _STAGGER_SECONDS)
            for rank, index in enumerate(indexes)
        }

    async def find_server(
        self, call: Call, delays: Mapping[int, float], *, requires_majority: bool = True
    ) -> Connection:
        """Probe until a server is available, and return the open connection of that probe.

        Raises AuthenticationError if no server has ever shown a certificate from the cluster's
        CA, and CertificateValidityError if this side's must be renewed.
        """
        race = _Race(self, call, requires_majority)
        probes = [asyncio.create_task(race.probe(index, delay)) for index, delay in delays.items()]
        warning = asyncio.get_running_loop().call_later(_WARNING_DELAY_SECONDS, call.warn_once)
        try:
            await race.is_over.wait()
            if isinstance(race.outcome, Connection):
                connection, race.outcome = race.outcome, None
                self.has_verified_server |= self.options.ssl_context is not False
                return connection
            assert race.outcome is not None
            raise race.outcome
        finally:
            warning.cancel()
            for probe in probes:
                probe.cancel()
            if isinstance(race.outcome, Connection):
                await race.outcome.close()


async def _sleep_in_ticks(seconds: float, tick_seconds: float = _TICK_SECONDS) -> None:
    """Sleep for at least one event loop iteration per tick.

    On a busy loop every probe is slow. Wall-clock timers would then start and abandon ever more
    handshakes, until none completes.
    """
    for _ in range(round(seconds / tick_seconds)):
        await asyncio.sleep(tick_seconds)


async def _request_health(connection: Connection) -> HealthReply:
    """Raises TimeoutError."""

    async def expire_timeout() -> None:
        await _sleep_in_ticks(draw_uniform(*_PROBE_TIMEOUT_RANGE_SECONDS), _TIMEOUT_TICK_SECONDS)
        timeout.reschedule(0)

    async with asyncio.timeout(None) as timeout:
        timer = asyncio.create_task(expire_timeout())
        try:
            reply = await connection.exchange(_HEALTH_REQUEST)
        finally:
            timer.cancel()
    return decode_message(reply.body, HealthReply)


class _Race:
    """The probes of one search. Each owns its connection unless that is the `outcome`."""

    def __init__(self, router: Router, call: Call, requires_majority: bool) -> None:
        self.outcome: Connection | Exception | None = None
        self.is_over = asyncio.Event()
        self._router = router
        self._call = call
        self._requires_majority = requires_majority
        self._untrusted_indexes: set[int] = set()
        self._disconnect_counts: Counter[int] = Counter()

    async def probe(self, index: int, delay: float) -> None:
        """Poll server `index`, starting after `delay` seconds."""
        await _sleep_in_ticks(delay)
        async with contextlib.AsyncExitStack() as cleanup:
            try:
                connection = Connection(
                    index, self._router.get_address(index), self._router.options
                )
                cleanup.push_async_callback(connection.close)
                await self._poll_health(connection)
            except Exception as error:
                self._set_outcome(error)
            else:
                if self._set_outcome(connection):
                    cleanup.pop_all()

    def _set_outcome(self, outcome: Connection | Exception) -> bool:
        """Return whether `outcome` is the first."""
        if self.is_over.is_set():
            return False
        self.outcome = outcome
        self.is_over.set()
        return True

    async def _poll_health(self, connection: Connection) -> None:
        for delay in generate_backoff_delays():
            started_at = time.monotonic()
            try:
                if (health := await _request_health(connection)).available:
                    self._router.probe_seconds = time.monotonic() - started_at
                    return
                if not self._requires_majority:
                    await asyncio.sleep(_UNAVAILABLE_PENALTY_SECONDS)
                    return
                self._record_failure(connection, health.problem or "it is unavailable")
                self._call.warn_once()
            except TimeoutError:
                self._record_failure(connection, "no answer")
                continue
            except (*CONNECTION_ERRORS, CutlayerError) as error:
                self._record_failure(connection, describe_error(error))
                await self._check_certificates(connection, error)
            await asyncio.sleep(delay)

    def _record_failure(self, connection: Connection, reason: str) -> None:
        self._call.failures_by_server[str(connection.address)] = reason

    async def _check_certificates(self, connection: Connection, error: Exception) -> None:
        if isinstance(error, aiohttp.ClientConnectorCertificateError):
            self._untrusted_indexes.add(connection.index)
            # Later on, foreign certificates are an outage: a captive portal of a failed link.
            is_first_search = not self._router.has_verified_server
            if is_first_search and len(self._untrusted_indexes) == len(self._router.routes):
                raise AuthenticationError(
                    "no server has a valid certificate from this cluster's CA; check the clock, "
                    f"and that no proxy intercepts TLS ({self._call.describe_failures()})"
                ) from error
        # In TLS 1.3 a server rejects a certificate by disconnecting after the handshake.
        elif not isinstance(error, aiohttp.ClientConnectorError):
            if time.time() > self._router.certificate_expires_at:
                raise CertificateValidityError("the certificate has expired") from error
            self._disconnect_counts[connection.index] += 1
            if self._disconnect_counts[connection.index] % _DISCONNECTS_PER_CLOCK_CHECK == 0:
                await self._check_server_clock(connection.index)

    async def _check_server_clock(self, index: int) -> None:
        """Raise CertificateValidityError if the certificate is invalid by that server's clock."""
        router = self._router
        if router.anonymous_context is None:
            return
        options = dataclasses.replace(router.options, ssl_context=router.anonymous_context)
        connection = Connection(index, router.get_address(index), options)
        try:
            health = await _request_health(connection)
        except (*CONNECTION_ERRORS, CutlayerError):
            return
        finally:
            await connection.close()
        if not router.certificate_starts_at <= health.time < router.certificate_expires_at:
            router.rejecting_index = index
            reason = f"the certificate is not valid at this server's time, {health.time:.0f}"
            self._record_failure(connection, reason)
            raise CertificateValidityError(reason)
