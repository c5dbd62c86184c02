import platform
import subprocess
import sys

import pytest

COUNT_PAGE_FAULTS = """
import resource, torch
from cutlayer.system.runtime import raise_heap_thresholds

raise_heap_thresholds()
for _ in range(10):
    fault_count = resource.getrusage(resource.RUSAGE_THREAD).ru_minflt
    buffers = [bytearray(2 << 20) for _ in range(8)]
    del buffers
print(resource.getrusage(resource.RUSAGE_THREAD).ru_minflt - fault_count)
"""


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="the thresholds are glibc's")
def test_freed_batches_stay_mapped():
    assert int(subprocess.check_output([sys.executable, "-c", COUNT_PAGE_FAULTS])) < 100


def test_the_heap_trimmer_survives_the_limit_of_descriptors():
    script = """
import resource
from cutlayer.system.runtime import HeapTrimmer
trimmer = HeapTrimmer(0)
resource.setrlimit(resource.RLIMIT_NOFILE, (3, 3))
trimmer.trim_if_grown()
"""
    assert subprocess.run([sys.executable, "-c", script]).returncode == 0
