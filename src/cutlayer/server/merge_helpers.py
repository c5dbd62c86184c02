"""Shards Muon's orthogonalization over the nodes. A round needs none of them.

An idle peer gets a shard's direction in int8, and returns it orthogonalized. The coordinator
computes the other shards, and those whose answer is late.
"""

import asyncio
import contextlib
import queue
import threading

import msgspec

from cutlayer.protocol.buffers import Buffer, allocate_buffer
from cutlayer.protocol.errors import CutlayerError
from cutlayer.server.node import Node
from cutlayer.tail.merge.adam import MIN_THREADED_PARAMETER_COUNT, THREAD_COUNT
from cutlayer.tail.merge.muon import MuonRule
from cutlayer.tail.model import FlatArray
from cutlayer.tail.orthogonalization import orthogonalize
from cutlayer.tail.quantization import VectorFormat

CALL_TIMEOUT_SECONDS = 0.25
EXCLUSION_SECONDS = 2.0


class MergeHelpers:
    def __init__(self, node: Node) -> None:
        self._peers = node.peers
        self._loop = asyncio.get_running_loop()
        self._local_threads = threading.Semaphore(THREAD_COUNT)
        self._idle_peers = queue.SimpleQueue[int]()
        peers = [index for index in range(len(node.servers)) if index != node.index]
        for peer in peers:
            self._idle_peers.put(peer)
        node.peers.register("orthogonalize", _answer_call)
        is_large = node.layout.parameter_count >= MIN_THREADED_PARAMETER_COUNT
        if isinstance(node.merge_rule, MuonRule) and is_large:
            node.merge_rule.orthogonalize = self._orthogonalize
            node.merge_rule.thread_count = THREAD_COUNT + len(peers)

    def _orthogonalize(self, matrix: FlatArray) -> FlatArray:
        with contextlib.suppress(queue.Empty, CutlayerError):
            call = self._call_peer(self._idle_peers.get_nowait(), _encode_matrix(matrix))
            return _decode_matrix(asyncio.run_coroutine_threadsafe(call, self._loop).result())
        with self._local_threads:
            return orthogonalize(matrix)

    async def _call_peer(self, peer: int, payload: bytes) -> bytes:
        try:
            reply = await self._peers.call(peer, "orthogonalize", payload, CALL_TIMEOUT_SECONDS)
        except CutlayerError:
            self._loop.call_later(EXCLUSION_SECONDS, self._idle_peers.put, peer)
            raise
        self._idle_peers.put(peer)
        return reply


async def _answer_call(sender: int, payload: bytes) -> bytes:
    return await asyncio.to_thread(lambda: _encode_matrix(orthogonalize(_decode_matrix(payload))))


def _encode_matrix(matrix: FlatArray) -> bytes:
    span = slice(0, matrix.size)
    vector_format = VectorFormat([span], span.stop)
    data = allocate_buffer(vector_format.byte_count)
    vector_format.encode_span(matrix.ravel(), span, data)
    return msgspec.msgpack.encode((*matrix.shape, data))


def _decode_matrix(payload: bytes) -> FlatArray:
    row_count, column_count, data = msgspec.msgpack.decode(payload, type=tuple[int, int, Buffer])
    span = slice(0, row_count * column_count)
    return VectorFormat([span], span.stop).sum_span([data], span).reshape(row_count, -1)
