import asyncio
import contextlib
import socket
from urllib.parse import urlsplit

from cutlayer.etcd.cluster import EtcdCluster
from cutlayer.etcd.gateway import EtcdGateway
from cutlayer.etcd.peer_proxy import serve_peer_proxy
from cutlayer.protocol.records import ServerAddress
from tests.etcd_harness import EtcdHarness
from tests.name_service import MockNameService


async def test_members_form_a_cluster_and_restart_without_lookups_of_their_own(
    tmp_path, monkeypatch
):
    """Only this process can resolve the name, and only its first lookup gets an answer."""
    with contextlib.closing(MockNameService(monkeypatch, {"etcd.test": ["127.0.0.1"]})) as names:
        async with EtcdHarness(tmp_path, 3, "etcd.test") as harness:
            await harness.start_all()
            await harness.commit()
            names.records.clear()
            await harness.kill(1, 2)
            harness.start(1, 2)
            await harness.wait_until_healthy()
            await harness.commit()


async def test_proxy_forwards_to_no_port_but_an_etcd_peer_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        server = ServerAddress(*listener.getsockname())
        async with serve_peer_proxy(lambda: [server]) as variables:
            url = urlsplit(variables["HTTPS_PROXY"])
            reader, writer = await asyncio.open_connection(url.hostname, url.port)
            writer.write(f"CONNECT {server} HTTP/1.1\r\n\r\n".encode())
            assert (await reader.read()).startswith(b"HTTP/1.1 403")
            writer.close()


def test_joining_member_gets_the_time_that_etcd_spends_on_a_name_without_an_answer():
    def get_join_timeout(host):
        servers = [ServerAddress(each, 7400) for each in ("127.0.0.1", "::1", host)]
        return EtcdCluster(EtcdGateway(servers, None), 0).join_timeout

    assert get_join_timeout("dead.test") >= get_join_timeout("127.0.0.2") + 30
