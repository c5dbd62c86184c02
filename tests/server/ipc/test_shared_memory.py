import os
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from cutlayer.server.ipc import shared_memory


@pytest.fixture
def ring(monkeypatch):
    """A ring of one version, as for a large tail."""
    monkeypatch.setattr(shared_memory, "RING_BYTES", 0)
    descriptor = shared_memory.create_ring(3)
    yield shared_memory.WeightsRing(descriptor, 3)
    os.close(descriptor)


def test_read_waits_for_the_write_of_a_reserved_array(ring):
    reference, values = ring.reserve_array(), []
    with ThreadPoolExecutor() as executor:
        reading = executor.submit(ring.read, reference, values.extend)
        wait([reading], timeout=0.05)
        ring.write(reference, lambda array: array.fill(7))
    assert reading.result()
    assert values == [7, 7, 7]


def test_read_fails_if_its_array_is_reserved_again_during_the_copy(ring):
    reference = ring.reserve_array()
    ring.write(reference, lambda array: array.fill(7))
    assert ring.read(reference, lambda array: ring.reserve_array())
    assert not ring.read(reference, lambda array: ring.reserve_array())


@pytest.mark.parametrize(
    ("slot_mib", "device", "expected"), [(32, "cpu", 16), (32, "cuda:1", 3), (1, "cuda", 32)]
)
def test_accelerator_gets_few_large_slots(slot_mib, device, expected):
    assert shared_memory.get_slot_count(slot_mib << 18, device) == expected
