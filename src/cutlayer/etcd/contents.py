"""The keys in etcd, and the evidence that one member holds the right values for them.

Raft replicates requests, not results. Each member evaluates a transaction on its own database,
which has no checksums, so a damaged member can decide a comparison differently from all others.
"""

import asyncio
import secrets
from collections.abc import Iterable, Mapping, Sequence

import msgspec

from cutlayer.commit.log import CommitRecord
from cutlayer.etcd.gateway import EtcdError, EtcdGateway, MissingRevisionError, cancel_calls
from cutlayer.protocol.checked_format import decode_checked, encode_checked

FORMAT_VERSION = 1
RECORD_KEY = b"cutlayer/record"
BARRIER_KEY = b"cutlayer/barrier"
_ALL_KEYS = {"key": b"\0", "range_end": b"\0"}
_APPLY_DELAYS_SECONDS = tuple(0.001 * 2**exponent for exponent in range(10))
_CANCEL_DELAY_SECONDS = 0.1

Operations = Sequence[Mapping[str, object]]


class KeyValue(msgspec.Struct, frozen=True):
    """A key as etcd returns it. The gateway omits empty fields."""

    key: bytes = b""
    value: bytes = b""
    version: str = "0"


class Contents(msgspec.Struct, frozen=True):
    """All keys of one member at one revision."""

    revision: int
    entries: tuple[KeyValue, ...]

    def decode_record(self) -> CommitRecord | None:
        """Return None if no record was ever written. Raises EtcdError on visible damage."""
        record = None
        for entry in self.entries:
            if entry.key == BARRIER_KEY:
                continue
            content = decode_checked(entry.value, FORMAT_VERSION, "the commit record in etcd")
            if (content is not None) != (entry.key == RECORD_KEY):
                raise EtcdError(f"the key {entry.key!r} is damaged at revision {self.revision}")
            if content is not None:
                record = msgspec.msgpack.decode(content, type=CommitRecord)
        return record


def encode_record(record: CommitRecord) -> bytes:
    """Equal records have equal bytes, which is what etcd compares."""
    return encode_checked(msgspec.msgpack.encode(record), FORMAT_VERSION)


async def run_transaction(gateway: EtcdGateway, index: int, operations: Operations) -> Contents:
    """Return what member `index` holds after `operations`. Raises EtcdError."""
    request = {"success": [*operations, {"request_range": _ALL_KEYS}]}
    reply = await gateway.call(index, "kv/txn", request)
    revision = int(reply["header"]["revision"])
    return _parse_contents(revision, reply["responses"][-1]["response_range"])


async def run_confirmed_transaction(
    gateway: EtcdGateway, index: int, operations: Operations = ()
) -> Contents:
    """Like run_transaction, but a majority of the configured servers must have the same result.

    A member that lost its latest revisions agrees with the others about every revision that it
    has. The nonce makes the revisions equal only if this very transaction produced all of them.
    """
    put_nonce = {"request_put": {"key": BARRIER_KEY, "value": secrets.token_bytes(16)}}
    contents = await run_transaction(gateway, index, [*operations, put_nonce])
    contents.decode_record()  # A Raft snapshot can copy damage, so peers can agree on it.
    other_indexes = set(range(len(gateway.servers))) - {index}
    if not await _is_confirmed(gateway, other_indexes, contents):
        raise EtcdError(
            f"no majority confirms revision {contents.revision} of server {index}'s etcd database"
        )
    return contents


async def read_contents(gateway: EtcdGateway, index: int, revision: int) -> Contents:
    """Raises MissingRevisionError if member `index` has not reached or has compacted `revision`."""
    request = {**_ALL_KEYS, "revision": revision, "serializable": True}
    return _parse_contents(revision, await gateway.call(index, "kv/range", request))


async def _is_confirmed(gateway: EtcdGateway, indexes: Iterable[int], contents: Contents) -> bool:
    calls = [asyncio.create_task(_holds_contents(gateway, index, contents)) for index in indexes]
    pending, holder_count = set(calls), 1
    try:
        while pending and holder_count < gateway.majority:
            done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            holder_count += sum(call.result() for call in done)
    finally:
        # Cancelling a call closes its connection, and the next call would need a TLS handshake.
        asyncio.get_running_loop().call_later(_CANCEL_DELAY_SECONDS, cancel_calls, pending)
    return holder_count >= gateway.majority


async def _holds_contents(gateway: EtcdGateway, index: int, contents: Contents) -> bool:
    """A member can apply a committed entry later than the member that answered."""
    for delay in _APPLY_DELAYS_SECONDS:
        try:
            return await read_contents(gateway, index, contents.revision) == contents
        except MissingRevisionError:
            await asyncio.sleep(delay)
        except EtcdError:
            break
    return False


def _parse_contents(revision: int, range_reply: Mapping[str, object]) -> Contents:
    return Contents(revision, msgspec.convert(range_reply.get("kvs", ()), tuple[KeyValue, ...]))
