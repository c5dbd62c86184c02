from functools import partial
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest
import torch

from cutlayer.protocol.errors import InvalidBatchError, UnavailableError
from cutlayer.protocol.task import load_task
from cutlayer.server.compute_queue import ComputeQueue
from cutlayer.server.stage_times import StageTimes
from cutlayer.tail.bound_module import BoundModule
from cutlayer.tail.replica import Replica


async def test_a_device_error_rejects_one_batch_and_no_other(make_batch, monkeypatch):
    replica = Replica(load_task(), Path(__file__).parent)
    queue = ComputeQueue(replica, Mock(stage_times=StageTimes()), Mock(), np.empty((1, 1)))
    error = torch.AcceleratorError("device-side assert triggered")
    monkeypatch.setattr(BoundModule, "forward", Mock(side_effect=error))
    predict = partial(Replica.predict, activations=make_batch()[0])
    with pytest.raises(InvalidBatchError, match="device-side assert"):
        await queue.run_committed(4, predict)
    with pytest.raises(UnavailableError):
        await queue.run_committed(4, predict)
    assert queue.device_error is error


async def test_a_failed_rebase_is_repeated(make_batch):
    replica = Mock(rebase=Mock(side_effect=[torch.OutOfMemoryError(), None]))
    weights = Mock(read=lambda reference, copy: copy(reference) or True)
    queue = ComputeQueue(replica, Mock(stage_times=StageTimes()), weights, np.empty((1, 1)))
    arguments = (Mock(), "clinic", 1, Mock(activations=make_batch()[0]), (), Mock())
    with pytest.raises(UnavailableError, match="out of memory"):
        await queue.train(*arguments)
    await queue.train(*arguments)
    assert [call[0] for call in replica.method_calls] == ["rebase", "rebase", "train"]
