"""What a replaced key sends before it is refused does not count against its successor."""

import contextlib

import pytest

from cutlayer import AuthenticationError, Client
from cutlayer.protocol.quality import QualityReport
from cutlayer.server.node.control.quality import MAX_REPORTS_PER_MINUTE
from cutlayer.server.worker.http.flow_control import MAX_BATCHES_PER_CLIENT
from tests.server.raw_http import open_connection


@pytest.fixture
def successor(cluster, client, tmp_path):
    invitation = cluster.admin.invite(client.name, replaces_key=True)[client.name]
    with Client.join(invitation, tmp_path / "new") as new_client:
        yield new_client


def test_its_reports_do_not_use_up_the_limit(client, successor):
    report = QualityReport(patient_count=50, accuracy=0.5)
    for _ in range(MAX_REPORTS_PER_MINUTE):
        with pytest.raises(AuthenticationError):
            client.report_quality(report)
    successor.report_quality(report)


def test_its_unfinished_uploads_do_not_use_up_the_limit(
    cluster, state_directory, successor, make_batch
):
    with contextlib.ExitStack() as stack:
        for _ in range(MAX_BATCHES_PER_CLIENT):
            connection = stack.enter_context(open_connection(cluster, state_directory))
            connection.putrequest("POST", "/v1/steps/1")
            connection.putheader("Content-Length", "1000")
            connection.endheaders(b"\0")
        # The worker gives up on the uploads only after 20 s.
        assert successor.train_step(*make_batch(), timeout=15).step_id == 1
