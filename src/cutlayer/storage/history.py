"""A server's copy of the history, in SQLite. Older points are kept at longer intervals.

In each interval the latest point wins, and of a client's "first_scores" the earliest, so copies
converge in whatever order points arrive.
"""

import contextlib
import itertools
import json
import logging
import math
import operator
import sqlite3
import zlib
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Literal, NamedTuple, cast

import msgspec
import numpy as np
from msgspec.structs import astuple

from cutlayer.protocol.checked_format import check_format_version
from cutlayer.protocol.quality import SCORE_METRICS, Series
from cutlayer.storage.sqlite_pages import read_leaf_rows

FORMAT_VERSION = 2
FILE_NAME = "history.sqlite"
_DAMAGED_FILE_NAME = f"{FILE_NAME}.damaged"
# A damaged schema gives SQLITE_ERROR, and a damaged header can give SQLITE_READONLY.
_DAMAGE_CODES = (
    sqlite3.SQLITE_CORRUPT,
    sqlite3.SQLITE_NOTADB,
    sqlite3.SQLITE_ERROR,
    sqlite3.SQLITE_READONLY,
)
NETWORK = ""
"""The `client` of the network's points. No client has this name."""
_HOUR, _DAY = 3600, 86400
RETENTION_SECONDS = 371 * _DAY
SCORES_INTERVAL_SECONDS = 60
_TIME_INCREMENT = 0.001

Kind = Literal["totals", "loss", "status", "scores", "first_scores", "report"]

logger = logging.getLogger(__name__)


class _Tier(NamedTuple):
    """From `min_age` seconds, one point is kept per `interval`, a multiple of the previous one."""

    min_age: int
    interval: int


_NETWORK_TIERS = (_Tier(0, 10), _Tier(_HOUR, 300), _Tier(_DAY, _HOUR), _Tier(14 * _DAY, _DAY))
_CLIENT_TIERS = (
    _Tier(0, SCORES_INTERVAL_SECONDS),
    _Tier(1800, _HOUR),
    _Tier(_DAY, _DAY),
    _Tier(14 * _DAY, 7 * _DAY),
)
_TIERS: dict[Kind, tuple[_Tier, ...]] = {
    "totals": _NETWORK_TIERS,
    "loss": _NETWORK_TIERS,
    "status": _CLIENT_TIERS,
    "scores": _CLIENT_TIERS,
    "first_scores": (_Tier(0, 1 << 60),),
    "report": (_Tier(0, 1 << 60),),  # Only the latest.
}

# Commits are not synced, so that they do not compete with those of versions. `sync_file` is.
_SCHEMA = f"""
PRAGMA locking_mode = EXCLUSIVE;
PRAGMA journal_mode = WAL;
PRAGMA synchronous = NORMAL;
PRAGMA secure_delete = ON;
CREATE TABLE IF NOT EXISTS points (
    id INTEGER PRIMARY KEY AUTOINCREMENT, kind TEXT, client TEXT, bucket INTEGER, time REAL,
    content TEXT, checksum INTEGER, UNIQUE (kind, client, bucket)
);
PRAGMA user_version = {FORMAT_VERSION};
"""
_INSERT = """
REPLACE INTO points (kind, client, time, content, bucket, checksum) SELECT ?1, ?2, ?3, ?4, ?5, ?6
WHERE NOT EXISTS (
    SELECT 1 FROM points WHERE kind = ?1 AND client = ?2 AND bucket = ?5
    AND CASE kind WHEN 'first_scores' THEN time <= ?3 ELSE time >= ?3 END
)"""
_SELECT = "SELECT id, checksum, kind, client, time, content FROM points"
_HAS_CLIENT = "client IN (SELECT value FROM json_each(:clients))"
# After the clocks were set back, older scores can have later times than the latest report. They
# are not deleted, because the clocks may now be behind. The tolerance covers JSON's rounding.
_IS_VISIBLE = f"""(kind != 'scores' OR NOT EXISTS (
    SELECT 1 FROM points AS report WHERE report.kind = 'report' AND report.client = points.client
    AND json_extract(report.content, '$.reported_at') < points.time - {_TIME_INCREMENT / 2}
))"""
# The scores that precede a client's first unexpired ones are a term of the means up to those.
_EXPIRE = f"""
DELETE FROM points AS old WHERE kind = :kind AND {_HAS_CLIENT} AND time < :start AND (
    SELECT min(time) >= :start FROM points
    WHERE kind = :kind AND kind = 'scores' AND client = old.client AND bucket > old.bucket
) IS NOT TRUE"""
_DOWNSAMPLE = f"""
DELETE FROM points AS old WHERE kind = :kind AND {_HAS_CLIENT} AND bucket < :end AND EXISTS (
    SELECT 1 FROM points WHERE kind = :kind AND client = old.client AND bucket > old.bucket
    AND bucket < min(:end, (old.bucket / :width + 1) * :width) AND {_IS_VISIBLE}
)"""
# Every client's latest score is known only at the end of an interval of the clients' own tiers.
_INTERVAL_CASES = " ".join(
    f"WHEN time < :end_{interval} THEN min(CAST(time / {interval} + 1 AS INTEGER) * {interval}, "
    f":end_{interval})"
    for _, interval in reversed(_CLIENT_TIERS)
)
_SCORE_COLUMNS = ", ".join(
    f"json_extract(content, '$.{name}') AS {name}, json_extract(previous, '$.{name}') AS old_{name}"
    for name in SCORE_METRICS
)
_SCORE_SUMS = ", ".join(
    f"total({name}) - total(old_{name}), count({name}) - count(old_{name})"
    for name in SCORE_METRICS
)
_SCORE_CHANGES = f"""
SELECT max(:first_end, CASE {_INTERVAL_CASES} END), max(time), {_SCORE_SUMS}
FROM (
    SELECT time, {_SCORE_COLUMNS} FROM (
        SELECT time, content, lag(content) OVER (PARTITION BY client ORDER BY bucket) AS previous
        FROM points WHERE kind = 'scores' AND {_HAS_CLIENT} AND {_IS_VISIBLE}
    )
) GROUP BY 1"""
_EARLIER_SCORES = f"SELECT 1 FROM points WHERE kind = 'scores' AND {_HAS_CLIENT} AND bucket < :end"

ScoreChange = tuple[float, ...]
"""An interval's end, its last report's time, and each score's change in sum and in count."""


class HistoryPoint(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """`content` is a JSON object: a ClientQuality for a "report", else numbers by metric.

    A report's `time` only orders it among the client's reports. Its date is in `content`.
    """

    kind: Kind
    client: str
    time: float
    content: str

    def compute_checksum(self) -> int:
        return zlib.crc32(f"{self.kind} {self.client} {self.time:.6f} {self.content}".encode())

    def has_checksum(self, checksum: object) -> bool:
        return isinstance(self.time, float) and self.compute_checksum() == checksum


class DamagedPointError(sqlite3.DatabaseError):
    """SQLite has no checksums, and a damaged point must not reach the other servers."""

    sqlite_errorcode = sqlite3.SQLITE_CORRUPT


class HistoryStore:
    """Only one thread may use it at a time. Methods raise sqlite3.Error if the disk fails."""

    def __init__(self, data_directory: Path) -> None:
        self.erased_clients: frozenset[str] = frozenset()
        path = data_directory / FILE_NAME
        path.touch(mode=0o600)
        with contextlib.ExitStack() as stack:
            self._database = database = sqlite3.connect(path, check_same_thread=False)
            stack.callback(database.close)
            database.text_factory = lambda text: text.decode(errors="replace")
            [(format_version,)] = database.execute("PRAGMA user_version")
            check_format_version(path, format_version or FORMAT_VERSION, 1, FORMAT_VERSION)
            database.executescript(_SCHEMA)
            # A row with a damaged client name would survive an erasure. It differs from its index.
            [(result,)] = database.execute("PRAGMA integrity_check(1)")
            if result != "ok":
                raise DamagedPointError(f"PRAGMA integrity_check reports: {result}")
            if (damaged_path := data_directory / _DAMAGED_FILE_NAME).exists():
                [(page_size,)] = database.execute("PRAGMA page_size")  # Its header may be lost.
                self.add_points(_read_intact_points(damaged_path, page_size))
                self.sync_file()
                [(count,)] = database.execute("SELECT count(*) FROM points")
                logger.warning("recovered %d intact points from %s", count, damaged_path)
            for damaged_path in data_directory.glob(f"{_DAMAGED_FILE_NAME}*"):
                damaged_path.unlink()
            stack.pop_all()

    def close(self) -> None:
        self._database.close()

    def add_points(self, points: Iterable[HistoryPoint]) -> None:
        rows = (
            (*astuple(each), each.time // _TIERS[each.kind][0].interval, each.compute_checksum())
            for each in points
            if each.client not in self.erased_clients
        )
        with self._database:
            self._database.executemany(_INSERT, rows)

    def list_changes(self, last_id: int, max_count: int) -> tuple[int, list[HistoryPoint]]:
        """Return the points that were added after `last_id`, and the ID of the last of them."""
        points = self._select_points("id > ? ORDER BY id LIMIT ?", (last_id, max_count))
        return max(points, default=last_id), list(points.values())

    def list_reports(self, clients: Sequence[str] | None = None) -> list[HistoryPoint]:
        condition = "kind = 'report'" + ("" if clients is None else f" AND {_HAS_CLIENT}")
        return list(self._select_points(condition, {"clients": json.dumps(clients)}).values())

    def find_next_time(self, kind: Kind, client: str, now: float) -> float:
        """Return `now`, or a time just after the stored point that would win against it."""
        parameters = (kind, client, now // _TIERS[kind][0].interval)
        points = self._select_points("kind = ? AND client = ? AND bucket = ?", parameters)
        return max([now, *(point.time + _TIME_INCREMENT for point in points.values())])

    def read_series(self, client: str) -> dict[str, Series]:
        """Return the values of `client` or of NETWORK, by metric."""
        series: dict[str, Series] = {}
        self.list_reports([client])  # Verifies the checksum.
        kinds = "('totals', 'loss', 'status', 'scores')"
        condition = f"kind IN {kinds} AND client = ? AND {_IS_VISIBLE} ORDER BY time"
        for point in self._select_points(condition, (client,)).values():
            for metric, value in msgspec.json.decode(point.content, type=dict[str, float]).items():
                series.setdefault(metric, []).append((point.time, value))
        return series

    def list_score_changes(self, clients: Sequence[str], now: float) -> list[ScoreChange]:
        """Return how the sums of the latest scores of `clients` changed in each interval."""
        names = {"clients": json.dumps(clients)}
        # This verifies the checksums.
        self._select_points(f"kind IN ('scores', 'report') AND {_HAS_CLIENT}", names)
        ends = _get_tier_ends(_CLIENT_TIERS, now)
        parameters = {f"end_{interval}": end for interval, end in ends.items()}
        parameters |= {f"end_{_CLIENT_TIERS[0].interval}": math.inf}
        interval = _CLIENT_TIERS[-1].interval
        parameters["first_end"] = ((now - RETENTION_SECONDS) // interval + 1) * interval
        return self._database.execute(_SCORE_CHANGES, parameters | names).fetchall()

    def read_first_scores(self, clients: Sequence[str]) -> HistoryPoint | None:
        """Return the earliest report of `clients`, unless it has expired or was never stored."""
        names = json.dumps(clients)
        condition = f"kind = 'first_scores' AND {_HAS_CLIENT} ORDER BY time LIMIT 1"
        for point in self._select_points(condition, {"clients": names}).values():
            parameters = {"clients": names, "end": point.time // _CLIENT_TIERS[0].interval}
            if not self._database.execute(_EARLIER_SCORES, parameters).fetchone():
                return point
        return None

    def downsample_points(self, clients: Sequence[str], now: float) -> None:
        common = {"clients": json.dumps(clients), "start": now - RETENTION_SECONDS}
        with self._database as database:
            for kind, tiers in _TIERS.items():
                database.execute(_EXPIRE, common | {"kind": kind})
                for interval, end_time in _get_tier_ends(tiers, now).items():
                    width, end = interval // tiers[0].interval, end_time // tiers[0].interval
                    database.execute(
                        _DOWNSAMPLE, common | {"kind": kind, "width": width, "end": end}
                    )

    def erase_clients(self, clients: frozenset[str]) -> None:
        """Delete the points of `clients` from the files, and ignore any that arrive later."""
        with self._database as database:
            query = f"DELETE FROM points WHERE {_HAS_CLIENT}"
            database.execute(query, {"clients": json.dumps([*clients])})
        self.sync_file()
        # secure_delete misses the stale copies that moving a row leaves in a page.
        self._database.execute("VACUUM")
        self.sync_file()
        self.erased_clients |= clients

    def sync_file(self) -> None:
        self._database.execute("PRAGMA wal_checkpoint(TRUNCATE)")

    def _select_points(
        self, condition: str, parameters: tuple[object, ...] | Mapping[str, object] = ()
    ) -> dict[int, HistoryPoint]:
        """Return the points by their IDs."""
        query = f"{_SELECT} WHERE {condition}"
        points = {}
        for point_id, checksum, *fields in self._database.execute(query, parameters).fetchall():
            point = points[point_id] = HistoryPoint(*fields)
            if not point.has_checksum(checksum):
                raise DamagedPointError(f"point {point_id} does not match its checksum")
        return points


def is_damage_error(error: Exception) -> bool:
    """Return whether a store's `error` comes from the file's content, and not from the disk."""
    code = getattr(error, "sqlite_errorcode", 0) & 0xFF
    return isinstance(error, UnicodeDecodeError) or code in _DAMAGE_CODES


def mark_history_damaged(data_directory: Path) -> None:
    """Rename the closed store's files. The next HistoryStore copies their intact points."""
    for suffix in ("-wal", ""):
        with contextlib.suppress(FileNotFoundError):
            path = data_directory / f"{FILE_NAME}{suffix}"
            path.replace(data_directory / f"{_DAMAGED_FILE_NAME}{suffix}")


def _read_intact_points(path: Path, page_size: int) -> Iterator[HistoryPoint]:
    for row in read_leaf_rows(path, page_size):
        match row:
            # SQLite stores a REAL without a fraction as an integer.
            case [_, str(kind), str(client), _, int(time) | float(time), str(content), checksum]:
                point = HistoryPoint(cast(Kind, kind), client, float(time), content)
                if point.has_checksum(checksum):
                    yield point


def _get_tier_ends(tiers: Sequence[_Tier], now: float) -> dict[int, float]:
    """Return the time before which each longer interval applies. It splits no shorter interval."""
    return {
        tier.interval: (now - tier.min_age) // shorter.interval * shorter.interval
        for shorter, tier in itertools.pairwise(tiers)
    }


def compute_mean_scores(
    changes: Iterable[ScoreChange], first_report: HistoryPoint | None = None
) -> dict[str, Series]:
    """Return the mean of the clients' latest scores at `first_report` and after each interval.

    It is not stored, because a stored mean would reveal a score after its erasure.
    """
    series: dict[str, Series] = {}
    sums = np.zeros((len(SCORE_METRICS), 2))
    for _, group in itertools.groupby(sorted(changes), operator.itemgetter(0)):
        rows = np.array(list(group))
        sums += rows[:, 2:].sum(axis=0).reshape(sums.shape)
        for metric, (total, count) in zip(SCORE_METRICS, sums.tolist(), strict=True):
            if count:
                point = (float(rows[:, 1].max()), round(total / count, 6))
                series.setdefault(metric, []).append(point)
    if first_report:
        for metric, value in json.loads(first_report.content).items():
            if metric in series and first_report.time < series[metric][0][0]:
                series[metric].insert(0, (first_report.time, value))
    return series
