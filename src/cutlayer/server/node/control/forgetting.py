"""Divides the scoring among the cluster's workers, and collects their evaluations.

Nothing is stored: the cached rows hold a baseline, so any server can score any client again.
"""

import asyncio
import hashlib
import itertools
from collections import defaultdict
from collections.abc import Iterator, Sequence

import msgspec
from msgspec.structs import replace

from cutlayer.protocol.api import ClientStatus, list_likely_causes
from cutlayer.protocol.scores import CacheEvaluation
from cutlayer.replay.forgetting import (
    MIN_JUDGED_SAMPLE_COUNT,
    Assessment,
    ScoreReport,
    ScoreTracker,
    assess_clients,
)
from cutlayer.server.ipc.worker_messages import ScoringShard
from cutlayer.server.node.control.cache_status import format_clients
from cutlayer.server.node.node import Node
from cutlayer.state.ledger import EMPTY_ENTRY
from cutlayer.state.version import Version

UPDATE_SECONDS = 1.0
UPDATES_PER_COMPARISON = 5


class ForgettingMonitor:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._tracker = ScoreTracker(_get_sample_counts(node.driver.version))
        self._counts_at_restore: dict[str, int] = {}
        node.on_evaluation = self._add_evaluation
        node.peers.register("scores", self._answer_scores)

    async def run(self) -> None:
        has_caught_up, restores = False, self._node.driver.version.restores
        for update_index in itertools.count():
            await asyncio.sleep(UPDATE_SECONDS)
            version = self._node.driver.version
            if has_caught_up and version.restores != restores:
                self._counts_at_restore = {
                    name: entry.sample_count for name, entry in version.ledger.items()
                }
            restores = version.restores
            if not has_caught_up:  # The rows that a starting server learns of may be of any age.
                self._tracker.skip_rows(_get_sample_counts(version))
                has_caught_up = not self._node.driver.get_status().unavailable_reason
            self._tracker.assign_blame(_get_sample_counts(version), UPDATE_SECONDS)
            cached = _list_cached_clients(version)
            self._tracker.retain_evaluations(set(cached))
            moved_clients = self._tracker.report.evaluations.keys() - self._send_shards(cached)
            if moved_clients and update_index % UPDATES_PER_COMPARISON == 0:
                self._tracker.discard_superseded(await self._collect_reports(UPDATE_SECONDS))

    async def assess_clients(self, timeout: float) -> dict[str, Assessment]:
        """Return the assessments of the clients that have trained and have not left."""
        reports = await self._collect_reports(timeout)
        own = ScoreReport(dict(self._tracker.report.evaluations), self._tracker.report.blame)
        sample_counts = _get_sample_counts(self._node.driver.version)
        assessments = await asyncio.to_thread(assess_clients, [own, *reports], sample_counts)
        # A restored tail may lack all that a client's earlier samples taught.
        for client, count in sample_counts.items():
            if count - self._counts_at_restore.get(client, 0) < MIN_JUDGED_SAMPLE_COUNT:
                assessments[client].labels_suspect = False
        return assessments

    def _add_evaluation(self, evaluation: CacheEvaluation) -> None:
        """Stamp it from the current ledger: an older count would hide that its client stopped."""
        entry = self._node.driver.version.ledger.get(evaluation.client, EMPTY_ENTRY)
        self._tracker.add_evaluation(replace(evaluation, sample_count=entry.sample_count))

    async def _collect_reports(self, timeout: float) -> list[ScoreReport]:
        peers = self._node.driver.get_status().connected_peers
        replies = await self._node.peers.collect_replies(peers, "scores", ScoreReport, timeout)
        return list(replies.values())

    def _send_shards(self, clients: list[str]) -> list[str]:
        """Return those of `clients` that this server's workers score.

        A joiner must not move the other clients, because workers keep baselines in memory.
        """
        node, own_clients = self._node, []
        worker_counts = list(map(int, node.get_routing_weights()))
        first_index, total = sum(worker_counts[: node.index]), sum(worker_counts)
        shards: dict[int, list[str]] = defaultdict(list)
        for client in clients if worker_counts[node.index] else ():
            shards[_hash_name(client) % total].append(client)
        for index, (_, worker) in enumerate(sorted(node.pool.responsive.items()), first_index):
            worker.channel.send(ScoringShard(shards[index]))
            own_clients += shards[index]
        return own_clients

    async def _answer_scores(self, sender: int, payload: bytes) -> bytes:
        return msgspec.msgpack.encode(self._tracker.report)


def list_score_warnings(clients: Sequence[ClientStatus]) -> Iterator[str]:
    drops = {
        client.name: max((score.drop, metric) for metric, score in client.cache_scores.items())
        for client in clients
        if client.forgotten
    }
    if drops:
        names = sorted(drops, key=drops.__getitem__, reverse=True)
        drop, metric = drops[names[0]]
        harmful = list_likely_causes(clients)
        cause = f"; the likeliest cause is the steps of {format_clients(harmful)}" * bool(harmful)
        yield (
            f"the tail is forgetting {format_clients(names)}: the first has lost about "
            f"{100 * drop:.0f} points of {metric} on its held-out cached rows{cause}"
        )
    active = (client for client in clients if client.state == "active")
    if suspects := sorted(client.name for client in active if client.labels_suspect):
        yield (
            f"the tail predicts the labels of {format_clients(suspects)} far worse than the "
            "others'; have them check their labels and images, and suspend them meanwhile"
        )


def _get_sample_counts(version: Version) -> dict[str, int]:
    ledger, records = version.ledger.items(), version.clients
    return {name: entry.sample_count for name, entry in ledger if records[name].state == "active"}


def _list_cached_clients(version: Version) -> list[str]:
    """The order is pseudorandom, so that the first evaluations are a sample of the network."""
    names = (
        name
        for name, entry in version.cache.items()
        if entry.blocks and version.clients[name].state == "active"
    )
    return sorted(names, key=_hash_name)


def _hash_name(client: str) -> int:
    return int.from_bytes(hashlib.sha256(client.encode()).digest())
