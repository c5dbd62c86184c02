"""A simulated `CacheHost` that runs the production cache on real files."""

import asyncio
import contextlib
import glob

import msgspec

from cutlayer.protocol.cache_records import CacheHealth
from cutlayer.protocol.errors import CutlayerError, OutcomeUnknownError, UnavailableError
from cutlayer.server.cache.service import CacheService
from cutlayer.server.ipc.cache_host import compare_versions
from cutlayer.server.ipc.cache_messages import NewBlock

ROW_SIZE = 16
COMMAND_TIMEOUT_SECONDS = 15


class SimulatedServer:
    """`has_log_access` and `has_peer_access` fail independently, as with two sets of ports."""

    def __init__(self, world, index):
        self.index = index
        self.directory = world.directory / str(index) / "cache"
        self.version = world.version
        self.settings = world.settings
        self.cache = None
        self.health = CacheHealth()
        self.has_log_access = self.has_peer_access = True
        self._world = world
        self._tasks = {}
        self._start_version = None

    @property
    def connected_peers(self):
        return [server.index for server in self._world.servers if server.cache]

    def start(self, state=None):
        cache = CacheService(self, self.directory)
        if state:
            cache.import_state(state)
        else:
            self._start_version = self._world.version
        self._create_task(cache.run())

    def stop(self, is_crash=True):
        if self.cache:
            for task in self._tasks:
                task.cancel()
            self.cache._local._disk_thread.stop(is_crash)
            self.cache, self.health = None, CacheHealth()

    def replace_process(self):
        state = self.cache.export_state()
        self.stop(is_crash=False)
        self.start(state)

    def list_files(self):
        return sorted(glob.glob(f"{glob.escape(self.directory)}/*/*"))

    def add_block(self, client, step_id, row_count):
        report = NewBlock(client, step_id, row_count, 0, row_count * ROW_SIZE)
        self.cache.handle_worker_report(msgspec.msgpack.encode(report), self)

    def consume_rows(self, offset, byte_count):
        return contextlib.nullcontext(memoryview(bytes(byte_count)))

    def catch_up(self):
        """Deliver the newest version, and return whether this server has a majority."""
        if not self._world.has_majority(self):
            return False
        previous, self.version = self.version, self._world.version
        if previous is not self.version:
            self.cache.observe_version(self.version, compare_versions(previous, self.version))
        return True

    def attach_listener(self, listener):
        self.cache = listener

    async def read_version(self):
        await asyncio.sleep(self._world.generator.uniform(0.001, 0.1))
        if not self.catch_up():
            await asyncio.sleep(1)
            raise UnavailableError("no majority")

    async def submit_command(self, command):
        """The command may commit after its timeout, and after this server's crash."""
        await self.read_version()
        commit = self._world.create_task(self._world.commit_command(command))
        await asyncio.wait([commit], timeout=COMMAND_TIMEOUT_SECONDS)
        if not (commit.done() and commit.result() and self.catch_up()):
            raise OutcomeUnknownError("the commit timed out")

    async def call_peer(self, index, payload, timeout):
        """The request may arrive after its timeout, and after this server's crash."""
        reply = asyncio.Future()
        self._world.create_task(self._deliver_request(self._world.servers[index], payload, reply))
        await asyncio.wait([reply], timeout=timeout)
        await asyncio.sleep(min(timeout, self._world.draw_delay()))
        if not (reply.done() and reply.result() and self.has_peer_access):
            raise OutcomeUnknownError(f"the call to server {index} failed")
        return reply.result()

    def publish_health(self, health):
        self.health = health
        if health.is_complete and self._start_version:
            self._world.checker.check_health(self, self._start_version)
            self._start_version = None
            self._world.unrepaired_indices.discard(self.index)

    def send_to_workers(self, payload, serial=None):
        pass

    def update_gauges(self, gauges):
        pass

    async def _deliver_request(self, peer, payload, reply):
        await asyncio.sleep(self._world.draw_delay())
        if peer.cache and peer.has_peer_access and self.has_peer_access:
            peer._create_task(peer._answer_request(self.index, payload, reply))

    async def _answer_request(self, sender, payload, reply):
        try:
            reply.set_result(await self.cache.answer_peer(sender, payload))
        except CutlayerError:
            reply.set_result(None)

    def _create_task(self, coroutine):
        task = self._world.create_task(coroutine)
        self._tasks[task] = None
        task.add_done_callback(self._tasks.pop)
