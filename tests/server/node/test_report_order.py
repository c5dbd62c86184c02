"""The order of a client's reports, under late delivery and clocks that are set back."""

import asyncio
import contextlib
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from cutlayer.protocol.errors import (
    CutlayerError,
    InvalidRequestError,
    OutcomeUnknownError,
    UnavailableError,
)
from cutlayer.protocol.quality import StampedReport
from cutlayer.protocol.records import Identity
from cutlayer.server.node.control import quality
from cutlayer.storage.history import HistoryStore

IDENTITY = Identity("client", "a", "a")


class ReportServer:
    """One of three QualityApis. It reaches only `peers`, and replicates no point."""

    def __init__(self, store):
        self.store, self.peers = store, []
        self.node = node = Mock(servers=range(3), directory=Mock(receipt_key=b"key"))
        node.clock.fetch_time = AsyncMock(return_value=9000.0)
        node.driver = Mock(read=AsyncMock(), version=Mock(feature_level=4))
        node.driver.get_status = lambda: Mock(live_peers=self.peers)
        node.task.task.class_names = ("a", "b")
        node.peers.register = lambda method, handler: setattr(self, "answer_peer", handler)
        node.peers.call = lambda peer, method, payload, timeout: peer.answer_peer(0, payload)
        self.restart_api()

    def restart_api(self):
        replica = Mock(
            reports={},
            call_store=AsyncMock(side_effect=lambda function: function(self.store)),
            publish_points=AsyncMock(side_effect=self.store.add_points),
        )
        self.api = quality.QualityApi(self.node, replica)

    async def create_report(self, accuracy, identity=IDENTITY):
        reply = await self.api._issue_stamp(identity, b"")
        return StampedReport(patient_count=50, accuracy=accuracy, stamp=reply.stamp)

    async def deliver_reports(self, *reports):
        """Return the latest report afterwards."""
        for report in reports:
            await self.api._accept_report(IDENTITY, report)
        return msgspec.json.decode(self.store.list_reports()[0].content)


@pytest.fixture
def servers(tmp_path_factory, monkeypatch):
    """Servers 0 and 2 each form a majority with server 1."""
    monkeypatch.setattr(quality, "require_active_client", Mock())
    with contextlib.ExitStack() as stack:
        stores = [HistoryStore(tmp_path_factory.mktemp("reports")) for _ in range(3)]
        servers = [ReportServer(stack.enter_context(contextlib.closing(each))) for each in stores]
        servers[0].peers = servers[2].peers = [servers[1]]
        yield servers


@pytest.mark.parametrize(("level", "expected_time"), [(2, 9000), (3, 9000), (4, 1000)])
async def test_report_is_dated_before_its_predecessor_only_from_level_4(
    servers, level, expected_time
):
    servers[0].node.clock.fetch_time.side_effect = [9000.0, 1000.0]
    servers[0].node.driver.version.feature_level = level
    latest = await servers[0].deliver_reports(
        *(StampedReport(patient_count=50, accuracy=accuracy) for accuracy in (0.5, 0.75))
    )
    assert latest["accuracy"] == 0.75
    assert latest["reported_at"] == pytest.approx(expected_time, abs=1)


@pytest.mark.parametrize("clock_change", [100, 1, 0, -10, -8000])
async def test_later_report_wins_in_either_order_of_arrival(servers, clock_change):
    servers[0].node.clock.fetch_time.return_value = 9030.0
    servers[2].node.clock.fetch_time.return_value = 9030.0 + clock_change
    reports = [await servers[0].create_report(0.95), await servers[2].create_report(0.55)]
    for server, arrivals in ((servers[0], reports), (servers[2], reports[::-1])):
        assert (await server.deliver_reports(*arrivals))["accuracy"] == 0.55
        assert server.store.read_series(IDENTITY.name)["accuracy"][-1][1] == 0.55


async def test_stamp_follows_a_report_that_only_a_restarted_peer_has(servers):
    await servers[1].deliver_reports(await servers[0].create_report(0.95))
    for server in servers:
        server.restart_api()
        server.node.clock.fetch_time.return_value = 1000.0
    latest = await servers[1].deliver_reports(await servers[2].create_report(0.55))
    assert (latest["accuracy"], latest["reported_at"]) == (0.55, 1000)


async def test_stamp_needs_a_majority_which_may_run_an_older_release(servers):
    servers[1].answer_peer = AsyncMock(side_effect=OutcomeUnknownError("no answer"))
    with pytest.raises(UnavailableError):
        await servers[0].create_report(0.5)
    servers[1].answer_peer = AsyncMock(side_effect=CutlayerError("no such method"))
    assert (await servers[0].create_report(0.5)).stamp


async def test_peer_that_cannot_read_its_history_is_not_part_of_the_majority(servers):
    first = await servers[0].create_report(0.95)
    servers[1].api._replica.call_store.side_effect = UnavailableError("cannot use the history")
    servers[2].node.clock.fetch_time.return_value = 1000.0
    with pytest.raises(UnavailableError, match="no majority"):
        await servers[2].create_report(0.55)
    servers[2].peers = [servers[1], servers[0]]
    second = await servers[2].create_report(0.55)
    assert (await servers[2].deliver_reports(second, first))["accuracy"] == 0.55


async def test_stamp_does_not_wait_for_a_peer_beyond_the_majority(servers):
    servers[0].peers = [servers[2], servers[1]]
    servers[2].answer_peer = lambda sender, payload: asyncio.Event().wait()
    assert (await asyncio.wait_for(servers[0].create_report(0.5), 20)).stamp


async def test_stamp_that_was_not_issued_to_the_client_is_refused(servers):
    own = await servers[0].create_report(0.5)
    foreign = await servers[0].create_report(0.5, Identity("client", "b", "b"))
    for stamp in (foreign.stamp, f"9{own.stamp}", "", "é;é"):
        with pytest.raises(InvalidRequestError, match="stamp was not issued"):
            await servers[0].deliver_reports(msgspec.structs.replace(own, stamp=stamp))


@pytest.mark.xfail(strict=True, reason="the request of an older client carries no order")
async def test_late_attempt_without_a_stamp_does_not_replace_a_later_report(servers):
    first, second = (StampedReport(patient_count=50, accuracy=each) for each in (0.95, 0.55))
    assert (await servers[0].deliver_reports(first, second, first))["accuracy"] == 0.55


@pytest.mark.xfail(strict=True, reason="the stamp of an undelivered report is only in memory")
async def test_stamp_follows_an_undelivered_report_after_a_restart_with_clocks_set_back(servers):
    first = await servers[0].create_report(0.95)
    for server in servers[1:]:
        server.restart_api()
        server.node.clock.fetch_time.return_value = 1000.0
    second = await servers[2].create_report(0.55)
    assert (await servers[0].deliver_reports(second, first))["accuracy"] == 0.55
