"""Replicates the history outside the commit protocol, and erases the clients that have left.

A new point goes to every connected peer. Each server also polls its next peer for what it missed.
"""

import asyncio
import contextlib
import logging
import secrets
import sqlite3
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

import msgspec

from cutlayer.protocol.errors import CutlayerError, UnavailableError
from cutlayer.protocol.quality import ClientQuality
from cutlayer.server.node.node import Node
from cutlayer.storage.history import (
    FILE_NAME,
    NETWORK,
    HistoryPoint,
    HistoryStore,
    is_damage_error,
    mark_history_damaged,
)

POLL_SECONDS = 2.0
SYNC_SECONDS = 10.0
DOWNSAMPLE_SECONDS = 600.0
PAGE_POINT_COUNT = 1000
SLICE_CLIENT_COUNT = 200
PUSH_TIMEOUT_SECONDS = 0.5
PULL_TIMEOUT_SECONDS = 2.0

_Result = TypeVar("_Result")

logger = logging.getLogger(__name__)


class _PullPosition(msgspec.Struct, frozen=True):
    """IDs are comparable only within one `incarnation`, since a disk can be lost or restored."""

    incarnation: int = 0
    last_id: int = 0


class HistoryReplica:
    """`reports` has each client's latest report. It is replaced, never modified.

    `problem` says why the file cannot be used, and is empty if it can.
    """

    def __init__(self, node: Node) -> None:
        self.reports: dict[str, ClientQuality] = {}
        self.problem = ""
        self._node = node
        self._executor = ThreadPoolExecutor(1, "history")
        self._store: HistoryStore | None = None
        self._incarnation = 0
        self._positions: dict[int, _PullPosition] = {}
        self._left_clients: frozenset[str] = frozenset()
        self._registry: object = None
        self._pull_lock = asyncio.Lock()
        node.peers.register("history_push", self._answer_push)
        node.peers.register("history_pull", self._answer_pull)

    async def run(self) -> None:
        """A failure of the history leaves training alone."""
        sync_at = downsample_at = 0.0
        while True:
            now = time.monotonic()
            with contextlib.suppress(UnavailableError):
                await self.call_store(lambda store: None)  # It erases the clients that have left.
                await self.pull_points()
                if now >= downsample_at and await self._downsample_points():
                    downsample_at = now + DOWNSAMPLE_SECONDS
                if now >= sync_at:
                    sync_at = now + SYNC_SECONDS
                    await self.call_store(HistoryStore.sync_file)
                self.problem = ""
            await asyncio.sleep(POLL_SECONDS)

    async def call_store(self, function: Callable[[HistoryStore], _Result]) -> _Result:
        """Run `function` in the store's thread, after any erasure. Raises UnavailableError."""
        if (clients := self._node.driver.version.clients) is not self._registry:
            self._registry = clients
            self._left_clients = frozenset(
                name for name, record in clients.items() if record.state == "left"
            )
        loop = asyncio.get_running_loop()
        return await loop.run_in_executor(self._executor, self._call_in_thread, function)

    async def map_clients(
        self,
        method: Callable[[HistoryStore, Sequence[str], float], _Result],
        clients: Sequence[str],
        now: float,
    ) -> list[_Result]:
        """Call `method` on slices of `clients`, so that no report waits for all."""

        async def call_on_slice(start: int) -> _Result:
            names = clients[start : start + SLICE_CLIENT_COUNT]
            return await self.call_store(lambda store: method(store, names, now))

        return [await call_on_slice(start) for start in range(0, len(clients), SLICE_CLIENT_COUNT)]

    async def publish_points(self, points: Sequence[HistoryPoint]) -> None:
        """Store `points` here, and on each connected peer that answers in time."""
        await self._store_points(points)
        payload = msgspec.msgpack.encode(points)

        async def push_points(peer: int) -> None:
            with contextlib.suppress(CutlayerError):
                await self._node.peers.call(peer, "history_push", payload, PUSH_TIMEOUT_SECONDS)

        await asyncio.gather(*map(push_points, self._node.driver.get_status().connected_peers))

    async def pull_points(self) -> None:
        """Catch up with the next peer that answers, in the cyclic order of the indices."""
        peers = self._node.driver.get_status().connected_peers
        async with self._pull_lock:
            for peer in sorted(peers, key=lambda peer: (peer < self._node.index, peer)):
                with contextlib.suppress(CutlayerError):
                    while await self._pull_page(peer) == PAGE_POINT_COUNT:
                        pass
                    return

    async def _pull_page(self, peer: int) -> int:
        positions = self._positions  # Reopening the store replaces it, which voids this update.
        request = msgspec.msgpack.encode(positions.get(peer, _PullPosition()))
        reply = await self._node.peers.call(peer, "history_pull", request, PULL_TIMEOUT_SECONDS)
        position, points = msgspec.msgpack.decode(
            reply, type=tuple[_PullPosition, list[HistoryPoint]]
        )
        await self._store_points(points)
        positions[peer] = position
        return len(points)

    async def _answer_pull(self, sender: int, payload: bytes) -> bytes:
        position = msgspec.msgpack.decode(payload, type=_PullPosition)

        def read_page(store: HistoryStore) -> bytes:
            start = position.last_id if position.incarnation == self._incarnation else 0
            last_id, points = store.list_changes(start, PAGE_POINT_COUNT)
            return msgspec.msgpack.encode((_PullPosition(self._incarnation, last_id), points))

        return await self.call_store(read_page)

    async def _answer_push(self, sender: int, payload: bytes) -> bytes:
        await self._store_points(msgspec.msgpack.decode(payload, type=list[HistoryPoint]))
        return b""

    async def _store_points(self, points: Sequence[HistoryPoint]) -> None:
        def add_points(store: HistoryStore) -> None:
            store.add_points(points)
            if clients := [point.client for point in points if point.kind == "report"]:
                self.reports = self.reports | _decode_reports(store.list_reports(clients))

        await self.call_store(add_points)

    async def _downsample_points(self) -> bool:
        """Return False without the clocks of a majority: one that is ahead would delete points."""
        try:
            now = await self._node.clock.fetch_time()
        except UnavailableError:
            return False
        clients = [NETWORK, *self._node.driver.version.clients]
        await self.map_clients(HistoryStore.downsample_points, clients, now)
        await self.call_store(self._load_reports)
        return True

    def _load_reports(self, store: HistoryStore) -> None:
        self.reports = _decode_reports(store.list_reports())

    def _call_in_thread(self, function: Callable[[HistoryStore], _Result]) -> _Result:
        try:
            if self._store is None:
                self._store = HistoryStore(self._node.data_directory)
                self._incarnation, self._positions = 1 + secrets.randbits(62), {}
                self._load_reports(self._store)
            if clients := self._left_clients - self._store.erased_clients:
                self.reports = {k: v for k, v in self.reports.items() if k not in clients}
                self._store.erase_clients(clients)
            return function(self._store)
        except Exception as error:  # A damaged file can raise any type, and must not stop the node.
            problem = f"cannot use {FILE_NAME}: {error}"
            if problem != self.problem:
                logger.error("%s", problem)
            self.problem = problem
            if is_damage_error(error):
                self._discard_store()
            raise UnavailableError(f"not applied: {problem}") from None

    def _discard_store(self) -> None:
        logger.warning("rebuilding the damaged %s from its intact points and the peers", FILE_NAME)
        store, self._store = self._store, None
        with contextlib.suppress(sqlite3.Error, OSError):
            if store:
                store.close()
            mark_history_damaged(self._node.data_directory)


def _decode_reports(points: Sequence[HistoryPoint]) -> dict[str, ClientQuality]:
    return {
        point.client: msgspec.json.decode(point.content, type=ClientQuality) for point in points
    }
