"""Membership changes and maintenance of the etcd cluster, as one server performs them.

A peer URL is `https://INDEX.DISK_ID@HOST:PORT`. A joining etcd takes the member ID that any one
peer lists for its URL. Without the disk ID, a peer that missed the removal would hand it the old
voter's ID, and it would vote with an empty log.
"""

import asyncio
import contextlib
import time
from collections.abc import Sequence
from urllib.parse import urlsplit

import msgspec

from cutlayer.etcd import process as etcd_process
from cutlayer.etcd.contents import BARRIER_KEY, RECORD_KEY, read_contents, run_confirmed_transaction
from cutlayer.etcd.database import RecordWatermark
from cutlayer.etcd.gateway import (
    EtcdError,
    EtcdGateway,
    MissingRevisionError,
    Reply,
    cancel_calls,
)
from cutlayer.protocol.records import ServerAddress
from cutlayer.system.resolver import is_host_name

# Covers four round trips: TCP, TLS, the request and the commit. A timeout closes the connection,
# so a retry is no faster. `is_own_member_stalled` needs the same value for all members.
_BARRIER_TIMEOUT_SECONDS = 3.0
_PEER_FETCH_TIMEOUT_SECONDS = 10.0
_JOIN_LOOKUP_TIMEOUT_SECONDS = 30.0
_MAINTENANCE_TIMEOUT_SECONDS = 60.0
_FIRST_MEMBER_TIMEOUT_SECONDS = 5.0
_FIRST_MEMBER_POLL_SECONDS = 0.05
_STALL_PROBE_COUNT = 3


class Member(msgspec.Struct, frozen=True):
    """An entry of etcd's member list."""

    member_id: str = msgspec.field(name="ID")
    peer_urls: tuple[str] = msgspec.field(name="peerURLs")
    is_learner: bool = msgspec.field(name="isLearner", default=False)

    @property
    def index(self) -> int:
        return int((urlsplit(self.peer_urls[0]).username or "").partition(".")[0])


def build_peer_url(index: int, disk_id: str, address: ServerAddress) -> str:
    return f"https://{index}.{disk_id}@{ServerAddress(address.host, address.etcd_peer_port)}"


class EtcdCluster:
    """Every method raises EtcdError when it should be tried again."""

    def __init__(self, gateway: EtcdGateway, own_index: int) -> None:
        self._gateway = gateway
        self._own_index = own_index
        self._blocking_learner = ("", 0.0)

    @property
    def join_timeout(self) -> float:
        """A joining etcd asks the peers for the member list in turn, and waits for a paused one.

        It then tries to resolve every host name in the list, and goes on after a timeout.
        """
        has_names = any(is_host_name(server.host) for server in self._gateway.servers)
        fetch_timeout = _PEER_FETCH_TIMEOUT_SECONDS * (self._gateway.majority - 1)
        return fetch_timeout + _JOIN_LOOKUP_TIMEOUT_SECONDS * has_names

    async def wait_for_first_member(self) -> None:
        """Return once server 0's member answers its peers, or after a timeout.

        A bootstrapping etcd listens at once, but answers only after it has asked its peers in turn,
        server 0 first, whether the cluster exists. Members that start together therefore wait
        1 s for each of the others.
        """
        deadline = time.monotonic() + _FIRST_MEMBER_TIMEOUT_SECONDS
        while self._own_index and (timeout := deadline - time.monotonic()) > 0:
            with contextlib.suppress(EtcdError):
                return await self._gateway.probe_peer_port(0, timeout)
            await asyncio.sleep(_FIRST_MEMBER_POLL_SECONDS)

    async def commit_barrier(self, index: int) -> int:
        """Commit a write through server `index`, and return its revision."""
        reply = await self._gateway.call(
            index, "kv/put", {"key": BARRIER_KEY}, _BARRIER_TIMEOUT_SECONDS
        )
        return int(reply["header"]["revision"])

    async def find_quorum_peer(self) -> int:
        """Return a peer that has just committed a write, so that its member list is current."""
        attempts = {
            asyncio.create_task(self.commit_barrier(index)): index for index in self._list_peers()
        }
        try:
            while attempts:
                done, _ = await asyncio.wait(attempts, return_when=asyncio.FIRST_COMPLETED)
                for attempt in done:
                    if attempt.exception() is None:
                        return attempts[attempt]
                    del attempts[attempt]
        finally:
            cancel_calls(attempts)
        raise EtcdError("the other servers have no quorum")

    async def list_members(self, index: int) -> list[Member]:
        reply = await self._gateway.call(index, "cluster/member/list", {})
        return msgspec.convert(reply["members"], list[Member])

    async def remove_own_members(self, peer_index: int) -> None:
        for member in await self.list_members(peer_index):
            if member.index == self._own_index:
                await self._remove_member(peer_index, member)

    async def add_learner(self, peer_index: int, peer_url: str) -> list[Member]:
        """Add `peer_url` unless it is a member already, and return all members.

        etcd admits one learner at a time. Removing a learner is always safe, so one that has
        blocked this server for a long time is removed; its own server then starts over.
        """
        members = await self.list_members(peer_index)
        if any(member.peer_urls == (peer_url,) for member in members):
            return members
        for learner in (member for member in members if member.is_learner):
            if self._blocking_learner[0] != learner.member_id:
                self._blocking_learner = (learner.member_id, time.monotonic())
            is_stuck = time.monotonic() - self._blocking_learner[1] > self.join_timeout
            if not is_stuck and learner.index != self._own_index:
                raise EtcdError(f"server {learner.index} is rejoining first")
            await self._remove_member(peer_index, learner)
        request = {"peerURLs": [peer_url], "isLearner": True}
        reply = await self._gateway.call(peer_index, "cluster/member/add", request)
        return msgspec.convert(reply["members"], list[Member])

    async def promote_own_learner(self) -> None:
        """Promote this server's member if it is a learner, once it has caught up."""
        status = await self._get_own_status()
        if status.get("isLearner"):
            peer_index = await self.find_quorum_peer()
            revision = await self.commit_barrier(peer_index)
            # etcd 3.4.23 also promotes a learner that has received nothing.
            for _ in range(50):
                if int((await self._get_own_status())["header"]["revision"]) >= revision:
                    request = {"ID": status["header"]["member_id"]}
                    await self._gateway.call(peer_index, "cluster/member/promote", request)
                    return
                await asyncio.sleep(0.02)
            raise EtcdError(f"this server's member has not reached revision {revision}")

    async def update_own_address(self, address: ServerAddress) -> None:
        """Tell the other members when this server has moved with its disk."""
        for member in await self.list_members(self._own_index):
            disk_id = (urlsplit(member.peer_urls[0]).username or "").partition(".")[2]
            peer_url = build_peer_url(member.index, disk_id, address)
            if member.index == self._own_index and member.peer_urls != (peer_url,):
                request = {"ID": member.member_id, "peerURLs": [peer_url]}
                await self._gateway.call(self._own_index, "cluster/member/update", request)

    async def is_own_member_responsive(self) -> bool:
        """A member that has once committed answers this call even without a quorum."""
        with contextlib.suppress(EtcdError):
            await self._get_own_status()
            return True
        return False

    async def is_own_member_stalled(self) -> bool:
        """Return whether writes through this member fail between commits of its peers.

        A quorum that has just returned explains earlier failures, and an election one more.
        """
        try:
            await self.find_quorum_peer()
            for _ in range(_STALL_PROBE_COUNT):
                with contextlib.suppress(EtcdError):
                    await self.commit_barrier(self._own_index)
                    return False
                await self.find_quorum_peer()
        except EtcdError:
            return False
        return True

    async def yield_leadership(self) -> bool:
        """Pass the leadership to the peer that commits first. Return False on a follower."""
        status = await self._get_own_status()
        if status.get("leader") != status["header"]["member_id"]:
            return False
        peer_status = await self._gateway.call(
            await self.find_quorum_peer(), "maintenance/status", {}
        )
        request = {"targetID": peer_status["header"]["member_id"]}
        await self._gateway.call(self._own_index, "maintenance/transfer-leadership", request)
        return True

    async def has_diverged(self) -> bool:
        """Return whether a majority of the servers holds other contents than this member.

        Either answer needs a majority that agrees. Without one, this raises EtcdError.
        """
        try:
            await run_confirmed_transaction(self._gateway, self._own_index)
        except EtcdError:
            # This member's own revision can be one that the peers lack, or have compacted.
            expected = await run_confirmed_transaction(self._gateway, await self.find_quorum_peer())
            await self.commit_barrier(self._own_index)
            try:
                contents = await read_contents(self._gateway, self._own_index, expected.revision)
            except MissingRevisionError:
                # Raises if the cause is a compaction that all members have applied meanwhile.
                await read_contents(self._gateway, await self.find_quorum_peer(), expected.revision)
                return True
            return contents != expected
        return False

    async def read_record_watermark(self) -> RecordWatermark:
        """Needs no quorum. The index is read last, so that it covers the revision's entry."""
        request = {"key": RECORD_KEY, "serializable": True}
        reply = await self._gateway.call(self._own_index, "kv/range", request)
        revision = max((int(each["mod_revision"]) for each in reply.get("kvs", ())), default=0)
        return RecordWatermark(int((await self._get_own_status())["raftIndex"]), revision)

    async def reclaim_space(self) -> None:
        """Compact, defragment and disarm if etcd has reached its quota, and so refuses writes."""
        status = await self._get_own_status()
        has_alarm = any("NOSPACE" in error for error in status.get("errors", ()))
        if not has_alarm and int(status["dbSize"]) < etcd_process.QUOTA_BYTES:
            return
        request = {"revision": status["header"]["revision"], "physical": True}
        with contextlib.suppress(EtcdError):  # Another server may have compacted already.
            await self._call_own_member("kv/compaction", request)
        await self._call_own_member("maintenance/defragment", {})
        reply = await self._call_own_member("maintenance/alarm", {"action": "GET"})
        for alarm in reply.get("alarms", ()):
            if alarm["alarm"] == "NOSPACE":
                await self._call_own_member("maintenance/alarm", {**alarm, "action": "DEACTIVATE"})

    async def _call_own_member(self, method: str, request: Reply) -> Reply:
        return await self._gateway.call(
            self._own_index, method, request, _MAINTENANCE_TIMEOUT_SECONDS
        )

    async def _get_own_status(self) -> Reply:
        return await self._gateway.call(self._own_index, "maintenance/status", {})

    async def _remove_member(self, peer_index: int, member: Member) -> None:
        await self._gateway.call(peer_index, "cluster/member/remove", {"ID": member.member_id})

    def _list_peers(self) -> Sequence[int]:
        return [index for index in range(len(self._gateway.servers)) if index != self._own_index]
