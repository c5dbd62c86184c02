"""The cache's invariants, checked on the files on the disks and not on the servers' state."""

import functools
import time

from Crypto.Protocol.SecretSharing import Shamir

from cutlayer.replay.block_store import is_block_intact
from cutlayer.replay.escrow import open_share
from cutlayer.replay.key_shares import SharedKey
from cutlayer.replay.owned_files import get_owner_tag
from cutlayer.server.node.control.erasure import build_report
from tests.simulation.checker import ViolationError

DURABILITY = "no listed row is lost to a minority"
ERASURE = "no key can be rebuilt after a confirmed leave"
MEMORY = "no process holds a key 60 s after a leave"
HEALTH = "a server is healthy only with what was listed before its start"
LIVENESS = "every server ends healthy, with all its files"

_SHARE_FILE_SIZE, _ESCROW_FILE_SIZE = 24, 40
_open_share = functools.lru_cache(4096)(open_share)
_is_block_intact = functools.lru_cache(4096)(is_block_intact)


@functools.lru_cache(4096)
def _combine_shares(points):
    return Shamir.combine(list(points))


class CacheChecker:
    """`sealed_shares` has every one that was ever submitted, since any disk may have kept it."""

    def __init__(self, world):
        self.sealed_shares = {}
        self._world = world
        self._majority = world.server_count // 2 + 1

    def check_safety(self):
        version, disks = self._world.version, self._read_disks()
        for client, entry in version.cache.items():
            if entry.lost_blocks:
                raise ViolationError(DURABILITY, f"{entry.lost_blocks} of {client} are marked lost")
            for block in entry.blocks:
                if not self._count_copies(disks, block, entry.sealed_shares):
                    raise ViolationError(DURABILITY, f"{block} of {client} cannot be decrypted")
        for client, record in version.clients.items():
            if record.state == "left":
                self._check_erasure(client, record.changed_at, disks)

    def check_health(self, server, start_version):
        disks = self._read_disks()
        disk = disks[server.index]
        block_ids = {
            block.block_id for each in start_version.cache.values() for block in each.blocks
        }
        for entry in self._world.version.cache.values():
            for block in (block for block in entry.blocks if block.block_id in block_ids):
                secret = self._rebuild_key(disks, block.key_id, entry.sealed_shares)
                content = disk.get(block.block_id, b"")[: block.byte_count]
                if not (block.key_id in disk and _is_block_intact(secret, block, content)):
                    raise ViolationError(HEALTH, f"server {server.index} lacks {block}")

    def check_final_state(self):
        version, disks = self._world.version, self._read_disks()
        for server in self._world.servers:
            if not server.health.is_complete:
                raise ViolationError(LIVENESS, f"server {server.index} reports {server.health}")
        for client, entry in version.cache.items():
            for block in entry.blocks:
                share_count = sum(block.key_id in disk for disk in disks)
                if min(share_count, self._count_copies(disks, block, ())) < len(disks):
                    raise ViolationError(LIVENESS, f"a server lacks {block} of {client}")
        for client, record in version.clients.items():
            if record.state == "left" and (
                build_report(version, client).pending_servers or self._list_item_ids(client)
            ):
                raise ViolationError(LIVENESS, f"a server has not erased {client}")

    def _check_erasure(self, client, left_at, disks):
        if build_report(self._world.version, client).unrecoverable_at is not None:
            sealed_shares = self.sealed_shares.get(client, ())
            for key_id in self._list_item_ids(client) | {each.key_id for each in sealed_shares}:
                if self._rebuild_key(disks, key_id, sealed_shares):
                    raise ViolationError(ERASURE, f"the disks rebuild key {key_id} of {client}")
        if time.monotonic() > left_at + 60:
            for server in self._world.servers:
                local = server.cache and server.cache._local
                if local and (local.client_states[client].keys or local.queue.get_blocks(client)):
                    raise ViolationError(MEMORY, f"server {server.index} holds a key of {client}")

    def _count_copies(self, disks, block, sealed_shares):
        secret = self._rebuild_key(disks, block.key_id, sealed_shares)
        copies = [disk.get(block.block_id, b"")[: block.byte_count] for disk in disks]
        return sum(_is_block_intact(secret, block, copy) for copy in copies) if secret else 0

    def _rebuild_key(self, disks, key_id, sealed_shares):
        points = {}
        for index, disk in enumerate(disks):
            if len(disk.get(key_id, b"")) == _SHARE_FILE_SIZE and any(disk[key_id]):
                points[index + 1] = disk[key_id][:16]
            for sealed in sealed_shares:
                content = disk.get(sealed.escrow_id, b"")
                if sealed.key_id == key_id and len(content) == _ESCROW_FILE_SIZE and any(content):
                    points[index + 1] = _open_share(sealed, content[:32])
        if len(points) < self._majority:
            return None
        secret = _combine_shares(tuple(points.items())[: self._majority])
        return secret if SharedKey(secret, {}).key_id == key_id else None

    def _list_item_ids(self, client):
        tag, servers = get_owner_tag(client), self._world.servers
        return {_get_item_id(path) for each in servers for path in each.list_files() if tag in path}

    def _read_disks(self):
        """Return the content of each server's files by item ID."""
        disks = [{} for _ in self._world.servers]
        for server in self._world.servers:
            for path in server.list_files():
                with open(path, "rb", buffering=0) as file:
                    disks[server.index][_get_item_id(path)] = file.read()
        return disks


def _get_item_id(path):
    return path.rpartition("-")[2].partition(".")[0]
