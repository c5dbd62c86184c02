import contextlib

import pytest

from cutlayer.storage.history import HistoryPoint, HistoryStore


@pytest.mark.xfail(strict=True, reason="the history is not encrypted")
def test_scores_are_unreadable_on_the_disk_of_a_server_that_is_off(tmp_path):
    with contextlib.closing(HistoryStore(tmp_path)) as store:
        store.add_points([HistoryPoint("scores", "leaving", 0.0, '{"accuracy":0.876543}')])
    assert not any(b"0.876543" in path.read_bytes() for path in tmp_path.iterdir())
