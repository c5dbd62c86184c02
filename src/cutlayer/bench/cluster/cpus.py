"""Divides this machine's cores between local servers and load processes."""

import os
import re
from collections.abc import Sequence

from cutlayer.protocol.errors import ConfigurationError

# A sample costs the load generator about a third of what it costs a server.
_SERVER_SHARE = 0.75


def parse_cpu_list(text: str) -> list[int]:
    """Parse a list such as "0-7,12" of cores that this process may use."""
    available = os.sched_getaffinity(0)
    cpus: set[int] = set()
    if re.fullmatch(r"\d{1,4}(-\d{1,4})?(,\d{1,4}(-\d{1,4})?)*", text):
        for bounds in (part.split("-") for part in text.split(",")):
            cpus.update(range(int(bounds[0]), int(bounds[-1]) + 1))
    if not cpus or not cpus <= available:
        raise ConfigurationError(
            f"the CPU list is {text!r}; expected a list such as 0-3,6 within {sorted(available)}"
        )
    return sorted(cpus)


def split_cpus(server_cpus: Sequence[int] | None) -> tuple[list[int], list[int]]:
    """Return the cores of the servers and of the load, which overlap only if none is left over."""
    available = sorted(os.sched_getaffinity(0))
    if server_cpus is None:
        server_cpus = available[: max(1, int(_SERVER_SHARE * len(available)))]
    return list(server_cpus), [cpu for cpu in available if cpu not in server_cpus] or available


def build_pinning_prefix(cpus: Sequence[int]) -> list[str]:
    """Return a command prefix that restricts a process and its children to `cpus`."""
    return ["taskset", "--cpu-list", ",".join(map(str, cpus))] if cpus else []
