import socket

import pytest

from cutlayer.server.ipc.channel import create_listener
from cutlayer.server.node.process import _choose_listen_host


@pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="the kernel has no IPv6")
def test_server_with_a_host_name_listens_on_both_address_families():
    with create_listener(_choose_listen_host("server.test"), 0) as listener:
        host, port, *_ = listener.getsockname()
        assert host == "::"
        socket.create_connection(("127.0.0.1", port), 60).close()
