"""The history's store, on simulated time."""

import contextlib
import itertools
import json
import random
import sqlite3
import statistics

import pytest
from msgspec.structs import replace

from cutlayer.protocol.errors import FormatVersionError
from cutlayer.storage.history import (
    FILE_NAME,
    NETWORK,
    DamagedPointError,
    HistoryPoint,
    HistoryStore,
    compute_mean_scores,
    is_damage_error,
    mark_history_damaged,
)

DAY = 86400


@pytest.fixture
def store(tmp_path):
    with contextlib.closing(HistoryStore(tmp_path)) as history_store:
        yield history_store


def create_score(client, time, accuracy):
    return HistoryPoint("scores", client, time, json.dumps({"accuracy": accuracy}))


@pytest.mark.parametrize(
    ("kind", "client", "max_count", "max_gap"),
    [("totals", NETWORK, 1400, DAY), ("status", "clinic", 130, 7 * DAY)],
)
def test_two_years_leave_one_year_in_bounded_space(store, kind, client, max_count, max_gap):
    end = 730 * DAY
    times = [*range(0, end - DAY, 3000), *range(end - DAY, end, 10)]
    for _, group in itertools.groupby(times, lambda time: time // (20 * DAY)):
        points = [HistoryPoint(kind, client, time, f'{{"loss": {time}}}') for time in group]
        store.add_points(points)
        store.downsample_points([client], points[-1].time)
    kept = [time for time, value in store.read_series(client)["loss"] if value == time]
    assert max_count * 0.8 < len(kept) <= max_count
    assert 364 * DAY <= end - kept[0] <= 372 * DAY
    assert kept[-1] == times[-1]
    assert max(b - a for a, b in itertools.pairwise(kept)) <= max_gap + 3000


def test_copies_converge_in_any_order(tmp_path):
    generator, copies = random.Random(0), []
    points = [create_score("a", generator.uniform(0, 30 * DAY), n / 2000) for n in range(2000)]
    for name in "ab":
        (tmp_path / name).mkdir()
        generator.shuffle(points)
        with contextlib.closing(HistoryStore(tmp_path / name)) as copy:
            for part in (points[:1000], points[500:]):
                copy.add_points(part)
                copy.downsample_points(["a"], 30 * DAY)
            last_id, changes = copy.list_changes(0, 10_000)
            copy.add_points(changes)
            assert copy.list_changes(last_id, 10) == (last_id, [])
            copies.append(copy.read_series("a"))
    assert copies[0] == copies[1]


def test_mean_is_of_each_clients_latest_score(store):
    store.add_points([create_score("a", 0, 0.5), create_score("b", 100, 0.7)])
    store.add_points([create_score("a", 200, 0.9), create_score("excluded", 250, 0.0)])
    store.add_points([HistoryPoint("scores", "b", 300, '{"mean_auroc": 0.6}')])
    changes = store.list_score_changes(["a"], 400) + store.list_score_changes(["b"], 400)
    assert compute_mean_scores(changes) == {
        "accuracy": [(0, 0.5), (100, 0.6), (200, 0.8), (300, 0.9)],
        "mean_auroc": [(300, 0.6)],
    }


@pytest.mark.parametrize("mean_gap", [20, 600, 20_000, DAY])
def test_the_mean_keeps_its_start_and_is_true_in_every_tier(store, mean_gap):
    """The most accurate client stops first, so its last score alone would be the best mean."""
    generator, time, latest, true_means = random.Random(mean_gap), 1000.0 * DAY, {}, {}
    final_scores = {"early": 0.9, "middle": 0.7, "late": 0.6}

    def check_means(now):
        store.downsample_points(list(final_scores), now)
        changes = store.list_score_changes(list(final_scores), now)
        first_report = store.read_first_scores(list(final_scores))
        series = compute_mean_scores(changes, first_report)["accuracy"]
        assert (series[0][0], series[-1][0]) == (min(true_means), max(true_means))
        assert dict(series) == pytest.approx({t: true_means[t] for t, _ in series}, abs=1e-5)

    for epoch in range(1, 13):
        for (name, score), epoch_count in zip(final_scores.items(), (6, 9, 12), strict=True):
            if epoch <= epoch_count:
                time += generator.expovariate(1 / mean_gap)
                latest[name] = score * epoch / epoch_count
                point = create_score(name, time, latest[name])
                store.add_points([point, replace(point, kind="first_scores")])
                true_means[time] = statistics.fmean(latest.values())
                check_means(time)
    for step in range(45):
        check_means(time + 60 * 1.3**step)


def test_a_history_without_its_first_report_starts_at_the_end_of_an_interval(store):
    store.add_points([create_score("a", 100, 0.9), create_score("b", 200, 0.5)])
    store.add_points([replace(create_score("c", 300, 0.1), kind="first_scores")])
    store.add_points([create_score("c", 400, 0.4)])
    changes, first_report = (
        store.list_score_changes([*"abc"], DAY),
        store.read_first_scores([*"abc"]),
    )
    assert compute_mean_scores(changes, first_report) == {"accuracy": [(400, 0.6)]}


def test_expiry_changes_no_later_mean(store):
    clients = [*"abc"]
    store.add_points([create_score("a", 0, 0.1), create_score("a", 10 * DAY, 0.5)])
    store.add_points([create_score("b", DAY, 0.7), create_score("c", 50 * DAY, 0.9)])
    store.add_points(create_score(name, 300 * DAY, 0.95) for name in clients)

    def read_means(now):
        store.downsample_points(clients, now)
        return compute_mean_scores(store.list_score_changes(clients, now)).get("accuracy")

    assert read_means(400 * DAY) == [(10 * DAY, 0.6), (50 * DAY, 0.7), (300 * DAY, 0.95)]
    assert store.read_series("a")["accuracy"] == [(10 * DAY, 0.5), (300 * DAY, 0.95)]
    assert read_means(672 * DAY) is None


def test_erasure_leaves_no_bytes_and_ignores_late_points(store, tmp_path):
    def read_files():
        return b"".join(path.read_bytes() for path in tmp_path.iterdir())

    for minute in range(200):
        store.add_points(create_score(name, 60 * minute, 0.25) for name in "abc")
        store.add_points([create_score("leaving", 60 * minute, 0.876543)])
    store.downsample_points(["a", "leaving"], 60 * 200)
    assert b"0.876543" in read_files()
    store.erase_clients(frozenset(["leaving"]))
    store.add_points([create_score("leaving", 60 * 200, 0.876543)])
    assert b"0.876543" not in read_files() and b"leaving" not in read_files()
    assert store.read_series("a")["accuracy"][-1] == (60 * 199, 0.25)


def add_report(store, now, accuracy):
    reported_at = store.find_next_time("scores", "a", now)
    order_time = store.find_next_time("report", "a", reported_at)
    report = HistoryPoint("report", "a", order_time, json.dumps({"reported_at": reported_at}))
    store.add_points([report, create_score("a", reported_at, accuracy)])


@pytest.mark.parametrize("offset", [5, 600, 30 * DAY])
def test_scores_end_with_the_latest_report_after_the_clocks_were_ahead(store, offset):
    for now, accuracy in ((1000 + offset, 0.25), (1010, 0.5), (1000, 0.75)):
        add_report(store, now, accuracy)
    for now in (1000, 60 * DAY):
        store.downsample_points(["a"], now)
        [(time, accuracy)] = store.read_series("a")["accuracy"]
        assert 1000 <= time < 1060 and accuracy == 0.75
        means = compute_mean_scores(store.list_score_changes(["a"], now))
        assert means["accuracy"] == [(time, 0.75)]


def test_report_under_clocks_that_are_behind_deletes_no_score(store):
    for now, accuracy in ((2000, 0.5), (1000, 0.25), (2500, 0.75)):
        add_report(store, now, accuracy)
        store.downsample_points(["a"], now)
    assert store.read_series("a")["accuracy"] == [(1000, 0.25), (2000, 0.5), (2500, 0.75)]


def test_newer_format_is_refused(tmp_path):
    with contextlib.closing(sqlite3.connect(tmp_path / FILE_NAME)) as database:
        database.execute("PRAGMA user_version = 99")
    with pytest.raises(FormatVersionError, match="format version 99"):
        HistoryStore(tmp_path)


@pytest.mark.parametrize(("damage", "min_count"), [("page", 2850), ("truncation", 2700)])
def test_intact_points_of_a_damaged_file_are_kept(tmp_path, damage, min_count):
    points = [create_score(f"client-{index}", 100.0, index) for index in range(3000)]
    with contextlib.closing(HistoryStore(tmp_path)) as store:
        store.add_points(points)
    path = tmp_path / FILE_NAME
    content = bytearray(path.read_bytes())
    if damage == "truncation":
        del content[-2 * 4096 :]
    else:
        start = content.index(b": 1000}") // 4096 * 4096
        content[start : start + 4096] = bytes(4096)
    path.write_bytes(content)
    mark_history_damaged(tmp_path)
    with contextlib.closing(HistoryStore(tmp_path)) as store:
        _, kept_points = store.list_changes(0, len(points))
    assert min_count <= len(kept_points) < len(points) and set(kept_points) <= set(points)
    assert list(tmp_path.iterdir()) == [path]


@pytest.mark.parametrize("page_index", [0, 1], ids=["schema", "root"])
@pytest.mark.parametrize("wal_count", [0, 300])
def test_lost_page_without_points_loses_no_point(store, tmp_path, page_index, wal_count):
    """The files are those of a crash. The reports need up to three overflow pages."""
    points = [create_score(f"clínica-{index}", index / 2, index) for index in range(3000)]
    points += [HistoryPoint("report", str(size), 1.8e9, "x" * size) for size in range(1, 15000, 97)]
    random.Random(0).shuffle(points)
    store.add_points(points[wal_count:])
    store.sync_file()
    store.add_points(points[:wal_count])
    files = {path.name: bytearray(path.read_bytes()) for path in tmp_path.iterdir()}
    files[FILE_NAME][4096 * page_index : 4096 * (page_index + 1)] = bytes(4096)
    (data_directory := tmp_path / "crashed").mkdir()
    for name, content in files.items():
        (data_directory / name).write_bytes(content)
    mark_history_damaged(data_directory)
    with contextlib.closing(HistoryStore(data_directory)) as rebuilt_store:
        assert set(rebuilt_store.list_changes(0, 2 * len(points))[1]) == set(points)


def test_damaged_score_does_not_enter_the_mean(tmp_path):
    with contextlib.closing(HistoryStore(tmp_path)) as store:
        store.add_points([create_score("a", 100, 0.9)])
    path = tmp_path / FILE_NAME
    path.write_bytes(path.read_bytes().replace(b": 0.9}", b": 0.1}"))
    with contextlib.closing(HistoryStore(tmp_path)) as store, pytest.raises(DamagedPointError):
        store.list_score_changes(["a"], 400)


@pytest.mark.parametrize(
    ("text", "offset", "mask"),
    [
        pytest.param(b"TABLE points", 0, 0x80, id="schema-not-utf-8"),
        pytest.param(b"checksum INTEGER", 0, 0x01, id="column-name"),
        pytest.param(b"SQLite format 3", 18, 0x40, id="write-version"),
        pytest.param(b"scoresleaver", 6, 0x01, id="client-name"),
    ],
)
@pytest.mark.parametrize("find_text", [bytearray.index, bytearray.rindex], ids=["first", "last"])
def test_flipped_bit_does_not_prevent_an_erasure(tmp_path, find_text, text, offset, mask):
    """A client's name occurs first in its point, and last in an index."""
    with contextlib.closing(HistoryStore(tmp_path)) as store:
        store.add_points([create_score("leaver", 100, 0.7654321)])
    path = tmp_path / FILE_NAME
    content = bytearray(path.read_bytes())
    content[find_text(content, text) + offset] ^= mask
    path.write_bytes(content)

    def erase_leaver():
        with contextlib.closing(HistoryStore(tmp_path)) as store:
            store.erase_clients(frozenset(["leaver"]))
            store.add_points([create_score("other", 100, 0.5)])

    with pytest.raises((sqlite3.Error, UnicodeDecodeError)) as raised:
        erase_leaver()
    assert is_damage_error(raised.value)
    mark_history_damaged(tmp_path)
    erase_leaver()
    assert list(tmp_path.iterdir()) == [path] and b"0.7654321" not in path.read_bytes()
