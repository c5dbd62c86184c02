"""The congestion control of a step stream."""

import asyncio
import contextlib
import socket
import struct
import sys
from pathlib import Path

MIN_DISTANT_SECONDS = 0.02
IDLE_RESTART_FILE = Path("/proc/sys/net/ipv4/tcp_slow_start_after_idle")

_MIN_ROUND_TRIP_MICROSECONDS = struct.Struct("148xI")  # tcpi_min_rtt in Linux's struct tcp_info.


def avoid_idle_restart(transport: asyncio.BaseTransport | None) -> None:
    """Switch a connection with a long round trip to BBR, if the kernel allows that.

    Linux's other algorithms start slowly again after each pause between steps, which costs several
    round trips, and only a sysctl turns that off. On a busy local network, BBR is the slower.
    """
    connection = transport and transport.get_extra_info("socket")
    if connection and sys.platform == "linux":
        with contextlib.suppress(OSError, struct.error):
            layout = _MIN_ROUND_TRIP_MICROSECONDS
            info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, layout.size)
            is_distant = layout.unpack(info)[0] >= 1e6 * MIN_DISTANT_SECONDS
            if is_distant and int(IDLE_RESTART_FILE.read_text()):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")
