import pytest

from cutlayer.clinic.scans import decoder_pool


@pytest.fixture(autouse=True)
def limit_decoder_processes(monkeypatch):
    """Starting several processes for each command would take half of these tests' CPU time."""
    monkeypatch.setattr(decoder_pool, "_MAX_PROCESS_COUNT", 1)
