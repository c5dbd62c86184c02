import asyncio
from unittest.mock import Mock

import pytest

from cutlayer.commit.actions import Send
from cutlayer.commit.messages import Synced
from cutlayer.server.commit_driver import CommitDriver


@pytest.mark.timeout(60)
async def test_a_failed_action_ends_the_driver_though_its_caller_goes_on():
    machine, peers = Mock(), Mock()
    machine.chain.version.tensor_byte_count = 0
    machine.context.max_write_bytes_per_second = 1.0
    machine.take_actions.return_value = []
    driver = CommitDriver(machine, Mock(), Mock(), peers)
    running = asyncio.create_task(driver.run(lambda: True))
    await asyncio.sleep(0)

    peers.send.side_effect = OverflowError
    machine.take_actions.return_value = [Send((1,), Synced(b""))]
    with pytest.raises(OverflowError), driver.update():
        pass
    machine.take_actions.return_value = []
    with pytest.raises(ExceptionGroup) as raised:
        await running
    assert raised.group_contains(OverflowError)
