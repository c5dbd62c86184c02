"""The checker accepts a correct history and names the promise that each planted defect breaks."""

import pytest
from msgspec.structs import replace

from cutlayer.bench.history.checker import check_history
from cutlayer.bench.history.events import (
    Digest,
    Export,
    Fault,
    FinalEntry,
    History,
    Participant,
    StepCall,
    View,
)


def create_call(client, batch_number, time, seen_version, **fields):
    return StepCall(client, batch_number, 8, time, time + 0.5, seen_version, **fields)


def create_events():
    """Clients a (row 0) and b (row 1) take turns, each step in its own version."""
    return {
        "a": Participant("a", 0, timeout=2.0),
        "b": Participant("b", 1),
        "a1": create_call("a", 0, 1, 0, step_id=1, version=1, view=View(0, 0, 1, 0)),
        "b1": create_call("b", 0, 2, 0, step_id=1, version=2, view=View(0, 1, 0, 1)),
        "a2": create_call("a", 1, 3, 1, step_id=2, version=3, view=View(1, 2, 1, 1)),
        "resend": create_call(
            "a", 1, 4, 3, intent="resend", step_id=2, version=3, duplicate=True,
            view=View(2, 3, 1, 1),
        ),
        "conflict": create_call("a", 2, 5, 3, intent="conflict", outcome="step_conflict"),
        "outage": Fault("kill-majority", (0, 1), 5.9, 8, 1.0, has_majority=False),
        "refused": create_call("b", 1, 6, 2, outcome="unavailable"),
        "unknown": create_call("b", 2, 7, 2, outcome="outcome_unknown"),
        "b2": create_call("b", 2, 9, 2, step_id=2, version=4, view=View(1, 3, 0, 2)),
        "crash": create_call("a", 3, 10, 3, outcome="abandoned"),
        "b3": create_call("b", 3, 11, 4, step_id=3, version=5, view=View(2, 4, 0, 2)),
        "export": Export(3, {0: 2, 1: 1}),
        "final_a": FinalEntry("a", 2, 16, (1, 1, 0, 0)),
        "final_b": FinalEntry("b", 3, 24, (1, 0, 1, 1)),
        "digest_1": Digest("status", 3, "x"),
        "digest_2": Digest("status", 3, "x"),
    }  # fmt: skip


def list_promises(events):
    return {violation.promise for violation in check_history(History(events.values()))}


def test_correct_history_has_no_violation():
    assert check_history(History(create_events().values())) == []


def test_abandoned_batch_may_be_applied_once():
    events = create_events() | {"final_a": FinalEntry("a", 3, 24, (1, 1, 0, 1))}
    assert list_promises(events) == set()


def test_clients_outside_the_history_are_no_violation():
    events = create_events() | {"export": Export(3, {0: 2, 1: 1, 7: 50})}
    events["b3"] = replace(events["b3"], view=View(2, 54, 7, 50))
    assert list_promises(events) == set()


def test_client_without_an_answer_during_a_hang_is_a_violation():
    events = create_events() | {"hang": Fault("hang-node", (0,), 20, 35, 1.0)}
    for second in range(15, 40):
        events[second] = create_call("b", second, second, 5, outcome="unavailable")
        assert list_promises(events) == ({"P8"} if second >= 30 else set())
    events["hang"] = replace(events["hang"], finished_at=29)
    assert list_promises(events) == set()


@pytest.mark.parametrize(("is_pinned", "expected"), [(False, {"P8"}), (True, set())])
def test_only_a_call_that_can_fail_over_must_do_so(is_pinned, expected):
    call = StepCall("b", 4, 8, 21, 34, 5, outcome="unavailable", is_pinned=is_pinned)
    events = create_events() | {"hang": Fault("hang-worker", (0,), 20, 40, 1.0), "call": call}
    assert list_promises(events) == expected


PLANTED_DEFECTS = {
    "weights count a batch twice": ("final_a", {"cells": (2, 1, 0, 0)}, "P1"),
    "ledger counts a batch twice": ("final_b", {"sample_count": 32}, "P1"),
    "refused batch is in the weights": ("final_b", {"cells": (1, 1, 1, 1)}, "P1"),
    "refused batch took the step ID": ("unknown", {"outcome": "step_conflict"}, "P1"),
    "resend is acknowledged as new": ("resend", {"duplicate": False, "version": 4}, "P1"),
    "resend gets another step ID": ("resend", {"step_id": 1}, "P1"),
    "replica holds a step twice": ("a2", {"view": View(2, 3, 1, 1)}, "P1"),
    "export holds a later step": ("export", {"counts": {0: 2, 1: 3}}, "P1"),
    "weights lose a batch": ("final_b", {"cells": (1, 0, 0, 1)}, "P2"),
    "ledger loses a step": ("final_b", {"last_step_id": 2, "cells": ()}, "P2"),
    "step ID is used again": ("b3", {"step_id": 2, "view": None}, "P2"),
    "export lacks an acknowledged step": ("export", {"counts": {0: 1, 1: 1}}, "P2"),
    "duplicate is not in the weights": ("resend", {"view": View(1, 3, 1, 1)}, "P2"),
    "gradient of another batch": ("b1", {"error_text": "other activations"}, "P3"),
    "conflict is accepted": ("conflict", {"outcome": "acknowledged", "version": 4}, "P3"),
    "version goes backward": ("resend", {"version": 2}, "P4"),
    "new step names a version already seen": ("b3", {"version": 4}, "P4"),
    "weights lack the previous step": ("b3", {"view": View(1, 4, 0, 2)}, "P4"),
    "weights lack another client's step": ("b3", {"view": View(2, 4, 0, 1)}, "P4"),
    "weights lack steps in total": ("b3", {"view": View(2, 3, 1, 2)}, "P4"),
    "a count decreases": ("b3", {"view": View(2, 4, 0, 2, 1)}, "P4"),
    "acknowledged without a majority": ("outage", {"finished_at": 10}, "P8"),
    "call outlasts its timeout": ("crash", {"finished_at": 20}, "P8"),
    "client stalls": ("crash", {"outcome": "stalled"}, "P8"),
    "valid batch is rejected": ("crash", {"outcome": "invalid_batch"}, "P8"),
    "gradient shows an uncommitted step": ("a1", {"view": View(0, 2, 1, 2)}, "P9"),
    "two digests for one version": ("digest_2", {"digest": "y"}, "P9"),
    "ledger has a step that the weights lack": ("final_a", {"last_step_id": 3}, "P9"),
    "servers never recover": ("outage", {"recovery_seconds": None}, "P9"),
}


@pytest.mark.parametrize("defect", PLANTED_DEFECTS)
def test_planted_defect_is_caught(defect):
    name, changes, promise = PLANTED_DEFECTS[defect]
    events = create_events()
    events[name] = replace(events[name], **changes)
    assert promise in list_promises(events)


def test_missing_ledger_entry_is_caught():
    events = create_events()
    del events["final_a"]
    assert list_promises(events) == {"P2"}
