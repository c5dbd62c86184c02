"""When the coordinator of three servers raises the feature level from 2 to 3."""

import types
from unittest.mock import AsyncMock, Mock

import pytest

from cutlayer.server.node.control import configuration
from cutlayer.state.task_state import RaiseFeatureLevel


def create_node(levels, connected_peers):
    driver = Mock(submit=AsyncMock(), version=Mock(feature_level=2))
    driver.get_status.return_value = Mock(coordinator=0, connected_peers=connected_peers)
    return Mock(
        index=0, servers=levels, driver=driver, list_supported_feature_levels=lambda: levels
    )


@pytest.mark.parametrize(
    ("levels", "connected_peers", "is_raised"),
    [
        ([3, 3, 3], [1, 2], True),
        ([3, 3, 0], [1], True),
        ([3, 3, 2], [1, 2], False),
        ([3, 0, 0], [], False),
    ],
)
async def test_level_rises_once_a_majority_and_every_connected_server_support_it(
    levels, connected_peers, is_raised
):
    node = create_node(levels, connected_peers)
    await configuration.Configuration(node)._propose_state()
    commands = [call.args[0] for call in node.driver.submit.call_args_list]
    assert commands == [RaiseFeatureLevel(3)] * is_raised


async def test_older_server_holds_the_level_through_a_short_absence(monkeypatch):
    node, now = create_node([3, 3, 2], [1, 2]), 0.0
    clock = types.SimpleNamespace(monotonic=lambda: now)
    monkeypatch.setattr(configuration, "time", clock, raising=False)
    proposer = configuration.Configuration(node)
    await proposer._propose_state()
    node.driver.get_status.return_value.connected_peers, now = [1], 59.0
    await proposer._propose_state()
    node.driver.submit.assert_not_called()
    now = 61.0
    await proposer._propose_state()
    node.driver.submit.assert_called_once_with(RaiseFeatureLevel(3))
