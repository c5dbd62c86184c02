"""A worker follows the settings that its node sends while it runs."""

from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from cutlayer import Client
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.protocol.errors import UnavailableError
from cutlayer.protocol.task import load_task
from cutlayer.server.ipc.worker_messages import Abandoned
from cutlayer.server.worker.http.batch_service import BatchService
from cutlayer.system.stage_times import StageTimes
from tests.admin.harness import get_client_status


def test_rows_are_compressed_once_the_budget_is_lowered(tmp_path, make_batch):
    with LocalCluster(tmp_path) as cluster:

        def measure_row_size(name):
            previous_size = cluster.admin.get_status().servers[0].cache_bytes
            with Client(*cluster.join_clients([name])) as client:
                client.train_step(*make_batch(32))
            wait_until(lambda: get_client_status(cluster, name).cached_samples == 32)
            wait_until(lambda: cluster.admin.get_status().servers[0].cache_bytes > previous_size)
            return (cluster.admin.get_status().servers[0].cache_bytes - previous_size) / 32

        uncompressed_size = measure_row_size("before")
        cluster.admin.configure({"replay.budget_mib": 512}, confirm=True)
        assert measure_row_size("after") < uncompressed_size / 2


async def test_a_batch_is_not_trained_if_the_limits_change_during_its_admission():
    settings, link, queue = load_task().task, Mock(stage_times=StageTimes()), AsyncMock()
    service = BatchService(settings, link, queue, Mock(), Mock())

    async def admit_batch(reply_type):
        service.set_limits(replace(settings, max_batch_size=1))
        return Mock(is_new=True)

    job = Mock(started_at=0.0, credit=Mock(transfer_seconds=0.0), request=Mock(receive=admit_batch))
    with pytest.raises(UnavailableError, match="settings"):
        await service._compute_batch(job, Mock(activations=range(2)), None)
    link.send.assert_called_with(Abandoned(job.request.request_id))
    queue.train.assert_not_called()
