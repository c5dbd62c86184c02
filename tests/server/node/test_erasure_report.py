"""Receipts name the machines that confirmed, or failed to, across replacements of server 2."""

import msgspec
import pytest
from msgspec.structs import replace

from cutlayer.cli.erasure import format_report
from cutlayer.protocol.cache_records import CacheEntry, Erasure
from cutlayer.protocol.records import ClientRecord, ServerAddress
from cutlayer.server.node.control.erasure import build_report
from cutlayer.state.registry import RegistryChanges, SetServerAddress
from cutlayer.state.version import create_first_version
from cutlayer.storage.backup import Backup


@pytest.fixture
def version():
    servers = tuple(ServerAddress(host, 1) for host in "abc")
    return replace(create_first_version("cluster", {}, servers), feature_level=3)


def record_leave(version, name, confirming_indexes):
    number = version.number + 1
    record = version.clients.get(name) or ClientRecord("left", "key", 0.0, changed_version=number)
    entry = CacheEntry(erasures=tuple(Erasure(index, 1.0) for index in confirming_indexes))
    clients, cache = version.clients | {name: record}, version.cache | {name: entry}
    return replace(version, number=number, clients=clients, cache=cache)


def replace_server(version, host):
    changes = RegistryChanges(version)
    changes.apply(SetServerAddress(2, ServerAddress(host, 1), version.number))
    retired_servers = changes.retired_servers
    return replace(
        version, number=version.number + 1, servers=changes.servers, retired_servers=retired_servers
    )


def summarize_report(version, name):
    report = build_report(version, name)
    return list(report.erased_servers)[2:], report.pending_servers


def test_receipts_keep_their_machines_through_two_replacements(version):
    version = record_leave(record_leave(version, "early", range(3)), "late", range(2))
    version = replace_server(version, "d")
    assert summarize_report(version, "late") == ([], ("d:1", "c:1"))
    version = replace_server(record_leave(version, "late", range(3)), "e")
    version = record_leave(version, "last", range(3))
    assert summarize_report(version, "early") == (["c:1"], ())
    assert summarize_report(version, "late") == (["d:1"], ("c:1",))
    assert summarize_report(version, "last") == (["e:1"], ())
    assert "its disk must be destroyed" in format_report(build_report(version, "late"))


def test_receipt_does_not_demand_the_disk_of_a_server_that_has_returned(version):
    version = replace_server(replace_server(record_leave(version, "late", range(2)), "d"), "c")
    text = format_report(build_report(record_leave(version, "late", range(3)), "late"))
    returned, replaced = text.splitlines()[-2:]
    assert returned.startswith("c:1") and "unless it is the one that has confirmed" in returned
    assert replaced.startswith("d:1") and "its disk must be destroyed" in replaced


def test_recovery_keeps_naming_a_machine_that_never_confirmed(version):
    version = record_leave(record_leave(version, "early", range(3)), "late", range(2))
    backup = Backup("cluster", 0.0, "", replace_server(version, "d"))
    version = backup.prepare_recovery((ServerAddress("new", 1),)).version
    version = record_leave(record_leave(version, "early", [0]), "late", [0])
    assert build_report(version, "late").replaced_servers == ("c:1",)
    early = build_report(version, "early")
    assert (list(early.erased_servers), early.pending_servers) == (["new:1"], ())


def test_replacement_adds_no_field_that_older_servers_cannot_decode(version):
    assert replace_server(replace(version, feature_level=2), "d").retired_servers is msgspec.UNSET
