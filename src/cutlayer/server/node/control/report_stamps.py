"""Issues the stamps that date and order a client's reports, whenever they arrive."""

import asyncio
import hmac
import random
from typing import NamedTuple

import msgspec

from cutlayer.protocol.errors import (
    CutlayerError,
    InvalidRequestError,
    OutcomeUnknownError,
    UnavailableError,
)
from cutlayer.protocol.quality import REPORT_STAMP_PATH, ClientQuality
from cutlayer.protocol.quorum import get_majority
from cutlayer.server.node.node import Node
from cutlayer.server.node.replication.history import HistoryReplica
from cutlayer.storage.history import SCORES_INTERVAL_SECONDS

_METHOD = "report_stamp"
# It is random, so that concurrent reports do not tie after the clocks were set back.
_INCREMENT_RANGE_SECONDS = (0.001, 0.002)


class ReportStamp(NamedTuple):
    """The two times differ only after the clocks were set back."""

    order_time: float = 0.0
    reported_at: float = 0.0

    def encode_signed(self, key: bytes, client: str) -> str:
        text = f"{self.order_time!r},{self.reported_at!r}"
        return f"{text};{_compute_signature(key, client, text)}"


def decode_signed_stamp(key: bytes, client: str, signed_stamp: str) -> ReportStamp:
    """Raises InvalidRequestError unless this cluster issued `signed_stamp` to `client`."""
    text, _, signature = signed_stamp.partition(";")
    if not hmac.compare_digest(signature.encode(), _compute_signature(key, client, text).encode()):
        raise InvalidRequestError(
            f"stamp was not issued to client {client!r}; get one from {REPORT_STAMP_PATH}"
        )
    return ReportStamp(*map(float, text.split(",")))


def _compute_signature(key: bytes, client: str, text: str) -> str:
    return hmac.digest(key, f"{_METHOD};{text};{client}".encode(), "sha256")[:16].hex()


class ReportStampIssuer:
    """A stamp exceeds those that a majority knows, and is issued once a majority knows it.

    It therefore follows every earlier one, whatever the clocks say, and also if the earlier
    report has not yet arrived anywhere.
    """

    def __init__(self, node: Node, replica: HistoryReplica) -> None:
        self._node = node
        self._replica = replica
        self._issued_stamps: dict[str, ReportStamp] = {}
        node.peers.register(_METHOD, self._answer_exchange)

    async def issue_stamp(self, client: str) -> ReportStamp:
        """Raises UnavailableError without a majority."""
        now = await self._node.clock.fetch_time()
        previous = await self._exchange_stamps(client, ReportStamp())
        increment = random.uniform(*_INCREMENT_RANGE_SECONDS)
        # In one interval of the history, the scores with the latest date win.
        if previous.reported_at < now + SCORES_INTERVAL_SECONDS:
            now = max(now, previous.reported_at + increment)
        reported_at = await self._replica.call_store(
            lambda store: store.find_next_time("scores", client, now)
        )
        order_time = max(reported_at, previous.order_time + increment)
        if self._node.driver.version.feature_level < 4:  # Older servers order by `reported_at`.
            reported_at = order_time
        stamp = ReportStamp(order_time, reported_at)
        await self._exchange_stamps(client, stamp)
        return stamp

    async def _exchange_stamps(self, client: str, stamp: ReportStamp) -> ReportStamp:
        """Record `stamp` on a majority, and return the latest one that it knows."""
        node, payload = self._node, msgspec.msgpack.encode((client, stamp))

        async def call_peer(peer: int) -> ReportStamp | None:
            try:
                reply = await node.peers.call(peer, _METHOD, payload, node.driver.timeouts.failure)
            except (OutcomeUnknownError, UnavailableError):
                return None
            except CutlayerError:  # It runs an older release, which keeps no stamps.
                return stamp
            return msgspec.msgpack.decode(reply, type=ReportStamp)

        stamps = [await self._record_stamp(client, stamp)]
        peers = node.driver.get_status().live_peers
        pending = {asyncio.create_task(call_peer(peer)) for peer in peers}
        try:
            while len(stamps) < get_majority(len(node.servers)):
                if not pending:
                    raise UnavailableError(
                        "not applied: no majority of the servers ordered the report"
                    )
                done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
                stamps += [reply for task in done if (reply := task.result()) is not None]
        finally:
            for task in pending:
                task.cancel()
        return max(stamps)

    async def _answer_exchange(self, sender: int, payload: bytes) -> bytes:
        client, stamp = msgspec.msgpack.decode(payload, type=tuple[str, ReportStamp])
        return msgspec.msgpack.encode(await self._record_stamp(client, stamp))

    async def _record_stamp(self, client: str, stamp: ReportStamp) -> ReportStamp:
        """Return this server's latest stamp. After a restart it is that of the stored report."""
        stamp = self._issued_stamps[client] = max(stamp, self._issued_stamps.get(client, stamp))
        for point in await self._replica.call_store(lambda store: store.list_reports([client])):
            report = msgspec.json.decode(point.content, type=ClientQuality)
            stamp = max(stamp, ReportStamp(point.time, report.reported_at))
        return stamp
