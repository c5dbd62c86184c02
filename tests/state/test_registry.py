from cutlayer.protocol.records import ServerAddress
from cutlayer.state.registry import RegistryChanges, SetServerAddress
from cutlayer.state.version import create_first_version


def test_one_round_cannot_give_two_servers_the_same_address():
    first, second, new = (ServerAddress(host, 7400) for host in ("first", "second", "new"))
    changes = RegistryChanges(create_first_version("cluster", {}, (first, second)))
    for index in range(2):
        changes.apply(SetServerAddress(index, new, seen_version=0))
    assert changes.servers == (new, second)
