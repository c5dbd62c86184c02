"""The checker's rules for pending steps, on a correct history and on planted defects."""

import pytest
from msgspec.structs import replace

from cutlayer.bench.history.checker import check_history
from cutlayer.bench.history.events import (
    Exclusion,
    Export,
    Fault,
    FinalEntry,
    History,
    Participant,
    StepCall,
    View,
)
from cutlayer.protocol.errors import AuthenticationError


def create_step(batch_number, step_id, time, seen_version, **fields):
    """Return a pending step of client a, computed on a's earlier steps and on b's only step."""
    view = View(step_id - 1, step_id, 1, 1)
    call = StepCall("a", batch_number, 8, time, time + 2, seen_version, step_id=step_id, view=view)
    return replace(call, gradient_at=time + 0.1, **fields)


def create_events():
    """Client a crashes with steps 3 to 5 pending, of which step 3 commits. It is then suspended."""
    return {
        "a": Participant("a", 0, timeout=2.0),
        "b": Participant("b", 1),
        "b1": StepCall("b", 0, 8, 0, 0.5, 0, step_id=1, version=1, view=View(0, 0, 1, 0)),
        "a1": create_step(0, 1, 1, 0, version=3),
        "a2": create_step(1, 2, 1.2, 1, version=3, duplicate=True),
        "crashed_3": create_step(2, 3, 4, 3, outcome="abandoned"),
        "crashed_4": create_step(3, 4, 4.2, 3, outcome="abandoned"),
        "crashed_5": create_step(4, 5, 4.4, 3, outcome="abandoned"),
        "outage": Fault("kill-majority", (0, 1), 9, 14, 1.0, has_majority=False),
        "timeout_4": create_step(5, 4, 10, 4, outcome="outcome_unknown"),
        "a4": create_step(5, 4, 10, 4, version=5, started_at=12, finished_at=15),
        "suspension": Exclusion("a", 16, 20, 4, 4),
        "refused_5": create_step(6, 5, 16, 5, outcome=AuthenticationError.code, is_unapplied=True),
        "a5": create_step(7, 5, 21, 6, version=8),
        "export": Export(8, {0: 5, 1: 1}),
        "final_a": FinalEntry("a", 5, 40, (1, 1, 1, 0, 0, 1, 0, 1)),
        "final_b": FinalEntry("b", 1, 8, (1, 0)),
    }


def check_events(name="a", **changes):
    events = create_events()
    events[name] = replace(events[name], **changes)
    return [": ".join(violation) for violation in check_history(History(events.values()))]


def test_correct_history_has_no_violation():
    assert check_events() == []


def test_early_gradient_may_show_voided_steps_of_other_clients():
    assert check_events("a1", view=View(0, 3, 1, 3)) == []


PLANTED_DEFECTS = {
    "step commits without its predecessor": (
        "final_a", {"cells": (1, 1, 0, 1, 0, 1, 0, 1)}, "P2: counter 2",
    ),
    "abandoned step commits under a reused ID": (
        "final_a", {"cells": (1, 1, 1, 1, 0, 1, 0, 1)}, "P1: counter 3",
    ),
    "unapplied step is in the weights": ("crashed_3", {"is_unapplied": True}, "P1: counter 2"),
    "steps commit out of order": ("a1", {"step_id": 3}, "P1: pending steps were applied out"),
    "version goes backward within a window": ("a2", {"version": 2}, "P4: the version went"),
    "weights lack the preceding pending step": (
        "crashed_5", {"view": View(3, 4, 1, 1)}, "P4: the weights miscount",
    ),
    "weights hold a pending step twice": ("a5", {"view": View(5, 6, 1, 1)}, "P1: the weights"),
    "weights are older than an early gradient's version": (
        "a2", {"view": View(1, 1, 1, 0)}, "P4: row 1",
    ),
    "wrong gradient of an unacknowledged step": ("crashed_4", {"error_text": "other labels"}, "P3"),
    "gradient without a majority": ("outage", {"started_at": 6.5}, "P8: a gradient was returned"),
    "acknowledgement without a majority": ("a4", {"finished_at": 13}, "P8: acknowledged during"),
    "submit_step outlasts its timeout": (
        "a5", {"gradient_at": 30, "finished_at": 31}, "P8: the call outlasted",
    ),
    "wait outlasts its timeout": ("a5", {"finished_at": 31}, "P8: the call outlasted"),
    "step commits after a suspension": ("suspension", {"final_step_id": 5}, "P7"),
    "active client is refused": ("suspension", {"client": "b"}, "P8: an active client"),
}  # fmt: skip


@pytest.mark.parametrize("defect", PLANTED_DEFECTS)
def test_planted_defect_is_caught(defect):
    name, changes, expected_prefix = PLANTED_DEFECTS[defect]
    assert any(text.startswith(expected_prefix) for text in check_events(name, **changes))
