"""The entry point of the cache process. It imports no torch, so that a replacement is quick."""

import asyncio
import os
import socket
import sys
from pathlib import Path

import uvloop

from cutlayer.deployment.directories import ServerDirectory
from cutlayer.protocol.errors import CutlayerError
from cutlayer.server.cache.host import ProcessHost
from cutlayer.server.cache.service import CacheService
from cutlayer.server.ipc.channel import MessageChannel
from cutlayer.server.ipc.supervisor_messages import NodeUpdate, StartFailure, ToCache
from cutlayer.system.logs import configure_logging
from cutlayer.system.processes import prepare_child, reset_node_watchdog


async def _run_cache(
    directory: ServerDirectory,
    cache_directory: Path,
    channel_descriptor: int,
    inbox_descriptor: int,
    handover_descriptor: int,
) -> None:
    """Exit with code 0 only after writing the handover file."""
    node = await MessageChannel[ToCache].open(socket.socket(fileno=channel_descriptor), ToCache)
    update = await node.receive()
    if not isinstance(update, NodeUpdate):
        sys.exit(1)
    async with asyncio.TaskGroup() as tasks:
        try:
            host = ProcessHost(
                directory, node, update, socket.socket(fileno=inbox_descriptor), tasks
            )
            cache = CacheService(host, cache_directory)
        except (CutlayerError, OSError) as error:
            node.send(StartFailure(str(error)))
            await node.flush_and_close()
            sys.exit(1)
        with open(handover_descriptor, "r+b") as handover_file:
            handover_file.seek(0)
            if handover_file.peek(1):
                cache.import_state(handover_file.read())
            handover_file.seek(0)
            handover_file.truncate()
            tasks.create_task(host.run(reset_node_watchdog))
            tasks.create_task(cache.run())
            await host.wait_until_retired()
            handover_file.write(cache.export_state())
        # The interpreter waits for a write in progress, so the successor finds no torn file.
        sys.exit(0)


if __name__ == "__main__":
    prepare_child()
    configure_logging(f"cache-{os.getpid()}")
    server_directory, cache_directory, *descriptors = sys.argv[1:]
    uvloop.run(
        _run_cache(ServerDirectory(server_directory), Path(cache_directory), *map(int, descriptors))
    )
