"""One process of unpaced clients. It prints a JSON line for each when the load has ended.

The Python of release 0.4.0 can run it too.
"""

import asyncio
import contextlib
import contextvars
import gc
import json
import logging
import tempfile
import time
from pathlib import Path

import click
import torch
import uvloop
from aiohttp.http_writer import StreamWriter
from safetensors.torch import load_file

from cutlayer import Admin, AsyncClient, CutlayerError
from cutlayer.protocol.tensors import load_kernels

BATCH_SIZES = (32, 8, 64, 16, 48, 32, 24, 32)
SLOW_CLIENT_INTERVAL = 5
SLOW_MBIT_RATES = (2, 3.5, 5)

_current_client = contextvars.ContextVar("client", default=None)


class LoadClient:
    """Each client keeps one batch size, so equal turns would be unequal shares."""

    def __init__(self, index, client, bytes_per_second, options):
        self.index, self.client, self.transport = index, client, None
        self.record = {
            "index": index,
            "batch_size": BATCH_SIZES[index % len(BATCH_SIZES)] // options["batch_divisor"],
            "bytes_per_second": bytes_per_second,
            "pause_seconds": options["pause"],
            "upload_times": [],
            "uploaded_bytes": 0,
            "steps": [],
            "failures": [],
            "has_reconnected": False,
            "is_verified": False,
            "error": "",
        }

    async def train_until(self, end, pool, task, method_name):
        _current_client.set(self)
        generator = torch.Generator().manual_seed(self.index)
        row_count, steps = self.record["batch_size"], self.record["steps"]
        try:
            while (started_at := time.time()) < end:
                if self.record["pause_seconds"]:
                    await asyncio.sleep(self.record["pause_seconds"])
                activations, labels = draw_batch(pool, task, row_count, generator)
                arguments = (activations,) if method_name == "predict" else (activations, labels)
                result = await getattr(self.client, method_name)(*arguments)
                if not getattr(result, "gradient", result).sum().isfinite():
                    raise CutlayerError("the reply is not finite")
                del result
                steps.append((started_at, time.time()))
            await self.client.flush()
            sample_count = (await self.client.get_session()).sample_count
            if sample_count != row_count * len(steps) * (method_name != "predict"):
                raise CutlayerError(f"the ledger has {sample_count} samples of {len(steps)} steps")
            self.record["is_verified"] = True
        except CutlayerError as error:
            self.record["error"] = str(error)

    def drop_connection(self):
        self.record["has_reconnected"] = True
        if self.transport:
            self.transport.abort()


def draw_batch(pool, task, row_count, generator):
    activations = pool[torch.randperm(len(pool), generator=generator)[:row_count]]
    labels = torch.randint(task.class_count, (row_count,), generator=generator)
    if task.loss == "multilabel":
        labels = torch.nn.functional.one_hot(labels, task.class_count).float()
    # The library masks the gradient if it finds a ReLU in the autograd graph, as with a head.
    return activations.relu_() if pool.requires_grad else activations, labels


def record_uploads():
    """Count each batch whose safetensors header is written to a connection."""
    write_chunk = StreamWriter.write

    def record_and_write(writer, chunk, **options):
        if load_client := _current_client.get():
            load_client.record["uploaded_bytes"] += len(chunk)
            if b'"activations' in bytes(chunk[:256]):
                load_client.record["upload_times"].append(time.time())
                load_client.transport = writer.transport
        return write_chunk(writer, chunk, **options)

    StreamWriter.write = record_and_write


def record_failure(log_record):
    """Keep the library's reason for each repeated request, and print nothing."""
    if (load_client := _current_client.get()) and log_record.levelno == logging.DEBUG:
        load_client.record["failures"].append((log_record.created, log_record.getMessage()))


async def run_clients(invitations, pool, options, directory):
    async def join_client(index, invitation):
        rate = None
        if options["slow_links"] and index % SLOW_CLIENT_INTERVAL == SLOW_CLIENT_INTERVAL - 1:
            rate = SLOW_MBIT_RATES[index % len(SLOW_MBIT_RATES)] * 1e6 / 8
        state_directory = directory / str(index)
        async with await AsyncClient.join(invitation, state_directory, timeout=120) as client:
            wire_format = options["wire_format"] or (await client.get_session()).clinic.wire_format
        client = AsyncClient(state_directory, max_bytes_per_second=rate, wire_format=wire_format)
        await client.get_session()
        return LoadClient(index, client, rate, options)

    clients = await asyncio.gather(*(join_client(*item) for item in invitations.items()))
    task = (await clients[0].client.get_session()).task
    gc.freeze()
    await asyncio.sleep(options["start_at"] - time.time())
    delay, reconnect_count = options["reconnect"] or (0, 0)
    for client in clients:
        if client.index < reconnect_count:
            offset = delay + client.index / reconnect_count
            asyncio.get_running_loop().call_later(offset, client.drop_connection)
    end = options["start_at"] + options["duration"]
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(options["duration"] + options["drain_timeout"]):
            method_name = options["method"]
            await asyncio.gather(*(c.train_until(end, pool, task, method_name) for c in clients))
    for client in clients:
        click.echo(json.dumps(client.record))
    await asyncio.gather(
        *(each.client.close(timeout=0) for each in clients), return_exceptions=True
    )


@click.command(help=__doc__)
@click.option("--admin", "admin_directory", type=Path, required=True)
@click.option("--activations", "activations_file", type=Path, required=True)
@click.option("--indexes", type=(int, int, int), required=True, help="Start, stop and step.")
@click.option("--start-at", type=float, required=True, help="Unix time.")
@click.option("--duration", type=float, required=True)
@click.option(
    "--method", type=click.Choice(["submit_step", "train_step", "predict"]), default="submit_step"
)
@click.option("--drain-timeout", default=300.0, help="Seconds for the last steps.")
@click.option("--wire-format", help="By default the task's, as for `cutlayer train`.")
@click.option("--batch-divisor", type=click.IntRange(1, 8), default=1, help="For shorter runs.")
@click.option("--pause", default=0.0, help="Seconds before each step, as for a round trip.")
@click.option("--slow-links", is_flag=True, help="Limit every fifth client to 2-5 Mbit/s.")
@click.option("--reconnect", type=(float, int), help="Seconds, and clients that reconnect then.")
def main(admin_directory, activations_file, indexes, **options):
    torch.set_num_threads(1)
    logging.getLogger("cutlayer.client").setLevel(logging.DEBUG)
    logging.getLogger("cutlayer.client").addFilter(record_failure)
    names = {index: f"load-{options['start_at']:.0f}-{index}" for index in range(*indexes)}
    with Admin(admin_directory) as admin:
        invitations = admin.invite(list(names.values()), timeout=120)
    pool = load_file(activations_file)["activations"].float()
    pool.requires_grad_(bool(pool.min() >= 0))
    load_kernels()
    record_uploads()
    with tempfile.TemporaryDirectory() as directory:
        invitations = {index: invitations[name] for index, name in names.items()}
        uvloop.run(run_clients(invitations, pool, options, Path(directory)))


if __name__ == "__main__":
    main()
