"""Real etcd members under their supervisors, in one event loop and without nodes."""

import asyncio
import contextlib
import secrets
import shutil
import subprocess
import time

import psutil

from cutlayer.bench.cluster.ports import reserve_port_block
from cutlayer.commit.log import CommitRecord
from cutlayer.deployment.certificates import Authority, encode_certificate
from cutlayer.deployment.directories import ServerConfig, ServerDirectory, write_config
from cutlayer.deployment.generations import GenerationTable
from cutlayer.etcd.contents import BARRIER_KEY, encode_record
from cutlayer.etcd.gateway import EtcdGateway
from cutlayer.etcd.log import EtcdLog
from cutlayer.etcd.member import EtcdMember
from cutlayer.protocol.errors import OutcomeUnknownError
from cutlayer.protocol.records import ServerAddress


def make_record(number):
    return CommitRecord(epoch=1, number=number, digest=number.to_bytes(32), coordinator=0)


INITIAL = make_record(0)


def restore_into_empty_directory(copy, destination):
    shutil.rmtree(destination)
    subprocess.run(["cp", "-a", copy, destination], check=True)


def restore_in_place(copy, destination):
    """Overwrites each file and keeps its inode, as `rsync --inplace` does too."""
    subprocess.run(["cp", "-a", f"{copy}/.", destination], check=True)


def restore_from_tar(copy, destination):
    """Replaces each file with a new one, as `rsync` does too."""
    archive = shutil.make_archive(copy, "tar", copy)
    subprocess.run(["tar", "-xf", archive, "-C", destination], check=True)


RESTORE_METHODS = {
    "cp": restore_into_empty_directory,
    "in place": restore_in_place,
    "tar": restore_from_tar,
}


def wait_for_next_creation_time():
    """File times advance once per kernel tick, which is at most 10 ms."""
    time.sleep(0.02)


async def wait_until(condition, timeout=60):
    async with asyncio.timeout(timeout):
        while not condition():
            await asyncio.sleep(0.01)


async def swap_until_known(log, expected, new, timeout=60):
    deadline = time.monotonic() + timeout
    while True:
        try:
            return await log.compare_and_swap(expected, new)
        except OutcomeUnknownError:
            if time.monotonic() > deadline:
                raise


class EtcdHarness:
    def __init__(self, directory, server_count, host="127.0.0.1"):
        self._host = host
        self._stack = contextlib.ExitStack()
        self.indexes = range(server_count)
        self.servers = [self.reserve_address() for _ in self.indexes]
        self._authority = Authority.generate("server CA")
        self.directories = [self._create_directory(directory, index) for index in self.indexes]
        self.data_directories = [directory / f"data-{index}" for index in self.indexes]
        self.ssl_context = self.directories[0].create_peer_client_context()
        self.gateway = EtcdGateway(self.servers, self.ssl_context)
        self.members = {}
        self.record = INITIAL
        self._tasks = {}
        self._logs = []
        self.log = self.open_log(0)

    async def __aenter__(self):
        return self

    async def __aexit__(self, *exception):
        await self.kill(*self.members)
        for log in self._logs:
            await log.close()
        await self.gateway.close()
        self._stack.close()
        for data_directory in self.data_directories:
            shutil.rmtree(data_directory, ignore_errors=True)

    def _create_directory(self, parent, index):
        directory = ServerDirectory(parent / f"server-{index}")
        directory.path.mkdir()
        config = ServerConfig(cluster_id="test", servers=tuple(self.servers), index=index)
        write_config(directory.config_file, config)
        directory.write_credentials(self._authority, f"server-{index}", self._host)
        directory.server_ca_file.write_bytes(encode_certificate(self._authority.certificate))
        return directory

    def reserve_address(self):
        return ServerAddress(self._host, self._stack.enter_context(reserve_port_block()))

    def open_log(self, index):
        def is_verified():
            return index in self.members and self.members[index].is_verified

        self._logs.append(EtcdLog(self.servers, index, self.ssl_context, INITIAL, is_verified))
        return self._logs[-1]

    def start(self, *indexes):
        for index in indexes:

            async def query_peers(index=index):
                peers = self.members.items()
                return {
                    other: peer.disk.get_report(index) for other, peer in peers if other != index
                }

            self.members[index] = EtcdMember(
                self.directories[index],
                self.data_directories[index],
                "127.0.0.1",
                self.servers,
                query_peers,
                GenerationTable(self.data_directories[index]),
            )
            self._tasks[index] = asyncio.create_task(self.members[index].run())

    async def start_all(self):
        self.start(*self.indexes)
        await self.wait_until_healthy()

    async def kill(self, *indexes):
        tasks = [self._tasks.pop(index) for index in indexes]
        for index, task in zip(indexes, tasks, strict=True):
            del self.members[index]
            task.cancel()
        for task in tasks:
            with contextlib.suppress(asyncio.CancelledError):
                await task

    def wipe(self, index):
        shutil.rmtree(self.data_directories[index])

    def find_process(self, index):
        flag = f"--data-dir={self.data_directories[index]}/etcd"
        for process in psutil.Process().children():
            with contextlib.suppress(psutil.Error):
                if flag in process.cmdline():
                    return process
        return None

    async def is_leader(self, index):
        status = await self.gateway.call(index, "maintenance/status", {}, timeout=30)
        return status.get("leader") == status["header"]["member_id"]

    async def move_leadership_to_first_member(self):
        async with asyncio.timeout(60):
            while not await self.is_leader(0):
                await self.log.prefer_local_leader()

    def get_disk_id(self, index):
        """The disk ID changes exactly when the supervisor discards its member."""
        return self.members[index].disk.get_report(index).stamp.disk_id

    async def wait_until_healthy(self):
        def is_healthy():
            for task in self._tasks.values():
                if task.done():
                    task.result()
            return all(
                member.is_ready and not member.unavailable_reason
                for member in self.members.values()
            )

        try:
            await wait_until(is_healthy)
        except TimeoutError:
            problems = {index: member.unavailable_reason for index, member in self.members.items()}
            raise AssertionError(f"members are not healthy: {problems}") from None

    def get_database_file(self, index):
        return self.data_directories[index] / "etcd" / "member" / "snap" / "db"

    async def wait_until_stored(self, index):
        """Wait until a restart would read the last record from the database, not from the WAL.

        bbolt writes a transaction's pages before it commits them, so only the pages of a later
        transaction prove the commit.
        """
        database_file, nonce = self.get_database_file(index), secrets.token_bytes(16)
        await wait_until(lambda: encode_record(self.record) in database_file.read_bytes())
        await self.gateway.call(index, "kv/put", {"key": BARRIER_KEY, "value": nonce}, timeout=30)
        await wait_until(lambda: nonce in database_file.read_bytes())

    async def commit(self, count=1):
        """Commit `count` records. Fails if the last acknowledged record was lost."""
        for _ in range(count):
            new = make_record(self.record.number + 1)
            assert await swap_until_known(self.log, self.record, new) == new
            self.record = new
