"""Servers below feature level 4 order a client's reports by `reported_at`."""

import contextlib
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from cutlayer.protocol.quality import QualityReport
from cutlayer.protocol.records import Identity
from cutlayer.server.node.control import quality
from cutlayer.storage.history import HistoryStore


@pytest.mark.parametrize(("level", "expected_time"), [(2, 9000), (3, 9000), (4, 1000)])
async def test_report_is_dated_before_its_predecessor_only_from_level_4(
    tmp_path, monkeypatch, level, expected_time
):
    monkeypatch.setattr(quality, "require_active_client", Mock())
    node = Mock(clock=Mock(fetch_time=AsyncMock(side_effect=[9000.0, 1000.0])))
    node.driver = Mock(read=AsyncMock(), version=Mock(feature_level=level))
    node.task.task.class_names = ("a", "b")
    identity = Identity("client", "a", "a")
    with contextlib.closing(HistoryStore(tmp_path)) as store:
        replica = Mock(
            reports={},
            call_store=AsyncMock(side_effect=lambda function: function(store)),
            publish_points=AsyncMock(side_effect=store.add_points),
        )
        api = quality.QualityApi(node, replica)
        for accuracy in (0.5, 0.75):
            report = QualityReport(patient_count=50, accuracy=accuracy)
            await api._accept_report(identity, report)
        latest = msgspec.json.decode(store.list_reports()[0].content)
    assert latest["accuracy"] == 0.75
    assert latest["reported_at"] == pytest.approx(expected_time, abs=1)
