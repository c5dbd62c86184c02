"""Real CacheServices with real files, on fake nodes that commit instantly."""

import asyncio

import msgspec

from cutlayer.commit.messages import Contribution
from cutlayer.commit.round import merge_round
from cutlayer.protocol.cache_records import CacheHealth, ErasureReport
from cutlayer.protocol.errors import UnavailableError
from cutlayer.protocol.records import ClientRecord, Identity, ServerAddress
from cutlayer.replay.admission import NewBlock
from cutlayer.replay.escrow import ESCROW_OWNER
from cutlayer.replay.owned_files import get_owner_tag
from cutlayer.replay.quota import EMPTY_CACHE_ENTRY, QuotaPolicy
from cutlayer.server.cache.service import CacheService
from cutlayer.server.ipc.cache_host import compare_versions
from cutlayer.server.ipc.cache_messages import CacheUpdate, NodeInstruction, PlanUpdate
from cutlayer.server.ipc.row_file import RowFile, create_memory_file
from cutlayer.server.ipc.worker_messages import ControlRequest, Failed
from cutlayer.server.node.control.api import ControlApi
from cutlayer.server.node.control.erasure import ErasureApi
from cutlayer.state.version import Version

ROW_SIZE = 100


async def wait_until(condition):
    async with asyncio.timeout(30):
        while not condition():
            await asyncio.sleep(0.01)


def commit_command(version, command, policy, is_new_epoch=False):
    """Return the version after a round with only `command`."""
    contribution = Contribution(0, 0, (), (command,), b"", 0)
    return merge_round(version, 0, [(0, contribution)], None, policy.update_cache, is_new_epoch)[1]


class FakeNode:
    """Implements `CacheHost`."""

    def __init__(self, cluster, index):
        self.cluster = cluster
        self.index = index
        self.data_directory = cluster.directory / str(index)
        self.connected_peers = range(9)
        self.rows = RowFile(create_memory_file())
        self.version = cluster.version
        self.is_connected = self.answers_peers = True
        self.has_discarded_rows = False
        self.start()

    @property
    def settings(self):
        return self.cluster.settings

    def start(self):
        self.api, self.gauges, self.worker_view = ControlApi(), {}, {}
        self.draw_weights = {}
        self.health = CacheHealth()
        ErasureApi(self.api, self)
        CacheService(self, self.data_directory / "cache")
        self.task = asyncio.create_task(self.cache.run())

    def restart(self):
        self.task.cancel()
        self.start()

    def publish(self):
        if self.is_connected:
            previous, self.version = self.version, self.cluster.version
            self.cache.observe_version(self.version, compare_versions(previous, self.version))

    def attach_listener(self, listener):
        self.cache = listener

    def publish_health(self, health):
        self.health = health

    def update_gauges(self, gauges):
        self.gauges.update(gauges)

    async def read_version(self):
        self.cluster.read_count += 1
        self.catch_up()

    def catch_up(self):
        if not self.is_connected:
            raise UnavailableError("no majority")
        self.publish()

    async def submit_command(self, command):
        self.catch_up()
        self.cluster.commit(command)

    async def call_peer(self, index, payload, timeout):
        peer = self.cluster.nodes[index]
        if not (self.is_connected and peer.is_connected and peer.answers_peers):
            raise UnavailableError("unreachable")
        self.cluster.call_count += 1
        self.cluster.peer_requests.append(msgspec.msgpack.decode(payload))
        return await peer.cache.answer_peer(self.index, payload)

    def send_to_workers(self, payload, serial=None):
        instruction = msgspec.msgpack.decode(payload, type=NodeInstruction)
        if isinstance(instruction, CacheUpdate):
            self.worker_view |= instruction.clients
        elif isinstance(instruction, PlanUpdate):
            self.draw_weights = instruction.plan.draw_weights
            self.absent_clients = instruction.plan.absent_clients
        else:
            self.has_discarded_rows = True

    def add_block(self, client, step_id=1, row_count=4):
        size = row_count * ROW_SIZE
        block = NewBlock(client, step_id, row_count, self.rows.append(bytes(size)), size)
        self.cache.handle_worker_report(msgspec.msgpack.encode(block), self.rows)

    def count_readable_blocks(self, client):
        view = self.worker_view.get(client)
        return len(view.readable_blocks) if view else 0

    def list_files(self, kind="*"):
        """Return the files of clients."""
        paths = self.data_directory.glob(f"cache/{kind}/*")
        return sorted(path for path in paths if get_owner_tag(ESCROW_OWNER) not in path.name)

    async def send_admin_request(self, operation, name):
        body = msgspec.json.encode({"name": name})
        request = ControlRequest(1, Identity("admin"), "POST", f"/v1/admin/{operation}", body, "")
        reply = await self.api.answer(request)
        if isinstance(reply, Failed):
            raise reply.error.to_error()
        return msgspec.json.decode(reply.body, type=ErasureReport)


class FakeCluster:
    def __init__(self, directory, server_count, settings, client_names):
        self.directory = directory
        self.settings = settings
        self.policy = QuotaPolicy(settings)
        self.call_count = self.read_count = 0
        self.peer_requests = []
        servers = tuple(ServerAddress("host", port) for port in range(server_count))
        clients = {name: ClientRecord("active", "", 0.0) for name in client_names}
        self.version = Version(0, b"", {}, servers, clients=clients)
        self.nodes = [FakeNode(self, index) for index in range(server_count)]

    def commit(self, command):
        self.version = commit_command(self.version, command, self.policy)
        for node in self.nodes:
            node.publish()

    def get_blocks(self, client):
        return self.version.cache.get(client, EMPTY_CACHE_ENTRY).blocks

    async def wait_until_readable(self, client, block_count=1):
        nodes = [node for node in self.nodes if node.is_connected]
        await wait_until(lambda: all(n.count_readable_blocks(client) == block_count for n in nodes))
