"""A listing that is in flight while one of its two holders restarts from an older copy."""

import asyncio
import contextlib
import shutil

import pytest

from tests.simulation.cache.world import CacheWorld
from tests.simulation.checker import ViolationError


class RestoredHolderWorld(CacheWorld):
    def __init__(self, has_epochs):
        super().__init__(seed=1)
        assert self.server_count == 3
        self._has_epochs, self._long_delay_probability = has_epochs, 0

    def _is_listing_block(self):
        return False

    async def _run_schedule(self):
        async with asyncio.TaskGroup() as tasks:
            self.create_task = tasks.create_task
            sender, holder, other = self.servers
            for server in self.servers:
                server.start()
            await asyncio.sleep(5)
            await self._copy_disk(holder)
            other.has_peer_access, self._listing_delay = False, 12
            await self._add_block(sender)
            await asyncio.sleep(1)
            other.has_peer_access, self._listing_delay = True, 0
            assert await self._restore_disk(holder) is not False
            holder.start()
            self.is_new_epoch = self._has_epochs
            await asyncio.sleep(5)
            assert holder.health.is_complete and self._pending_command_count == 1
            # The holder is healthy, so another disk may now be lost.
            assert self._stop_for_disk_fault(sender)
            shutil.rmtree(sender.directory)
            await asyncio.sleep(30)
            self.checker.check_safety()
            for server in self.servers:
                server.stop()


@pytest.mark.parametrize("has_epochs", [True, False])
def test_block_is_not_listed_on_a_reply_from_before_a_restart(has_epochs):
    with contextlib.nullcontext() if has_epochs else pytest.raises(ViolationError, match="decrypt"):
        RestoredHolderWorld(has_epochs).run()
