"""Keeps this server's release files equal to those that the latest version lists."""

import asyncio
import contextlib
import logging
import random
from collections import defaultdict

import msgspec

from cutlayer.protocol.errors import CutlayerError, UnavailableError
from cutlayer.protocol.public_files import Digest
from cutlayer.protocol.releases import MISSING_GAUGE, Release
from cutlayer.server.node.node import Node
from cutlayer.state.release_table import ReleaseTable
from cutlayer.state.version import Version
from cutlayer.storage.releases import ReleaseStore, has_digest
from cutlayer.system.buffers import Buffer

CHECK_SECONDS = 2.0
MIN_RETRY_SECONDS = 0.1
MAX_RETRY_SECONDS = 15.0
CHUNK_BYTES = 1 << 20
CHUNK_TIMEOUT_SECONDS = 10.0

logger = logging.getLogger(__name__)


class _Report(msgspec.Struct, frozen=True):
    """A server's intact, fsynced files. It keeps them until a table after `revision` drops them."""

    revision: int
    digests: set[str]


class ReleaseFiles:
    """A missing or damaged file comes from a peer, or from what `cutlayer recover` wrote."""

    def __init__(self, node: Node) -> None:
        self._node = node
        self._store = ReleaseStore(node.data_directory)
        self._recovered_store = ReleaseStore(node.directory.path)
        self._intact_digests: set[str] = set()
        self._write_lock = asyncio.Lock()
        self._has_changed = asyncio.Event()
        node.peers.register("release_report", self._answer_report)
        node.peers.register("release_chunk", self._answer_chunk)
        node.driver.version_listeners.append(self._observe_version)
        self._update_gauge()

    @property
    def _table(self) -> ReleaseTable:
        return self._node.driver.version.get_releases()

    async def run(self) -> None:
        retry_seconds = MIN_RETRY_SECONDS
        while True:
            if self._has_changed.is_set():
                self._has_changed.clear()
                retry_seconds = MIN_RETRY_SECONDS
            # A release that cannot be repaired now leaves training and the other releases alone.
            with contextlib.suppress(CutlayerError):
                await self._delete_unlisted_files()
            for release in self._table.staged + self._table.confirmed:
                await self._check_file(release.digest)
            for release in self._table.staged + self._table.confirmed:
                if release.digest not in self._intact_digests:
                    with contextlib.suppress(CutlayerError):
                        await self.store_file(release.digest, await self.fetch_file(release))
            is_complete = self._intact_digests >= self._table.digests
            retry_seconds = (
                MIN_RETRY_SECONDS if is_complete else min(1.3 * retry_seconds, MAX_RETRY_SECONDS)
            )
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(CHECK_SECONDS if is_complete else retry_seconds):
                    await self._has_changed.wait()

    async def store_file(self, digest: str, content: Buffer) -> None:
        """Fsync a file that is listed. Raises UnavailableError if this server's disk fails."""
        async with self._write_lock:
            if not await self._check_file(digest):
                try:
                    await asyncio.to_thread(self._store.write_file, digest, content)
                except OSError as error:
                    logger.error("cannot store the release file %s: %s", digest, error)
                    raise UnavailableError(
                        f"not applied: cannot store a release: {error}"
                    ) from None
                await self._check_file(digest)

    async def fetch_file(self, release: Release) -> Buffer:
        """Return the verified content from any server. Raises UnavailableError."""
        for store in (self._store, self._recovered_store):
            if content := await asyncio.to_thread(store.read_file, release.digest):
                return content
        peers = (await self.find_holders())[release.digest] - {self._node.index}
        for peer in random.sample(sorted(peers), len(peers)):
            with contextlib.suppress(CutlayerError):
                return await self._download_file(peer, release)
        raise UnavailableError(
            f"not applied: no reachable server has an intact copy of release {release.name!r}; "
            "start the others, restore a backup that has it, or delete it"
        )

    async def find_holders(self, min_revision: int = 0) -> defaultdict[str, set[int]]:
        """Return the servers that have each file, among those that know `min_revision`."""
        node, holders = self._node, defaultdict(set)
        peers = node.driver.get_status().connected_peers
        reports = await node.peers.collect_replies(
            peers, "release_report", _Report, node.driver.timeouts.report
        )
        for index, report in (reports | {node.index: self._create_report()}).items():
            for digest in report.digests if report.revision >= min_revision else ():
                holders[digest].add(index)
        return holders

    async def _download_file(self, peer: int, release: Release) -> Buffer:
        content = bytearray()
        for offset in range(0, release.byte_count, CHUNK_BYTES):
            request = msgspec.msgpack.encode((release.digest, offset))
            content += await self._node.peers.call(
                peer, "release_chunk", request, CHUNK_TIMEOUT_SECONDS
            )
        if not await asyncio.to_thread(has_digest, content, release.digest):
            raise UnavailableError(f"server {peer} sent a damaged copy of {release.name!r}")
        return memoryview(content)

    async def _check_file(self, digest: str) -> bool:
        if await asyncio.to_thread(self._store.is_intact, digest):
            self._intact_digests.add(digest)
        elif digest in self._intact_digests:
            logger.warning("the release file %s is missing or damaged; fetching it", digest)
            self._intact_digests.remove(digest)
        self._update_gauge()
        return digest in self._intact_digests

    async def _delete_unlisted_files(self) -> None:
        async with self._write_lock:
            stores = (self._store, self._recovered_store)
            paths = [path for store in stores for path in await asyncio.to_thread(store.list_files)]
            if {path.name for path in paths} <= self._table.digests:
                return
            # After a restart, this server can have the file of a version that it has not applied.
            await self._node.driver.read()
            digests = self._table.digests
            self._intact_digests &= digests
            for path in paths:
                with contextlib.suppress(OSError):
                    if path.name not in digests:
                        await asyncio.to_thread(path.unlink)

    def _observe_version(self, previous: Version, version: Version) -> None:
        if version.releases is not previous.releases:
            self._has_changed.set()
            self._update_gauge()

    def _update_gauge(self) -> None:
        missing = [
            each for each in self._table.confirmed if each.digest not in self._intact_digests
        ]
        self._node.gauges[MISSING_GAUGE] = len(missing)

    def _create_report(self) -> _Report:
        return _Report(self._table.revision, self._intact_digests & self._table.digests)

    async def _answer_report(self, sender: int, payload: bytes) -> bytes:
        return msgspec.msgpack.encode(self._create_report())

    async def _answer_chunk(self, sender: int, payload: bytes) -> bytes:
        digest, offset = msgspec.msgpack.decode(payload, type=tuple[Digest, int])
        try:
            return await asyncio.to_thread(self._store.read_chunk, digest, offset, CHUNK_BYTES)
        except OSError as error:
            raise UnavailableError(f"cannot read the release file {digest}: {error}") from None
