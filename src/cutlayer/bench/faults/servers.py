"""Injects faults into the servers of a local cluster, one at a time."""

import contextlib
import random
import shutil
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from functools import partialmethod
from pathlib import Path
from typing import NamedTuple

import psutil

from cutlayer.bench.cluster import crash_points
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.bench.cluster.network import Endpoints, PrivateNetwork
from cutlayer.bench.cluster.processes import get_process_roles, has_exited
from cutlayer.bench.history.events import Fault
from cutlayer.protocol.errors import ConfigurationError, UnavailableError

_CRASH_TIMEOUT_SECONDS = 15.0
_NODE_HANG_SECONDS = 15.0
_SLOW_RECOVERY_SECONDS = 20.0
_RECOVERY_TIMEOUT_SECONDS = 120.0
_CLOCK_OFFSETS = ("-400d", "-1h", "-10", "+10", "+1h", "+400d")


class Injected(NamedTuple):
    """The fault is held at least until `may_end` returns true."""

    servers: Sequence[int]
    detail: str = ""
    has_majority: bool = True
    may_end: Callable[[], bool] | None = None


Injection = Iterator[Injected]
"""A generator that injects a fault, yields once, and then undoes it. Dead servers are restarted."""


class ServerFaults:
    """Create this before entering `cluster`, because it extends the servers' command lines.

    Server `fault_free_index` is never killed, so that a leak in it can show.
    """

    def __init__(
        self,
        cluster: LocalCluster,
        network: PrivateNetwork | None,
        kinds: Sequence[str],
        seed: int,
        fault_free_index: int | None = None,
    ) -> None:
        self._cluster = cluster
        self._network = network
        self._random = random.Random(seed)
        self._servers = list(range(cluster.server_count))
        self._candidates = [index for index in self._servers if index != fault_free_index]
        self._merge_point_counts: Counter[str] = Counter()
        self._recovery_point_counts: Counter[str] = Counter()
        self._minority_size = (cluster.server_count - 1) // 2
        for index in self._servers:
            directory = self._get_trigger_directory(index)
            directory.mkdir(parents=True)
            cluster.command_prefixes[index] = [
                *(network.command_prefixes[index] if network else ()),
                *cluster.command_prefixes.get(index, ()),
                *(self._prepare_clock(index) if "clock-jump" in kinds else ()),
                *(sys.executable, "-m", crash_points.__name__, str(directory)),
            ]

    def run_fault(self, kind: str, hold_seconds: float) -> Fault:
        """Inject a fault, hold it, undo it, and wait until every server is healthy."""
        inject: Callable[[], Injection] = getattr(self, f"_inject_{kind.replace('-', '_')}")
        try:
            with contextlib.contextmanager(inject)() as injected:
                started_at = time.time()
                time.sleep(hold_seconds)
                if injected.may_end:
                    wait_until(injected.may_end)
                finished_at = time.time()
        except (UnavailableError, TimeoutError) as error:
            return Fault(kind, (), time.time(), time.time(), None, detail=str(error)[:200])
        servers, detail, has_majority, _ = injected
        recovery_seconds = None
        while recovery_seconds is None and time.time() < finished_at + _RECOVERY_TIMEOUT_SECONDS:
            for index in self._servers:
                self._cluster.start(index)
            with contextlib.suppress(UnavailableError):
                status = self._cluster.wait_until_available(5)
                if all(server.healthy for server in status.servers):
                    recovery_seconds = time.time() - finished_at
                elif time.time() > finished_at + _SLOW_RECOVERY_SECONDS:
                    detail = f"{injected.detail} (slow: {'; '.join(status.warnings)})"
            time.sleep(0.1)
        return Fault(
            kind, tuple(servers), started_at, finished_at, recovery_seconds, has_majority, detail
        )

    def _choose_servers(self, count: int) -> list[int]:
        """Return `count` random servers, which two times in three begin with the coordinator."""
        servers = self._random.sample(self._candidates, len(self._candidates))
        if self._random.random() < 2 / 3:
            servers.sort(key=self._cluster.get_coordinator().__ne__)
        return servers[:count]

    def _choose_minority(self) -> list[int]:
        return self._choose_servers(self._random.randint(1, self._minority_size))

    def _choose_majority(self) -> list[int]:
        return self._choose_servers(len(self._servers) - self._minority_size)

    def _list_others(self, servers: Sequence[int]) -> list[int]:
        return [index for index in self._servers if index not in servers]

    def _kill_servers(self, servers: Sequence[int]) -> Injected:
        # Pausing first makes the kills simultaneous.
        for action in (self._cluster.pause, self._cluster.kill):
            for index in servers:
                action(index)
        return Injected(servers, has_majority=len(servers) <= self._minority_size)

    def _pause_servers(self, servers: Sequence[int]) -> Injection:
        for index in servers:
            self._cluster.pause(index)
        yield Injected(servers, has_majority=len(servers) <= self._minority_size)
        for index in servers:
            self._cluster.resume(index)

    def _inject_kill(self) -> Injection:
        yield self._kill_servers(self._choose_minority())

    def _inject_kill_majority(self) -> Injection:
        yield self._kill_servers(self._choose_majority())

    def _inject_kill_all(self) -> Injection:
        yield self._kill_servers(self._candidates)

    def _inject_pause(self) -> Injection:
        return self._pause_servers(self._choose_minority())

    def _inject_pause_majority(self) -> Injection:
        return self._pause_servers(self._choose_majority())

    def _choose_child(self) -> tuple[psutil.Process, Injected]:
        (index,) = self._choose_servers(1)
        child = self._random.choice(self._cluster.list_processes(index)[1:])
        return child, Injected([index], child.name())

    def _inject_kill_child(self) -> Injection:
        child, injected = self._choose_child()
        child.kill()
        yield injected

    def _inject_pause_child(self) -> Injection:
        child, injected = self._choose_child()
        child.suspend()
        yield injected
        with contextlib.suppress(psutil.NoSuchProcess):
            child.resume()

    def _hang_process(self, role: str) -> Injection:
        """A child stays stopped until its node kills it. Nothing supervises a node."""
        (index,) = self._choose_servers(1)
        roles = get_process_roles(self._cluster.list_processes(index))
        process = self._random.choice([each for each in roles if roles[each] == role])
        process.suspend()
        if role == "node":
            resume_at = time.monotonic() + _NODE_HANG_SECONDS
            yield Injected([index], may_end=lambda: time.monotonic() > resume_at)
            process.resume()
        else:
            yield Injected([index], may_end=lambda: has_exited(process))

    _inject_hang_node = partialmethod(_hang_process, "node")
    _inject_hang_worker = partialmethod(_hang_process, "worker")
    _inject_hang_cache = partialmethod(_hang_process, "cache")
    _inject_hang_etcd = partialmethod(_hang_process, "etcd")

    def _drop_packets(self, injected: Injected, *pairs: tuple[Endpoints, Endpoints]) -> Injection:
        assert self._network
        self._network.drop_packets(pairs)
        yield injected
        self._network.heal()

    def _inject_partition(self) -> Injection:
        """Clients still reach both sides."""
        servers = self._choose_minority()
        others = self._list_others(servers)
        return self._drop_packets(Injected(servers), (servers, others), (others, servers))

    def _inject_partition_one_way(self) -> Injection:
        servers = self._choose_minority()
        others = self._list_others(servers)
        detail, pair = self._random.choice(
            [("outgoing", (servers, others)), ("incoming", (others, servers))]
        )
        return self._drop_packets(Injected(servers, detail), pair)

    def _inject_partition_pair(self) -> Injection:
        """Two servers lose each other, and both still reach the rest."""
        servers = self._choose_servers(2)
        return self._drop_packets(Injected(servers), (servers, servers))

    def _inject_partition_all(self) -> Injection:
        injected = Injected(self._servers, has_majority=False)
        return self._drop_packets(injected, (self._servers, self._servers))

    def _inject_black_hole(self) -> Injection:
        """Neither peers nor clients reach the servers, and nothing tells them."""
        servers = self._choose_minority()
        others = [None, *self._list_others(servers)]
        return self._drop_packets(Injected(servers), (servers, others), (others, servers))

    def _inject_wipe(self) -> Injection:
        injected = self._kill_servers(self._choose_minority())
        for index in injected.servers:
            self._cluster.wipe(index)
        yield injected

    def _inject_corrupt(self) -> Injection:
        """Overwrite the start and the middle of a third of one server's files."""
        injected = self._kill_servers(self._choose_servers(1))
        directory = self._cluster.get_data_directory(injected.servers[0])
        paths = sorted(path for path in directory.rglob("*") if path.is_file())
        for path in self._random.sample(paths, (len(paths) + 2) // 3):
            with path.open("r+b") as file:
                for offset in (0, path.stat().st_size // 2):
                    file.seek(offset)
                    file.write(self._random.randbytes(64))
        yield injected

    def _copy_disk(self, index: int) -> Path:
        copy = self._cluster.directory / "disk-copy"
        self._cluster.pause(index)
        shutil.copytree(self._cluster.get_data_directory(index), copy)
        self._cluster.resume(index)
        return copy

    def _replace_disk(self, index: int, copy: Path | None) -> None:
        self._cluster.wipe(index)
        if copy:
            copy.rename(self._cluster.get_data_directory(index))

    def _inject_restore(self) -> Injection:
        (index,) = self._choose_servers(1)
        copy = self._copy_disk(index)
        time.sleep(2)
        self._replace_disk(index, copy)
        yield Injected([index])

    def _inject_stale_majority(self) -> Injection:
        """Only servers that missed the last commits, and one that lost them, are running.

        They are a majority by count, but must refuse until a server that has the commits returns.
        """
        *stale, damaged = self._choose_servers(self._minority_size + 1)
        copy = self._copy_disk(damaged) if self._random.random() < 0.5 else None
        self._kill_servers(stale)
        version = self._cluster.wait_until_available().version
        wait_until(lambda: self._cluster.wait_until_available().version > version + 3)
        self._kill_servers(self._list_others(stale))
        self._replace_disk(damaged, copy)
        for index in (*stale, damaged):
            self._cluster.start(index)
        yield Injected([*stale, damaged], "restored" if copy else "wiped", has_majority=False)

    def _get_trigger_directory(self, index: int) -> Path:
        return self._cluster.directory / f"triggers-{index}"

    def _crash_server(
        self, index: int, points: Sequence[str], point_counts: Counter[str]
    ) -> Injected:
        """Start server `index` if it is down, and crash it at the least used of `points`."""
        points = self._random.sample(points, len(points))
        point = min(points, key=point_counts.__getitem__)
        point_counts[point] += 1
        trigger = self._get_trigger_directory(index) / point
        trigger.touch()
        self._cluster.start(index)
        try:
            wait_until(lambda: not trigger.exists(), _CRASH_TIMEOUT_SECONDS)
        except TimeoutError:
            trigger.unlink(missing_ok=True)
            return Injected([index], f"{trigger.name} (not reached)")
        return Injected([index], trigger.name)

    def _inject_crash_in_merge(self) -> Injection:
        (index,) = self._choose_servers(1)
        is_coordinator = index == self._cluster.get_coordinator()
        points = crash_points.COORDINATOR_POINTS if is_coordinator else crash_points.FOLLOWER_POINTS
        yield self._crash_server(
            index, (*points, *crash_points.NODE_POINTS), self._merge_point_counts
        )

    def _inject_crash_in_recovery(self) -> Injection:
        (index,) = self._choose_servers(1)
        self._random.choice([self._cluster.kill, self._cluster.wipe])(index)
        yield self._crash_server(index, crash_points.RECOVERY_POINTS, self._recovery_point_counts)

    def _set_clock_offset(self, index: int, offset: str) -> Path:
        path = self._get_trigger_directory(index) / "clock"
        path.with_suffix(".new").write_text(offset)
        return path.with_suffix(".new").replace(path)

    def _prepare_clock(self, index: int) -> list[str]:
        """Return a command prefix that shifts the wall clock of Python processes by an offset."""
        library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
        if library is None:
            raise ConfigurationError(
                "the fault clock-jump needs libfaketime (Debian: faketime); "
                "install it or choose other faults with --fault"
            )
        return [
            *("env", f"LD_PRELOAD={library}", "FAKETIME_CACHE_DURATION=1"),
            *("FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_FORCE_MONOTONIC_FIX=0"),
            f"FAKETIME_TIMESTAMP_FILE={self._set_clock_offset(index, '+0')}",
        ]

    def _inject_clock_jump(self) -> Injection:
        (index,) = self._choose_servers(1)
        offset = self._random.choice(_CLOCK_OFFSETS)
        self._set_clock_offset(index, offset)
        yield Injected([index], offset)
        self._set_clock_offset(index, "+0")
