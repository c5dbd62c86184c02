"""Connects to other servers by name, without waiting for a name that has resolved before.

An event loop's lookups share a few threads and cannot be cancelled, so a name that gets no answer
would delay all others. Here each name has at most one lookup in flight, in its own thread.
"""

import asyncio
import functools
import ipaddress
import logging
import math
import socket
import threading
import time
from concurrent.futures import Future

import aiohappyeyeballs

REFRESH_SECONDS = 1.0
_NEXT_ADDRESS_DELAY_SECONDS = 0.1

logger = logging.getLogger(__name__)


class _HostLookup:
    """The latest addresses of one name. A failed lookup keeps the previous ones."""

    def __init__(self, host: str) -> None:
        self._host = host
        self._addresses: list[str] = []
        self._error_text = ""
        self._lookup: Future[None] | None = None
        self._finished_at = -math.inf

    async def get_addresses(self) -> list[str]:
        is_stale = time.monotonic() - self._finished_at >= REFRESH_SECONDS
        if self._lookup is None or (self._lookup.done() and is_stale):
            self._lookup = Future()
            self._lookup.set_running_or_notify_cancel()  # A caller's timeout must not cancel it.
            threading.Thread(target=self._run_lookup, args=[self._lookup], daemon=True).start()
        if not self._addresses:
            await asyncio.wrap_future(self._lookup)
        if not self._addresses:
            raise socket.gaierror(socket.EAI_FAIL, self._error_text)
        return self._addresses

    def _run_lookup(self, lookup: Future[None]) -> None:
        try:
            answers = socket.getaddrinfo(self._host, None, type=socket.SOCK_STREAM)
            self._addresses, self._error_text = [str(answer[4][0]) for answer in answers], ""
        except OSError as error:
            if not self._error_text:
                logger.warning("cannot resolve %s: %s", self._host, error)
            self._error_text = f"cannot resolve {self._host}: {error}"
        finally:
            self._finished_at = time.monotonic()
            lookup.set_result(None)


_get_lookup = functools.cache(_HostLookup)


async def resolve_host(host: str) -> list[str]:
    """Return the last known IP addresses of `host`, and refresh them. Raises OSError."""
    return await _get_lookup(host).get_addresses() if is_host_name(host) else [host]


def is_host_name(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return True
    return False


def get_address_family(address: str) -> socket.AddressFamily:
    return socket.AF_INET6 if ":" in address else socket.AF_INET


async def connect_socket(host: str, port: int, timeout: float | None = None) -> socket.socket:
    """Connect to the first address of `host` that accepts. `timeout` excludes the lookup."""
    candidates = [
        (get_address_family(address), socket.SOCK_STREAM, socket.IPPROTO_TCP, "", (address, port))
        for address in await resolve_host(host)
    ]
    async with asyncio.timeout(timeout):
        return await aiohappyeyeballs.start_connection(
            candidates, happy_eyeballs_delay=_NEXT_ADDRESS_DELAY_SECONDS
        )
