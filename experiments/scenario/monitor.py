"""Observes the cluster through the admin API, and one server through its machine's /proc."""

import asyncio
import contextlib
import time
from collections import defaultdict
from pathlib import Path
from statistics import fmean

from cutlayer.admin.client import AsyncAdmin
from cutlayer.admin.erasure import audit_client
from cutlayer.bench.cluster.monitor import measure_server_usage
from cutlayer.bench.cluster.processes import list_process_tree
from cutlayer.bench.history.events import FinalEntry
from cutlayer.protocol.api import StatusReply
from cutlayer.protocol.errors import OutcomeUnknownError, UnavailableError
from experiments.scenario.observations import Audit, StatusSample, open_observer
from experiments.scenario.timeline import Timeline

USAGE_INTERVAL_SECONDS = 1.0
_STATUS_INTERVAL_SECONDS = 1.5
_AUDIT_TIMEOUT_SECONDS = 30.0


async def monitor_cluster(
    timeline: Timeline, admin_directory: Path, output_directory: Path
) -> None:
    """Sample the status during the run, then record the erasures and the final ledger."""
    groups = {member.name: member.group for member in timeline.list_members()}
    async with contextlib.AsyncExitStack() as stack:
        observe = stack.enter_context(open_observer(output_directory, "monitor"))
        admin = AsyncAdmin(admin_directory)
        stack.push_async_callback(admin.close)
        observe(timeline)
        await timeline.wait_for_event("enrollment")
        while True:
            is_final = time.time() > timeline.get_time("final_ledger")
            try:
                status = await admin.get_status()
            except (UnavailableError, OutcomeUnknownError) as error:
                status = admin.create_failed_status(str(error))
            observe(_summarize_status(status, groups))
            if is_final and status.can_commit:
                break
            await asyncio.sleep(_STATUS_INTERVAL_SECONDS)
        for client in status.clients:
            observe(FinalEntry(client.name, client.last_step_id, client.sample_count))
        for member in timeline.list_members("leaver"):
            observe(Audit(await audit_client(admin, member.name, _AUDIT_TIMEOUT_SECONDS)))


def _summarize_status(status: StatusReply, groups: dict[str, str]) -> StatusSample:
    counts = defaultdict(list)
    for client in status.clients:
        counts[groups.get(client.name, "other")].append(client.cached_samples)
    ranges = {group: (min(each), fmean(each), max(each)) for group, each in counts.items()}
    return StatusSample(time.time(), status.can_commit, status.servers, ranges)


def sample_usage(index: int, pid: int, data_directory: Path, output_directory: Path) -> None:
    """Record the usage of server `index` until its node process `pid` is gone."""
    with open_observer(output_directory, f"server-{index}-{time.time():.0f}") as observe:
        while processes := list_process_tree(pid):
            for usage in measure_server_usage(index, processes, data_directory):
                observe(usage)
            time.sleep(USAGE_INTERVAL_SECONDS)
