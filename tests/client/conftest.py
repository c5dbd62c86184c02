import pytest

from tests.client.mock_cluster import MockCluster


@pytest.fixture
async def mock(tmp_path):
    """Three scripted servers on the test's event loop."""
    async with MockCluster(tmp_path, 3) as cluster:
        yield cluster
