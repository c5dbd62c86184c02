"""One seeded schedule: blocks, leaves and faults on 3 to 5 caches, above an atomic commit."""

import asyncio
import os
import random
import shutil
import tempfile
import time
from collections import Counter
from pathlib import Path

from cutlayer.protocol.cache_records import CacheCommand
from cutlayer.protocol.records import ClientRecord, ServerAddress
from cutlayer.protocol.task import ReplaySettings
from cutlayer.replay.quota import QuotaPolicy
from cutlayer.state.registry import SetClientState
from cutlayer.state.version import Version
from tests.server.cache_harness import commit_command
from tests.simulation.cache.checker import CacheChecker
from tests.simulation.cache.environment import run_simulated
from tests.simulation.cache.server import SimulatedServer

EVENT_COUNT = 70
SETTLING_SECONDS = 20


class CacheWorld:
    """Any number of servers may be down. At most a minority is in `unrepaired_indices`.

    A server is in that set from a change to its disk until it next reports that it is healthy.
    """

    def __init__(self, seed, is_tracing=False):
        self.generator = random.Random(seed)
        self.server_count = self.generator.choice((3, 3, 3, 4, 5))
        self.settings = ReplaySettings(max_samples_per_client=5)
        addresses = tuple(ServerAddress("host", port) for port in range(self.server_count))
        clients = {f"client{index}": ClientRecord("active", "", 0.0) for index in range(8)}
        self.version = self._first_version = Version(0, b"", {}, addresses, clients=clients)
        self.unrepaired_indices = set(range(self.server_count))
        self.statistics = Counter()
        self.history = []
        self.is_new_epoch = False
        self._is_tracing = is_tracing
        self._long_delay_probability = self.generator.choice((0, 0.02, 0.1))
        self._policy = QuotaPolicy(self.settings)
        self.checker = CacheChecker(self)
        self._disk_copies = {}
        self._delayed_until = 0.0
        self._pending_command_count = 0
        self._listing_delay = 0

    def run(self):
        with tempfile.TemporaryDirectory() as directory:
            self.directory = Path(directory)
            self.servers = [SimulatedServer(self, index) for index in range(self.server_count)]
            try:
                run_simulated(self._run_schedule(), self.generator)
            except ExceptionGroup as group:
                error = group
                while isinstance(error, ExceptionGroup):
                    error = error.exceptions[0]
                raise error from None

    def draw_delay(self, minimum=0):
        is_long = self.generator.random() < self._long_delay_probability
        delay = self.generator.random() * (self.generator.choice((5, 30, 250)) if is_long else 0.05)
        delay += minimum
        self._delayed_until = max(self._delayed_until, time.monotonic() + delay)
        return delay

    def has_majority(self, server=None):
        members = [each for each in self.servers if each.cache and each.has_log_access]
        return len(members) > self.server_count // 2 and server in (None, *members)

    async def commit_command(self, command):
        """Return whether `command` was committed."""
        is_listing = isinstance(command, CacheCommand) and command.block is not None
        if is_listing:
            self.checker.sealed_shares.setdefault(command.client, []).extend(command.sealed_shares)
        self._pending_command_count += 1
        await asyncio.sleep(self.draw_delay(self._listing_delay * is_listing))
        self._pending_command_count -= 1
        return self._commit_now(command)

    def _commit_now(self, command):
        if not self.has_majority():
            return False
        self.version = commit_command(self.version, command, self._policy, self.is_new_epoch)
        self.is_new_epoch = False
        self._record_event("commits", self.version.number, command)
        self.checker.check_safety()
        for server in self.servers:
            asyncio.get_running_loop().call_later(self.generator.random(), server.catch_up)
        return True

    async def _run_schedule(self):
        weights = {
            self._add_block: 8,
            self._commit_leave: 0.7,
            self._leave_during_partition: 0.2,
            self._crash_server: 2,
            self._crash_during_listing: 1,
            self._partition_server: 2,
            self._recover_server: 8,
            self._wipe_disk: 3,
            self._interrupt_repair: 1,
            self._copy_disk: 1,
            self._restore_disk: 1,
            self._damage_files: 1,
            self._replace_process: 1,
        }
        async with asyncio.TaskGroup() as tasks:
            self.create_task = tasks.create_task
            for server in self.servers:
                server.start()
            for event in self.generator.choices(list(weights), weights.values(), k=EVENT_COUNT):
                pause = self.generator.choices((0.1, 1, 4, 60), (10, 10, 10, 1))[0]
                await asyncio.sleep(pause * self.generator.random())
                server = self.generator.choice(self.servers)
                if await event(server) is not False:
                    self._record_event(event.__name__[1:], server.index)
                    self.checker.check_safety()
            self._long_delay_probability = 0
            for server in self.servers:
                await self._recover_server(server)
            await asyncio.sleep(max(0, self._delayed_until - time.monotonic()) + SETTLING_SECONDS)
            self.checker.check_safety()
            self.checker.check_final_state()
            self.statistics["final_rows"] = sum(e.row_count for e in self.version.cache.values())
            for server in self.servers:
                server.stop()

    def _record_event(self, name, subject, detail=""):
        self.statistics[name] += 1
        self.history.append((time.monotonic(), name, subject))
        if self._is_tracing:
            print(f"{time.monotonic():8.3f} {name} {subject} {detail}")

    # An event returns False if its precondition does not hold.

    async def _add_block(self, server):
        if not server.catch_up():
            return False
        client = self.generator.choice(list(self.version.clients))
        return server.add_block(client, len(self.history) + 1, self.generator.randint(1, 3))

    async def _commit_leave(self, server):
        client = self.generator.choice(list(self.version.clients))
        return self._commit_now(SetClientState(client, "left", time.monotonic()))

    async def _crash_server(self, server):
        server.stop()

    async def _crash_during_listing(self, server):
        """Leave a listing in flight that no server repeats."""
        if await self._add_block(server) is False:
            return False
        self._listing_delay = self.generator.choice((5, 20, 20, 200))
        await asyncio.sleep(0.6)
        self._listing_delay = 0
        server.stop()
        await self._wipe_disk(server)
        return await self._recover_server(server)

    async def _leave_during_partition(self, server):
        server.has_log_access = False
        return await self._commit_leave(server) and await asyncio.sleep(61)

    async def _partition_server(self, server):
        access = self.generator.choice(((False, False), (True, False), (False, True)))
        server.has_log_access, server.has_peer_access = access

    async def _recover_server(self, server):
        server.has_log_access = server.has_peer_access = True
        if not server.cache:
            server.start()

    async def _replace_process(self, server):
        return server.replace_process() if server.cache else False

    async def _wipe_disk(self, server):
        if not self._stop_for_disk_fault(server):
            return False
        shutil.rmtree(server.directory, ignore_errors=True)
        server.version = self._first_version
        return server.start() if self.generator.random() < 0.8 else None

    async def _interrupt_repair(self, server):
        """Wipe a disk, and cut the power again and again while its blocks are fetched."""
        if await self._wipe_disk(server) is False:
            return False
        for _ in range(4):
            await asyncio.sleep(self.generator.uniform(1, 1.3))
            server.stop()
            server.start()
        return None

    async def _copy_disk(self, server):
        contents = {path: Path(path).read_bytes() for path in server.list_files()}
        self._disk_copies[server.index] = (server.version, contents)

    async def _restore_disk(self, server):
        """Erasure cannot reach a copy from before a leave, so none of those is restored."""
        version, contents = self._disk_copies.get(server.index, (None, None))
        if not contents or self._is_listing_block():
            return False
        for client, record in self.version.clients.items():
            erasures = version.cache[client].erasures if client in version.cache else ()
            if record.state == "left" and all(e.server_index != server.index for e in erasures):
                return False
        if not self._stop_for_disk_fault(server):
            return False
        shutil.rmtree(server.directory, ignore_errors=True)
        for path, content in contents.items():
            Path(path).parent.mkdir(parents=True, exist_ok=True)
            Path(path).write_bytes(content)
        server.version = version
        return None

    async def _damage_files(self, server):
        if self._is_listing_block() or not self._stop_for_disk_fault(server):
            return False
        for path in server.list_files():
            if self.generator.random() < 0.5:
                os.truncate(path, self.generator.randrange(16))
        return server.start()

    def _is_listing_block(self):
        """A start raises no epoch here, so it does not void the listings in flight."""
        queues = [server.cache._local.queue for server in self.servers if server.cache]
        return self._pending_command_count or any(queue.byte_count for queue in queues)

    def _stop_for_disk_fault(self, server):
        if len(self.unrepaired_indices | {server.index}) > (self.server_count - 1) // 2:
            return False
        self.unrepaired_indices.add(server.index)
        server.stop()
        return True
