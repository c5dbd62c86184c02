"""The rows of the page's tables, and their search, order and paging. No I/O.

The page gets one page of clients, so its cost and traffic do not grow with their number.
A value of None is unknown or does not apply.
"""

import functools
import re
import unicodedata
from collections.abc import Iterable, Sequence
from typing import Annotated, Any

import msgspec

from cutlayer.admin.server_state import describe_server_state, has_answered
from cutlayer.protocol.api import ClientStatus, ServerStatus, StatusReply
from cutlayer.protocol.cache_records import ErasureReport

PAGE_ROW_COUNT = 50
MIN_CHANGE_LABEL_COUNT = 10
"""With fewer labels, the estimate of a client's change mostly repeats the other clients'."""

# Unicode does not decompose these letters. Apostrophes are deleted.
_PLAIN_LETTERS = str.maketrans(
    dict(zip("øłđðħ\u0131æœþ", ["o", "l", "d", "d", "h", "i", "ae", "oe", "th"], strict=True))
    | dict.fromkeys("'\u2019\u02bb\u02bc", "")
)


class ServerRow(msgspec.Struct, frozen=True):
    address: str
    state: str
    version: int | None = None
    digest: str | None = None
    worker_count: float | None = None
    drift: float | None = None
    cache_bytes: int | None = None


class ClientRow(msgspec.Struct, frozen=True):
    """`cache_score` and `cache_change` are of `cache_metric`, which has lost the most."""

    name: str
    state: str
    flags: list[str]
    step_count: int
    seen_at: float | None = None
    score: float | None = None
    reported_at: float | None = None
    cache_metric: str | None = None
    cache_score: float | None = None
    cache_change: float | None = None
    harm_share: float | None = None
    loss: float | None = None
    clipping_rate: float | None = None
    cache_share: float | None = None


class ClientQuery(msgspec.Struct, frozen=True):
    """`sort` is a field of ClientRow."""

    search: Annotated[str, msgspec.Meta(max_length=200)] = ""
    sort: str = "name"
    descending: bool = False
    page: Annotated[int, msgspec.Meta(ge=0)] = 0

    def __post_init__(self) -> None:
        if self.sort not in (fields := ClientRow.__struct_fields__):
            raise ValueError(f"sort is {self.sort!r}; use one of {', '.join(fields)}")


class ClientPage(msgspec.Struct, frozen=True):
    rows: list[ClientRow]
    page: int
    page_count: int
    match_count: int
    client_count: int


def list_server_rows(status: StatusReply) -> list[ServerRow]:
    return [_create_server_row(server, status) for server in status.servers]


def _create_server_row(server: ServerStatus, status: StatusReply) -> ServerRow:
    if not has_answered(server):
        # Without a majority, the dashboard or the answering server may be the one that is cut off.
        return ServerRow(server.address, "down" if status.can_commit else "unreachable")
    state = describe_server_state(server) if status.can_commit else "unavailable"
    if state == "unavailable":
        has_problem = server.report and server.report.problem
        takes_batches = status.can_commit and server.gauges.get("workers") and not has_problem
        state = "up, degraded" if takes_batches else "up, refusing batches"
    return ServerRow(
        address=server.address,
        state=state,
        version=server.version,
        digest=server.digest[:12] or None,
        worker_count=server.gauges.get("workers"),
        drift=server.report.drift if server.report and status.can_commit else None,
        cache_bytes=server.cache_bytes if "cache_bytes" in server.gauges else None,
    )


def create_client_row(
    client: ClientStatus, score_metric: str | None, is_cause: bool = False
) -> ClientRow:
    step_count = client.last_step_id
    if client.state == "left":
        return ClientRow(client.name, "left", _describe_erasure(client.erasure), step_count)
    flags = {
        "forgotten": client.forgotten,
        "likely cause": is_cause,
        "suspect labels": client.labels_suspect,
        "cache lost": client.lost_samples > 0,
    }
    scores = client.cache_scores
    metric = max(scores, key=lambda each: scores[each].drop, default=None)
    score = scores[metric] if metric else None
    is_change_known = score and (client.forgotten or score.label_count >= MIN_CHANGE_LABEL_COUNT)
    has_trained = bool(client.seen_at and step_count)
    return ClientRow(
        name=client.name,
        state=client.state,
        flags=[flag for flag, is_set in flags.items() if is_set],
        step_count=step_count,
        seen_at=client.seen_at or None,
        score=getattr(client.quality, score_metric, None) if score_metric else None,
        reported_at=client.quality.reported_at if client.quality else None,
        cache_metric=metric,
        cache_score=score.score if score else None,
        cache_change=-score.drop if score and is_change_known else None,
        harm_share=client.harm_share or None,
        loss=client.loss if has_trained else None,
        clipping_rate=client.clipped_count / step_count if has_trained else None,
        cache_share=client.cache_share,
    )


def _describe_erasure(report: ErasureReport | None) -> list[str]:
    if report is None:
        return ["erasure unknown"]
    if not report.pending_servers:
        return ["cache erased"]
    keys = "keys destroyed" if report.unrecoverable_at else "keys still recoverable"
    return [keys, f"erasure pending on {', '.join(report.pending_servers)}"]


def select_page(rows: Sequence[ClientRow], query: ClientQuery) -> ClientPage:
    """Each word of the search must be part of the name, or a word of the state or the flags.

    A name that equals the search comes first.
    """
    search = _fold_text(query.search)
    words = re.findall(r"\w+", search) or search.split()
    matches = [row for row in rows if all(_has_word(row, word) for word in words)]
    page_count = max(1, -(-len(matches) // PAGE_ROW_COUNT))
    page = min(query.page, page_count - 1)
    start = page * PAGE_ROW_COUNT
    matches = sort_rows(matches, query.sort, query.descending)
    matches.sort(key=lambda row: _fold_text(row.name) != search.strip())
    return ClientPage(
        matches[start : start + PAGE_ROW_COUNT], page, page_count, len(matches), len(rows)
    )


def sort_rows(rows: Iterable[ClientRow], field: str, descending: bool) -> list[ClientRow]:
    """Rows without a value come last in both directions. Equal rows are ordered by name."""

    def get_key(row: ClientRow) -> Any:
        if field == "state":
            return row.state, row.flags
        return _get_name_key(row.name) if field == "name" else getattr(row, field)

    rows = sorted(rows, key=lambda row: _get_name_key(row.name))
    known = sorted((r for r in rows if get_key(r) is not None), key=get_key, reverse=descending)
    return known + [row for row in rows if get_key(row) is None]


def _has_word(row: ClientRow, word: str) -> bool:
    if word in _fold_text(row.name) or word == row.state:
        return True
    return any(word in re.findall(r"\w+", flag) for flag in row.flags)


@functools.lru_cache(1 << 16)
def _fold_text(text: str) -> str:
    """Return `text` without case, accents and apostrophes."""
    characters = unicodedata.normalize("NFKD", text).casefold().translate(_PLAIN_LETTERS)
    return "".join(each for each in characters if not unicodedata.combining(each))


@functools.lru_cache(1 << 16)
def _get_name_key(name: str) -> str:
    """Pad numbers, so that "Clinic 9" precedes "Clinic 10"."""
    return re.sub(r"\d+", lambda number: number[0].zfill(20), _fold_text(name))
