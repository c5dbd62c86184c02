"""Starts and stops a node with all its features."""

import asyncio
import ipaddress
import logging
import resource
import sys
from pathlib import Path

import uvloop

from cutlayer.deployment.directories import ServerDirectory
from cutlayer.etcd.disk_identity import lock_data_directory, sync_copied_directory
from cutlayer.protocol.errors import CutlayerError
from cutlayer.server.node.control.administration import Administration
from cutlayer.server.node.control.configuration import Configuration
from cutlayer.server.node.control.enrollment import Enrollment
from cutlayer.server.node.control.erasure import ErasureApi
from cutlayer.server.node.control.forgetting import ForgettingMonitor
from cutlayer.server.node.control.history import HistoryApi
from cutlayer.server.node.control.inspection import Inspection
from cutlayer.server.node.control.quality import QualityApi
from cutlayer.server.node.control.releases import ReleaseApi
from cutlayer.server.node.control.suspension import AutomaticSuspension
from cutlayer.server.node.node import Node
from cutlayer.server.node.replication.history import HistoryReplica
from cutlayer.server.node.replication.release_files import ReleaseFiles
from cutlayer.server.node.supervision.cache_process import CacheSupervisor
from cutlayer.server.node.supervision.worker_process import WorkerProcess, fork_workers
from cutlayer.system.files import sync_directory
from cutlayer.system.logs import configure_logging
from cutlayer.system.processes import disable_core_dumps, finish_start_up, watch_stop_signals
from cutlayer.system.runtime import tune_process

logger = logging.getLogger(__name__)


def run_node(
    directory: ServerDirectory,
    data_directory: Path,
    worker_count: int,
    listen_host: str | None,
    device: str,
) -> None:
    """Serve until SIGINT or SIGTERM. Raises CutlayerError or OSError if the node cannot go on."""
    config = directory.config
    disable_core_dumps()
    # The children inherit both limits.
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    workers = fork_workers(worker_count)

    configure_logging(f"server-{config.index}")
    # In the heap, freed copies of a large tail would stay resident.
    tune_process(max_heap_buffer_bytes=16 << 20)
    # The merge and disk threads would otherwise wait 5 ms for the GIL after each library call.
    sys.setswitchinterval(0.0005)
    data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    sync_directory(data_directory.parent)
    listen_host = listen_host or _choose_listen_host(config.servers[config.index].host)
    try:
        with lock_data_directory(data_directory):
            sync_copied_directory(data_directory)
            uvloop.run(_serve_node(directory, data_directory, workers, listen_host, device))
    except ExceptionGroup as group:
        error: Exception = group
        while isinstance(error, ExceptionGroup):
            error = error.exceptions[0]
        if isinstance(error, CutlayerError | OSError):
            raise error from None
        raise


def _choose_listen_host(advertised_host: str) -> str:
    """Listen on all interfaces, unless the advertised address is a loopback one."""
    if advertised_host == "localhost":
        return "127.0.0.1"
    try:
        address = ipaddress.ip_address(advertised_host)
    except ValueError:
        return ""  # A name can have addresses of either family.
    return advertised_host if address.is_loopback else str(type(address)(0))


async def _serve_node(
    directory: ServerDirectory,
    data_directory: Path,
    workers: list[WorkerProcess],
    listen_host: str,
    device: str,
) -> None:
    stop_requested = watch_stop_signals()
    node = Node(directory, data_directory, listen_host, device)
    node.pool.forked_processes += workers
    Enrollment(node)
    release_files = ReleaseFiles(node)
    Administration(node, ReleaseApi(node, release_files))
    configuration = Configuration(node)
    cache = CacheSupervisor(node)
    forgetting = ForgettingMonitor(node)
    suspension = AutomaticSuspension(node)
    history_replica = HistoryReplica(node)
    inspection = Inspection(node, lambda: cache.health, forgetting, history_replica)
    inspection.status_extensions.append(QualityApi(node, history_replica).add_quality)
    history = HistoryApi(node, history_replica, inspection.get_status)
    ErasureApi(node.api, cache)
    finish_start_up()
    logger.info("serving %s with %d workers", node.servers[node.index], len(workers))
    async with asyncio.TaskGroup() as tasks:
        running = [
            tasks.create_task(node.run(len(workers))),
            tasks.create_task(cache.run()),
            tasks.create_task(forgetting.run()),
            tasks.create_task(suspension.run()),
            tasks.create_task(configuration.run()),
            tasks.create_task(release_files.run()),
            tasks.create_task(history_replica.run()),
            tasks.create_task(history.run()),
        ]
        await stop_requested.wait()
        logger.info("draining")
        await node.drain(cache.flush_rows)
        for task in running:
            task.cancel()
