"""Faults on a real cluster with the counting tail. The checker verifies each history."""

import asyncio
import contextlib
import functools
import itertools

import pytest

from cutlayer.admin.client import AsyncAdmin
from cutlayer.bench.cluster.local import wait_until
from cutlayer.bench.cluster.processes import get_process_roles
from cutlayer.bench.counting.tail import COUNTING_TASK_FILE
from cutlayer.bench.faults.clients import FaultyClient
from cutlayer.bench.faults.kinds import CLIENT_FAULTS, EXCLUSION_FAULTS, HANG_FAULTS
from cutlayer.bench.faults.link import Link
from cutlayer.bench.faults.windows import FaultyWindowClient
from cutlayer.bench.history.checker import check_history
from cutlayer.bench.history.events import (
    ACKNOWLEDGED,
    Exclusion,
    FinalEntry,
    History,
    Participant,
    StepCall,
)
from cutlayer.bench.load.launcher import read_final_entries
from cutlayer.bench.load.recorded_client import RETRYABLE_OUTCOMES, RecordedClient
from cutlayer.bench.load.workload import BatchSource
from cutlayer.bench.run import ClusterSettings, start_local_cluster
from cutlayer.client.async_client import AsyncClient
from cutlayer.protocol.task import load_task
from tests.bench.single_step_client import open_single_step_client

_rows = itertools.count()


@pytest.fixture(scope="module")
def counting_cluster(tmp_path_factory):
    settings = ClusterSettings(3, 1, COUNTING_TASK_FILE, faults=("kill",))
    with start_local_cluster(settings, tmp_path_factory.mktemp("counting")) as cluster_and_faults:
        yield cluster_and_faults


class Recording:
    """New clients of the shared cluster, and their history."""

    def __init__(self, cluster, faults, stack):
        self.cluster, self.faults, self.events = cluster, faults, []
        self._stack = stack
        self._source = BatchSource(load_task(COUNTING_TASK_FILE).task, seed=0)

    def add_client(self, addresses=None, timeout=2.5, factory=AsyncClient):
        row = next(_rows)
        participant = Participant(f"client-{row}", row, timeout)
        (directory,) = self.cluster.join_clients([participant.name])
        self.events.append(participant)
        open_client = functools.partial(factory, directory)
        client = RecordedClient(
            participant, open_client, self._source, self.events.append, addresses
        )
        self._stack.push_async_callback(client.close)
        return client

    async def connect_to_each_server(self, factory):
        clients = {}
        while len(clients) < self.cluster.server_count:
            client = self.add_client(timeout=60, factory=factory)
            await client.train_batch(client.make_batch(2))
            clients[client.client.server_index] = client
        return list(clients.values())

    async def add_faulty_client(self, factory):
        link = self._stack.enter_context(contextlib.closing(Link()))
        client = self.add_client(await link.open(self.cluster.addresses), 30, factory)
        faulty = FaultyClient(client, link, self.cluster.addresses, CLIENT_FAULTS, seed=0)
        self._stack.push_async_callback(faulty.close)
        return client, faulty, link

    async def add_faulty_window_client(self, kinds):
        link, servers = (
            self._stack.enter_context(contextlib.closing(Link())),
            self.cluster.addresses,
        )
        client = self.add_client(await link.open(servers), timeout=30)
        admin = AsyncAdmin(self.cluster.admin_directory)
        self._stack.push_async_callback(admin.close)
        faulty = FaultyWindowClient(client, link, servers, kinds, 0, admin, self.events.append)
        self._stack.push_async_callback(faulty.close)
        return client, faulty, link

    def check(self):
        participants = History(self.events).select(Participant)
        history = History(self.events + read_final_entries(self.cluster.admin, participants, True))
        assert check_history(history) == []
        return history


@pytest.fixture
async def recording(counting_cluster):
    async with contextlib.AsyncExitStack() as stack:
        yield Recording(*counting_cluster, stack)


@pytest.mark.parametrize("kind", CLIENT_FAULTS)
@pytest.mark.parametrize("factory", [AsyncClient, open_single_step_client])
async def test_client_fault_applies_each_batch_once(recording, kind, factory):
    client, faulty, link = await recording.add_faulty_client(factory)
    for fault in (None, kind, kind, None):
        call = await faulty.train_with_fault(client.make_batch(8), fault)
        assert call.outcome == ACKNOWLEDGED
        assert link.pending_fault is None
    (entry,) = recording.check().select(FinalEntry)
    assert 4 <= sum(entry.cells) <= (6 if kind == "client-crash" else 4)


@pytest.mark.parametrize("kind", CLIENT_FAULTS + EXCLUSION_FAULTS)
async def test_client_fault_with_pending_steps_applies_each_batch_once(recording, kind):
    client, faulty, link = await recording.add_faulty_window_client([kind])
    for fault in (None, None, None, kind, None, None, kind, None):
        assert await faulty.submit_with_fault(client.make_batch(8), fault)
        assert link.pending_fault is None
    await faulty.finish_training()
    history = recording.check()
    assert bool(history.select(Exclusion)) == (kind in EXCLUSION_FAULTS)
    if kind not in ("client-crash", *EXCLUSION_FAULTS):
        assert history.select(FinalEntry)[0].last_step_id == 8


@pytest.mark.parametrize("factory", [AsyncClient, open_single_step_client])
async def test_step_sent_to_every_server_trains_once(recording, factory):
    client = recording.add_client(timeout=30, factory=factory)
    copies = client.open_pinned_copies(recording.cluster.addresses)
    for step_id in range(1, 11):
        batch = client.make_batch(8)
        calls = await asyncio.gather(*(copy.train_batch(batch, step_id) for copy in copies))
        assert sorted(call.duplicate for call in calls) == [False, True, True]
    await asyncio.gather(*(copy.close() for copy in copies))
    (entry,) = recording.check().select(FinalEntry)
    assert entry.cells[:11] == (1,) * 10 + (0,)


@pytest.mark.parametrize(
    "kind", ["crash-in-merge", "pause", "wipe", "stale-majority", *HANG_FAULTS]
)
async def test_server_fault_under_load_loses_and_repeats_nothing(recording, kind):
    clients = [recording.add_client() for _ in range(4)]
    clients += [recording.add_client(factory=open_single_step_client) for _ in range(4)]
    window_clients = [recording.add_client() for _ in range(2)]
    if kind in HANG_FAULTS:
        # A call that times out fails over in any case.
        clients += [recording.add_client(timeout=60) for _ in range(5)]
        window_clients += [recording.add_client(timeout=60) for _ in range(5)]
    # The clients above connect during the fault, and so avoid its server.
    clients += await recording.connect_to_each_server(open_single_step_client)
    clients += await recording.connect_to_each_server(AsyncClient)
    window_clients += await recording.connect_to_each_server(AsyncClient)
    injection = asyncio.create_task(asyncio.to_thread(recording.faults.run_fault, kind, 1.5))

    async def train_until_recovery(client):
        while not injection.done():
            await client.train_batch(client.make_batch(2))
            await asyncio.sleep(0.05)
        return await client.train_batch(client.make_batch(2))

    async def submit_until_recovery(client):
        while not injection.done():
            assert await client.submit_batch(client.make_batch(2))
            await asyncio.sleep(0.02)
        await client.flush()

    submissions = asyncio.gather(*map(submit_until_recovery, window_clients))
    last_calls = await asyncio.gather(*map(train_until_recovery, clients))
    await submissions
    assert {call.outcome for call in last_calls} == {ACKNOWLEDGED}
    recording.events.append(injection.result())
    recording.check()


@pytest.mark.parametrize(
    ("role", "warning"),
    [
        ("node", "is unreachable"),
        ("worker", "has no worker"),
        ("cache", "the cache process has stalled"),
        ("etcd", "etcd member commits nothing"),
    ],
)
def test_status_names_a_server_with_a_hung_process(counting_cluster, role, warning):
    cluster, _ = counting_cluster
    roles = get_process_roles(cluster.list_processes(2))
    process = next(process for process in roles if roles[process] == role)

    def is_reported():
        status = cluster.wait_until_available()
        return not status.servers[2].healthy and warning in "".join(status.warnings)

    process.suspend()
    try:
        wait_until(is_reported)
    finally:
        process.resume()
    cluster.wait_until_healthy()


async def test_clients_join_while_the_coordinator_fails(recording, tmp_path):
    cluster, client = recording.cluster, recording.add_client()
    invitations = cluster.admin.invite([f"joiner-{index}" for index in range(20)])
    coordinator = cluster.get_coordinator()
    joins = [
        asyncio.create_task(AsyncClient.join(invitation, tmp_path / name))
        for name, invitation in invitations.items()
    ]
    await asyncio.wait(joins, return_when=asyncio.FIRST_COMPLETED)
    cluster.pause(coordinator)
    try:
        assert (await client.train_batch(client.make_batch(2))).outcome == ACKNOWLEDGED
        for joiner in await asyncio.gather(*joins):
            async with joiner:
                assert (await joiner.get_session()).state == "active"
    finally:
        cluster.resume(coordinator)
    recording.check()
    cluster.wait_until_healthy()


@pytest.mark.parametrize("factory", [AsyncClient, open_single_step_client])
async def test_batches_are_refused_without_a_majority(recording, factory):
    cluster, client = recording.cluster, recording.add_client(timeout=1, factory=factory)
    await client.train_batch(client.make_batch(8))
    coordinator = cluster.get_coordinator()
    followers = [index for index in range(3) if index != coordinator]
    batch = client.make_batch(8)
    try:
        for index in followers:
            cluster.pause(index)
        assert (await client.send_batch(batch)).outcome in RETRYABLE_OUTCOMES
        while (await asyncio.to_thread(cluster.admin.get_status, timeout=60)).can_commit:
            pass
        refused = await client.send_batch(client.make_batch(8), step_id=2)
        assert refused.outcome == "unavailable"
    finally:
        for index in followers:
            cluster.resume(index)
    assert (await client.train_batch(batch, step_id=2)).outcome == ACKNOWLEDGED
    history = recording.check()
    assert history.select(FinalEntry)[0].cells[:3] == (1, 1, 0)
    assert max(call.step_id for call in history.select(StepCall)) == 2
    cluster.wait_until_healthy()


@pytest.mark.parametrize("factory", [AsyncClient, open_single_step_client])
async def test_step_cancelled_at_any_moment_trains_once(recording, factory):
    async def cancel_and_resend(client):
        for index in range(40):
            batch, call = client.make_batch(2), None
            with contextlib.suppress(TimeoutError):
                call = await asyncio.wait_for(client.send_batch(batch), 0.02 * (index / 40) ** 2)
            await asyncio.sleep(0.08 * (index % 2))
            # After a call has returned its acknowledgement, the same batch would be a new step.
            if call is None or call.outcome != ACKNOWLEDGED:
                await client.train_batch(batch)

    clients = [recording.add_client(timeout=30, factory=factory) for _ in range(6)]
    await asyncio.gather(*map(cancel_and_resend, clients))
    assert {entry.last_step_id for entry in recording.check().select(FinalEntry)} == {40}
