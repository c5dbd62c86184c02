"""The names of the faults. docs/benchmarking.md describes them."""

from collections.abc import Sequence

from cutlayer.protocol.errors import ConfigurationError

NETWORK_FAULTS = ("partition", "partition-one-way", "partition-pair", "partition-all", "black-hole")
SINGLE_SERVER_FAULTS = ("kill-all", "pause-majority", "kill-child", "pause-child", "crash-in-merge")
HANG_FAULTS = ("hang-node", "hang-worker", "hang-cache", "hang-etcd")
SERVER_FAULTS = (
    *("kill", "kill-majority", "pause", "wipe", "restore", "corrupt", "stale-majority"),
    *("crash-in-recovery", "clock-jump"),
    *SINGLE_SERVER_FAULTS,
    *NETWORK_FAULTS,
    *HANG_FAULTS,
)
LINK_FAULTS = ("cut-upload", "cut-download", "silent-link", "late-original")
CLIENT_FAULTS = (*LINK_FAULTS, "client-crash", "resend", "conflict", "every-server")
EXCLUSION_FAULTS = ("suspend", "leave")
"""Client faults that apply only to clients with pending steps."""


def select_faults(
    kinds: Sequence[str], local_server_count: int
) -> tuple[tuple[str, ...], tuple[str, ...]]:
    """Return the server and the client faults among `kinds`; if it is empty, all that can apply."""
    server_faults: tuple[str, ...] = SERVER_FAULTS
    if local_server_count < 3:
        server_faults = SINGLE_SERVER_FAULTS if local_server_count else ()
    possible = server_faults + CLIENT_FAULTS + EXCLUSION_FAULTS
    if impossible := [kind for kind in kinds if kind not in possible]:
        raise ConfigurationError(
            f"the faults {impossible} need a local cluster with --servers 3 or more"
        )
    kinds = kinds or possible
    return (
        tuple(kind for kind in kinds if kind in server_faults),
        tuple(kind for kind in kinds if kind not in server_faults),
    )
