import os
import time

import psutil
import pytest

from cutlayer.bench.cluster.local import wait_until
from cutlayer.bench.cluster.process_pool import create_process_pool


def test_busy_process_exits_when_the_context_is_interrupted():
    with pytest.raises(KeyboardInterrupt), create_process_pool(1) as pool:
        pid = pool.submit(os.getpid).result()
        wait_until(pool.submit(time.sleep, 3600).running)
        raise KeyboardInterrupt
    wait_until(lambda: not psutil.pid_exists(pid))
