import pytest
from msgspec.structs import replace

from cutlayer.admin.dashboard.tables import (
    ClientQuery,
    create_client_row,
    list_server_rows,
    select_page,
)
from cutlayer.protocol.cache_records import ErasureReport
from tests.admin.dashboard.statuses import (
    create_cache_score,
    create_client,
    create_server,
    create_status,
)

NAMES = ["Hospital São João", "Tromsø", "Łódź", "St Mary\u2019s", "İzmir", "Gießen", "A & 診療所"]


def list_names(clients, **query):
    rows = [create_client_row(client, None) for client in clients]
    return [row.name for row in select_page(rows, ClientQuery(**query)).rows]


@pytest.mark.parametrize(
    ("search", "index"),
    [
        ("sao joao", 0),
        ("  JOÃO,  hosp", 0),
        ("sa\u0303o-joao active", 0),
        ("tromso", 1),
        ("lodz", 2),
        ("mary's st", 3),
        ("izmir", 4),
        ("giessen", 5),
        ("診療", 6),
        ("&", 6),
    ],
)
def test_search_ignores_accents_case_and_word_order(search, index):
    assert list_names(map(create_client, NAMES), search=search) == [NAMES[index]]


def test_search_needs_every_word_and_finds_states():
    clients = [create_client("North", forgotten=True), create_client("Nord", state="suspended")]
    assert list_names(clients, search="north south") == []
    assert list_names(clients, search="forgotten nor") == ["North"]
    assert list_names(clients, search="suspended") == ["Nord"]


@pytest.mark.parametrize("field", ["loss", "seen_at", "clipping_rate", "cache_score", "harm_share"])
def test_empty_values_sort_last_in_both_directions(field):
    def create_trained_client(name, value):
        scores = {"accuracy": create_cache_score(value / 10, 0)}
        fields = {"loss": value, "seen_at": value, "clipped_count": value, "harm_share": value / 10}
        return create_client(name, cache_scores=scores, **fields)

    clients = [create_client("empty", last_step_id=0, seen_at=0.0)]
    clients += [create_trained_client("high", 2), create_trained_client("low", 1)]
    assert list_names(clients, sort=field) == ["low", "high", "empty"]
    assert list_names(clients, sort=field, descending=True) == ["high", "low", "empty"]


def test_names_sort_by_number_and_without_accents():
    names = ["Évora", "fez 9", "Fez 10"]
    assert list_names(map(create_client, names[::-1]), page=5) == names


@pytest.mark.parametrize(
    ("unrecoverable_at", "pending", "expected"),
    [
        (2.0, (), ["cache erased"]),
        (2.0, ("c:1",), ["keys destroyed", "erasure pending on c:1"]),
        (None, ("b:1", "c:1"), ["keys still recoverable", "erasure pending on b:1, c:1"]),
    ],
)
def test_row_of_removed_client_has_its_erasure(unrecoverable_at, pending, expected):
    report = ErasureReport("gone", 7, 0, 1.0, unrecoverable_at, {}, pending)
    row = create_client_row(create_client("gone", state="left", erasure=report), None)
    assert (row.flags, row.loss, row.cache_share) == (expected, None, None)


def test_the_name_that_equals_the_search_comes_first():
    names = ["Ardent", "Bradford", "R&D"]
    assert list_names(map(create_client, names), search="r&d") == ["R&D", "Ardent", "Bradford"]


def test_a_server_that_takes_batches_is_not_said_to_refuse_them():
    servers = [create_server(0, healthy=False), create_server(1, healthy=False, gauges={})]
    rows = list_server_rows(create_status(servers=servers))
    assert [row.state for row in rows] == ["up, degraded", "up, refusing batches"]


@pytest.mark.parametrize(
    ("label_count", "is_forgotten", "expected_change"),
    [(1, False, None), (8, True, -0.5), (32, False, -0.5)],
)
def test_change_is_unknown_with_very_few_labels(label_count, is_forgotten, expected_change):
    score = replace(create_cache_score(0.0, 0.5), label_count=label_count)
    client = create_client("small", cache_scores={"accuracy": score}, forgotten=is_forgotten)
    row = create_client_row(client, None)
    assert (row.cache_score, row.cache_change) == (0.0, expected_change)
