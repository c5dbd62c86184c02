"""CPU time of the cache's operations on one core, with the reference task and a full cache.

python -m experiments.cache_costs
"""

import tempfile
import timeit
from collections.abc import Callable
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from cutlayer.protocol.cache_records import CacheCommand, CacheEntry
from cutlayer.protocol.records import ClientRecord
from cutlayer.protocol.task import ReplaySettings, load_task
from cutlayer.replay.admission import Demand, RowCollector
from cutlayer.replay.block_store import BlockStore, encrypt_block
from cutlayer.replay.key_shares import combine_shares, create_key
from cutlayer.replay.quota import QuotaPolicy
from cutlayer.replay.rows import RowCodec
from cutlayer.replay.sampling import ReadableBlock, ReplaySampler
from cutlayer.system.runtime import tune_process

CLIENT_COUNT = 400


def print_duration(name: str, function: Callable[[], object]) -> None:
    milliseconds = sorted(1000 * total / 50 for total in timeit.repeat(function, number=50))
    print(f"{name:58}{milliseconds[2]:7.3f} ms ({milliseconds[0]:.3f}-{milliseconds[-1]:.3f})")


def main(directory: Path) -> None:
    tune_process()
    task, generator = load_task().task, np.random.default_rng(0)
    codec, store = RowCodec(task, (task.class_count,)), BlockStore(directory)
    activations = generator.random((32, *task.activation_shape), np.float32)
    labels, key = generator.integers(task.class_count, size=32), create_key(9)
    rows = codec.quantize_rows(activations, labels)

    collector, demand = RowCollector(codec, False, generator), Demand(128, 0, 4, True)
    print_duration(
        "offer a batch of 32 rows",
        lambda: collector.select_rows("a", activations, labels, sample_count=10**6, demand=demand),
    )
    print_duration(
        "mix a block's views, without the teacher's passes",
        lambda: codec.add_views(rows, lambda _: np.zeros(1, np.float32), generator),
    )
    print_duration("encrypt a block", lambda: encrypt_block(key, 1, codec.serialize_rows(rows), 32))

    sampler = ReplaySampler(codec, store, generator)
    for client in map(str, range(CLIENT_COUNT)):
        block, content = encrypt_block(key, 1, codec.serialize_rows(rows), 32)
        store.write_file(client, block.block_id, content)
        sampler.set_blocks(client, (ReadableBlock(block, key.secret),))
    weights = dict.fromkeys(map(str, range(CLIENT_COUNT)), 1.0)
    print_duration("read, decrypt and mix 32 replay rows", lambda: sampler.draw_rows(32, weights))
    print_duration("rebuild a key on 9 servers", lambda: combine_shares(key.key_id, key.shares, 9))

    entry = CacheEntry((block,), block.row_count, block.byte_count)
    cache = dict.fromkeys(map(str, range(10_000)), entry)
    clients = dict.fromkeys(cache, ClientRecord("active", "", 0))
    policy = QuotaPolicy(ReplaySettings(budget_mib=1e5))
    commands = [CacheCommand("0", replace(block))]
    print_duration(
        "list a block with 10,000 clients", lambda: policy.update_cache(cache, clients, commands)
    )
    print(f"a row has {block.row_size} bytes")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        main(Path(temporary_directory))
