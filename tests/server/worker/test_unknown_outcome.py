"""The cache admission of a step that commits after its outcome was reported as unknown."""

from unittest.mock import AsyncMock, Mock

import pytest

from cutlayer.protocol.errors import OutcomeUnknownError
from cutlayer.protocol.task import load_task
from cutlayer.server.worker.http.batch_service import BatchService
from cutlayer.system.stage_times import StageTimes


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a duplicate's rows are not cached")
async def test_rows_are_cached_once_a_duplicate_proves_the_commit():
    cache, caller = Mock(), Mock()
    service = BatchService(load_task().task, Mock(stage_times=StageTimes()), Mock(), cache, Mock())
    request = Mock(receive=AsyncMock(side_effect=OutcomeUnknownError("outcome unknown")))
    with pytest.raises(OutcomeUnknownError):
        await service.wait_for_commit(
            Mock(caller=caller, step_id=1, has_trained=True, request=request)
        )
    await service.wait_for_commit(Mock(caller=caller, step_id=1, has_trained=False))
    cache.add_committed_step.assert_called_once()
