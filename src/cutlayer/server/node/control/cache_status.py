"""What `status` says about the durability of the replay cache. No I/O."""

from collections.abc import Iterable, Iterator, Mapping

from cutlayer.protocol.cache_records import CacheHealth
from cutlayer.state.version import Version

_MAX_LISTED_NAMES = 5


def find_exposed_clients(version: Version, reports: Mapping[int, CacheHealth]) -> set[str]:
    """Return the clients whose rows may not survive the loss of a minority of the disks.

    `reports` has the servers that answered, by index. A server that is down exposes no client,
    unless it has never committed an escrow key, to which its shares could have been sealed.
    """
    cached = {client for client, entry in version.cache.items() if entry.blocks}
    if len(version.escrow_keys.keys() | reports.keys()) < len(version.servers):
        return cached
    return cached & {client for health in reports.values() for client in health.incomplete_clients}


def list_cache_warnings(version: Version, reports: Mapping[int, CacheHealth]) -> Iterator[str]:
    for index, health in sorted(reports.items()):
        name = f"server {index} ({version.servers[index]})"
        if health.process_failure:
            yield f"{name} stores and erases no cached samples: {health.process_failure}"
        elif health.disk_failure:
            yield f"{name} cannot store or erase some cached samples: {health.disk_failure}"
        elif missing_mib := health.missing_byte_count / 2**20:
            yield f"{name} is repairing its cache: {missing_mib:.1f} MiB remain"
        elif not health.is_complete:
            yield f"{name} has not verified its cache yet"
    if exposed := find_exposed_clients(version, reports):
        yield (
            f"the cached samples of {format_clients(sorted(exposed))} may not survive another "
            "lost disk; replace no disk or server until every server is healthy"
        )
    lost = {
        name: entry.lost_row_count for name, entry in version.cache.items() if entry.lost_blocks
    }
    if lost:
        yield (
            f"{sum(lost.values())} cached samples of {format_clients(sorted(lost))} are lost; "
            "restart the servers on their earlier disks if those exist, or have these clients "
            "train again"
        )


def format_clients(clients: Iterable[str]) -> str:
    names = [repr(name) for name in clients]
    ellipsis = ", ..." if len(names) > _MAX_LISTED_NAMES else ""
    return f"{len(names)} client(s) ({', '.join(names[:_MAX_LISTED_NAMES])}{ellipsis})"
