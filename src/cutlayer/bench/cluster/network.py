"""A private network in which servers can be partitioned. It needs iproute2 and nftables.

This process runs in a new network namespace, which routes between one namespace per server.
Nothing is changed in the machine's own network.
"""

import itertools
import os
import subprocess
import sys
from collections.abc import Iterable, Sequence
from typing import Self

from cutlayer.bench.cluster.processes import start_process
from cutlayer.protocol.errors import ConfigurationError

_UNSHARE_COMMAND = ("unshare", "--user", "--map-root-user", "--net")
_NAMESPACE_VARIABLE = "CUTLAYER_BENCH_NAMESPACE_PID"
_ROUTER_HOST = "10.200.0.1"

Endpoints = Sequence[int | None]
"""Indexes of servers; None stands for the clients."""


def is_in_private_network() -> bool:
    return os.environ.get(_NAMESPACE_VARIABLE) == str(os.getpid())


def restart_in_private_network() -> None:
    """Run this program again from its start in a new network namespace, unless it is in one."""
    if is_in_private_network():
        return
    probe = subprocess.run(
        [*_UNSHARE_COMMAND, "sh", "-c", "ip link && nft list ruleset"],
        capture_output=True,
        text=True,
    )
    if probe.returncode:
        raise ConfigurationError(
            f"partitions need iproute2, nftables and user namespaces ({probe.stderr.strip()}); "
            "choose other faults with --fault"
        )
    command = [*_UNSHARE_COMMAND, sys.executable, *sys.orig_argv[1:]]
    os.execvpe(command[0], command, os.environ | {_NAMESPACE_VARIABLE: str(os.getpid())})


class PrivateNetwork:
    """A server that runs under `command_prefixes[index]` has the address `hosts[index]`."""

    def __init__(self, server_count: int) -> None:
        if not is_in_private_network():
            raise ConfigurationError("call restart_in_private_network() before PrivateNetwork()")
        self.hosts = [f"10.200.1.{index + 1}" for index in range(server_count)]
        self.command_prefixes: list[list[str]] = []
        self._holders: list[subprocess.Popen[bytes]] = []

    def __enter__(self) -> Self:
        _run_ip(["link set lo up", f"address add {_ROUTER_HOST}/32 dev lo"])
        with open("/proc/sys/net/ipv4/ip_forward", "w") as file:
            file.write("1")
        for index, host in enumerate(self.hosts):
            # The namespace lasts as long as this process, whose first output shows that it exists.
            holder = start_process(
                ["unshare", "--net", "sh", "-c", "echo; exec cat"],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
            )
            self._holders.append(holder)
            assert holder.stdout
            holder.stdout.readline()
            self.command_prefixes.append(["nsenter", f"--net=/proc/{holder.pid}/ns/net"])
            _run_ip(
                [
                    f"link add name server{index} type veth peer name uplink netns {holder.pid}",
                    f"link set server{index} up",
                    f"route add {host}/32 dev server{index} src {_ROUTER_HOST}",
                ]
            )
            _run_ip(
                [
                    "link set lo up",
                    f"address add {host}/32 dev uplink",
                    "link set uplink up",
                    f"route add default via {_ROUTER_HOST} dev uplink onlink",
                ],
                self.command_prefixes[index],
            )
        return self

    def __exit__(self, *exception_info: object) -> None:
        for holder in self._holders:
            holder.communicate()

    def drop_packets(self, pairs: Iterable[tuple[Endpoints, Endpoints]]) -> None:
        """Silently drop the packets from the first to the second endpoints of each pair."""
        hosts = dict([(None, _ROUTER_HOST), *enumerate(self.hosts)])
        rules = [
            f"ip saddr {hosts[source]} ip daddr {hosts[target]} drop"
            for sources, targets in pairs
            for source, target in itertools.product(sources, targets)
        ]
        _run_nft(
            f"table ip faults {{ chain {hook} {{ type filter hook {hook} priority 0; "
            f"{'; '.join(rules)}; }}; }}"
            for hook in ("prerouting", "postrouting")
        )

    def heal(self) -> None:
        _run_nft(["flush ruleset"])


def _run_ip(commands: Iterable[str], prefix: Sequence[str] = ()) -> None:
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def _run_nft(commands: Iterable[str]) -> None:
    subprocess.run(["nft", "--file", "-"], input="\n".join(commands) + "\n", text=True, check=True)
