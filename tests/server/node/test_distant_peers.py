"""The reports of peers whose round trip needs a raised failure timeout."""

from unittest.mock import Mock

from cutlayer.admin.client import STATUS_TIMEOUT_SECONDS
from cutlayer.commit.timeouts import create_timeouts
from cutlayer.server.node.control.inspection import Inspection
from cutlayer.server.node.replication.release_files import ReleaseFiles

ROUND_TRIP_SECONDS = 0.6


def create_collector(report):
    async def collect_replies(peers, method, reply_type, timeout):
        return dict.fromkeys(peers, report) if timeout > ROUND_TRIP_SECONDS else {}

    node = Mock(index=0, peers=Mock(collect_replies=collect_replies))
    node.driver.timeouts = create_timeouts(failure_seconds=3)
    node.driver.get_status().connected_peers = (1, 2)
    return Mock(_node=node, _create_report=lambda: report)


async def test_status_has_the_reports_of_distant_peers():
    assert set(await Inspection._collect_reports(create_collector(Mock()))) == {0, 1, 2}


async def test_distant_copies_of_a_release_are_counted():
    collector = create_collector(Mock(revision=1, digests={"digest"}))
    assert await ReleaseFiles.find_holders(collector) == {"digest": {0, 1, 2}}


def test_missing_report_does_not_use_up_the_timeout_of_status():
    assert create_timeouts(1 << 30, failure_seconds=5).report < STATUS_TIMEOUT_SECONDS / 2
