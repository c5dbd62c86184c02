"""Which server answers a status request, against scripted servers."""

import pytest

from tests.client.mock_cluster import MockCluster


@pytest.mark.parametrize("server_count", [3, 9])
async def test_status_comes_from_the_majority_if_the_minority_is_drawn_first(
    tmp_path, server_count
):
    async with MockCluster(tmp_path, server_count) as mock:
        mock.unavailable_indexes = set(range(server_count // 2))
        admin = mock.open_admin()
        admin.router.shuffle_indexes = lambda: list(range(server_count))
        assert (await admin.get_status()).can_commit


async def test_status_fails_over_from_a_server_that_lost_its_majority(mock):
    admin = mock.open_admin()
    assert (await admin.get_status()).can_commit
    mock.unavailable_indexes = {admin.server_index}
    assert (await admin.get_status()).can_commit


async def test_status_needs_no_file_once_the_admin_is_open(mock):
    admin = mock.open_admin()
    admin.directory.certificate_file.unlink()
    assert (await admin.get_status()).can_commit


async def test_status_names_the_problem_if_no_server_has_a_majority(mock):
    mock.unavailable_indexes, mock.paused_indexes = {0}, {1, 2}
    admin = mock.open_admin()
    for _ in range(2):
        assert (await admin.get_status()).problem == "no majority"
