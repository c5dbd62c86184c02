import numpy as np
import pytest

from cutlayer.protocol.cache_records import BlockRef
from cutlayer.protocol.task import TaskSettings
from cutlayer.replay import admission
from cutlayer.replay.admission import Demand, RowCollector
from cutlayer.replay.block_queue import BlockQueue, QueuedBlock, is_block_accepted
from cutlayer.replay.rows import RowCodec


class ListingCollector:
    """A collector whose blocks are listed at once."""

    def __init__(self, loss="cross_entropy", row_limit=128):
        codec = RowCodec(TaskSettings("", (4,), 14, loss), (14,))
        self.collector = RowCollector(codec, loss == "multilabel", np.random.default_rng(0))
        self.row_limit = row_limit
        self.blocks = []
        self.sample_count = 0
        self.is_accepting = True

    def get_demand(self):
        missing_count = max(0, self.row_limit - sum(map(len, self.blocks)))
        return Demand(self.row_limit, missing_count, min(4, len(self.blocks)), self.is_accepting)

    def train(self, batch_size, labels=None):
        self.sample_count += batch_size
        selection = self.collector.select_rows(
            "a",
            np.zeros((batch_size, 4), np.float32),
            np.zeros(batch_size, int) if labels is None else labels,
            sample_count=self.sample_count,
            demand=self.get_demand(),
        )
        self.collector.add_step("a", 1, selection, demand=self.get_demand(), now=0)
        self.take_blocks(0)

    def take_blocks(self, now):
        while taken := self.collector.take_block("a", self.get_demand(), now):
            self.blocks.append(taken[1])


@pytest.mark.parametrize("batch_size", [1, 7, 32, 200])
def test_batch_size_changes_neither_the_fill_nor_the_refresh_rate(batch_size):
    worker = ListingCollector()
    while worker.sample_count < 128:
        worker.train(batch_size)
    assert [len(block) for block in worker.blocks] == [32] * 4
    worker.sample_count = 20_000
    while worker.sample_count < 40_000:
        worker.train(batch_size)
    assert 26 <= len(worker.blocks) - 4 <= 35  # 5% of 20,000 rows are 31 blocks.


def test_client_that_goes_absent_after_three_rows_is_cached():
    worker = ListingCollector()
    for _ in range(3):
        worker.train(1)
    assert worker.blocks == []
    worker.take_blocks(now=1.5)
    assert [len(block) for block in worker.blocks] == [3]


@pytest.mark.parametrize(("row_limit", "expected"), [(5, [5]), (0, [])])
def test_blocks_are_no_larger_than_the_quota(row_limit, expected):
    worker = ListingCollector(row_limit=row_limit)
    worker.train(32)
    assert [len(block) for block in worker.blocks] == expected


def test_one_block_waits_while_the_node_is_not_accepting():
    worker = ListingCollector()
    worker.is_accepting = False
    for _ in range(20):
        worker.train(32)
    worker.is_accepting = True
    worker.take_blocks(now=0)
    assert [len(block) for block in worker.blocks] == [32]
    worker.take_blocks(now=301)
    assert worker.collector.list_clients() == []


def test_rare_positives_are_in_the_cache_at_every_moment():
    worker, generator = ListingCollector("multilabel"), np.random.default_rng(1)
    prevalences = np.geomspace(0.002, 0.18, 14)
    for step in range(1500):
        worker.train(32, (generator.random((32, 14)) < prevalences).astype(np.float32))
        if step > 200:
            assert np.concatenate(worker.blocks[-4:])["targets"].any(axis=0).all()


def test_selected_rows_are_not_collected_before_their_commit():
    worker, batch = ListingCollector(), (np.zeros((32, 4), np.float32), np.zeros(32, int))
    collector, demand = worker.collector, worker.get_demand()
    selection = collector.select_rows("a", *batch, sample_count=32, demand=demand)
    assert len(selection.rows) == 32
    assert collector.list_clients() == []
    collector.add_step("a", 1, selection, demand=Demand(0, 0, 0, False), now=0)  # It has left.
    assert collector.list_clients() == []


def test_clients_take_turns_when_few_blocks_are_accepted():
    worker, order = ListingCollector(), []
    demand, batch = worker.get_demand(), (np.zeros((32, 4), np.float32), np.zeros(32, int))
    for _ in range(6):
        for client in "abc":
            selection = worker.collector.select_rows(client, *batch, sample_count=32, demand=demand)
            worker.collector.add_step(client, 1, selection, demand=demand, now=0)
        order.append(worker.collector.list_pending_clients(0)[0])
        worker.collector.take_block(order[-1], demand, 0)
    assert order == list("abcabc")


@pytest.mark.parametrize(
    ("queued_mib", "queued_row_count", "missing_row_count", "expected"),
    [
        (1, 0, 0, True),
        (1, 32, 0, False),
        (9, 0, 0, False),
        (9, 32, 64, True),
        (65, 32, 64, False),
        (999, 0, 64, True),
    ],
)
def test_long_queue_accepts_only_clients_below_their_quota(
    queued_mib, queued_row_count, missing_row_count, expected
):
    assert is_block_accepted(queued_mib << 20, queued_row_count, missing_row_count) == expected


def test_queue_serves_newcomers_first_and_then_in_order_of_arrival():
    queue = BlockQueue()
    for client, held_row_count in [("a", 128), ("b", 128), ("new", 0), ("new", 32), ("left", 0)]:
        block = BlockRef(f"{client}{held_row_count}", "", 1, 32, 99)
        queue.add_block(QueuedBlock(client, block, None, b"", held_row_count))
    queue.remove_client("left")
    assert (queue.count_rows("new"), queue.byte_count) == (64, 4 * 99)
    order = []
    while queued := queue.find_next_block():
        queued.is_sending = True
        order.append(queued.client)
    assert order == ["new", "new", "a", "b"]


def test_waiting_rows_are_bounded_and_first_blocks_have_a_reserve(monkeypatch):
    codec = RowCodec(TaskSettings("", (4,), 14), (14,))
    monkeypatch.setattr(admission, "MAX_COLLECTED_BYTES", 500 * codec.uncompressed_row_size)
    collector, demand = (
        RowCollector(codec, False, np.random.default_rng(0)),
        Demand(128, 128, 0, True),
    )
    batch = np.zeros((128, 4), np.float32), np.zeros(128, int)
    for client in map(str, range(12)):
        selection = collector.select_rows(client, *batch, sample_count=128, demand=demand)
        collector.add_step(client, 1, selection, demand=demand, now=0)
    row_counts = [0] * 12
    for index in range(12):
        while taken := collector.take_block(str(index), demand, now=0):
            row_counts[index] += len(taken[1])
    assert row_counts == [128, 122, *[32] * 7, 26, 0, 0]


def test_exact_rows_of_one_row_batches_count_by_their_size(monkeypatch):
    codec = RowCodec(TaskSettings("", (4096,), 2), (2,))
    monkeypatch.setattr(admission, "MAX_COLLECTED_BYTES", 400 * codec.uncompressed_row_size)
    collector = RowCollector(codec, False, np.random.default_rng(0))
    batch, demand = (np.ones((1, 4096), np.float32), np.zeros(1, int)), Demand(128, 128, 0, True)
    clients = list(map(str, range(12)))
    for client in clients * 32:
        selection = collector.select_rows(client, *batch, sample_count=1, demand=demand)
        collector.add_step(client, 1, selection, demand=demand, now=0)
    blocks = filter(None, (collector.take_block(client, demand, now=10) for client in clients))
    byte_count = sum(len(payload) for _, rows in blocks for payload in rows["payload"])
    assert 0.9 < byte_count / admission.MAX_COLLECTED_BYTES <= 1
