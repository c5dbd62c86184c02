import asyncio
import socket
from pathlib import Path

import pytest

from cutlayer.system import congestion

ALLOWED_FILE = Path("/proc/sys/net/ipv4/tcp_allowed_congestion_control")


@pytest.mark.parametrize(("is_distant", "restarts"), [(False, 1), (True, 1), (True, 0)])
async def test_only_a_distant_connection_gets_bbr(monkeypatch, tmp_path, is_distant, restarts):
    (tmp_path / "sysctl").write_text(f"{restarts}\n")
    monkeypatch.setattr(congestion, "IDLE_RESTART_FILE", tmp_path / "sysctl")
    monkeypatch.setattr(congestion, "MIN_DISTANT_SECONDS", 0 if is_distant else 10)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        _, writer = await asyncio.open_connection(*listener.getsockname())
        connection = writer.get_extra_info("socket")
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
        congestion.avoid_idle_restart(writer.transport)
        name = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16).rstrip(b"\0")
        writer.close()
    uses_bbr = is_distant and restarts and "bbr" in ALLOWED_FILE.read_text()
    assert name == (b"bbr" if uses_bbr else b"reno")
