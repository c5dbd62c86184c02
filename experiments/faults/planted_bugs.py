"""Plants one bug at a time in a copy of the source, and expects `cutlayer bench` to report it.

python -m experiments.faults.planted_bugs [NAME ...]
"""

import os
import shutil
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path
from typing import NamedTuple

import click

import cutlayer
from cutlayer.bench.history.checker import Violation, check_history
from cutlayer.bench.history.events import History, read_events
from cutlayer.protocol.records import MAX_PENDING_STEPS


class Edit(NamedTuple):
    path: str
    old: str
    new: str


class Bug(NamedTuple):
    """With `expected_text`, some violation must contain it. With None, there must be none."""

    faults: list[str]
    edits: list[Edit]
    seconds: int = 10
    expected_text: str | None = ""
    options: tuple[str, ...] = ()


SKIP_MERGE_CHECK = Edit(
    "commit/coordinator.py",
    "for step in contribution.steps:\n            entry",
    "for step in ():\n            entry",
)
BUGS = {
    "none": Bug(["resend", "conflict", "every-server", "cut-download"], [], expected_text=None),
    "skip-ledger-check": Bug(
        ["cut-download"],
        [
            Edit("state/ledger.py", "step_id == entry.step_id + 1", "step_id >= entry.step_id"),
            SKIP_MERGE_CHECK,
        ],
    ),
    "skip-claims": Bug(
        ["every-server"],
        [
            Edit("commit/admission.py", "if client not in self._claims:", "if False:"),
            Edit("commit/admission.py", "< self._claims[client]", "< 0"),
            SKIP_MERGE_CHECK,
        ],
    ),
    "skip-conflict-check": Bug(
        ["conflict"],
        [
            Edit(
                "state/ledger.py",
                "applied_digest not in (None, digest[:SHORT_DIGEST_SIZE])",
                "False",
            )
        ],
    ),
    "acknowledge-before-commit": Bug(
        ["resend"],
        [
            Edit(
                "commit/contributor.py",
                "[0][0].sequence <= cursor.sequence",
                "[0][0].sequence <= cursor.sequence + len(self._submitted[0][0].steps)",
            )
        ],
    ),
    "ledger-without-update": Bug(
        ["resend"],
        [Edit("commit/contributor.py", "slots.append(slot)", "slots = [slot]")],
    ),
    "stale-weights-for-duplicates": Bug(
        ["resend"],
        [
            Edit(
                "server/worker/compute/queue.py",
                ".weights != self._committed:",
                ".weights and not self._committed:",
            )
        ],
    ),
    "reversed-gradient-rows": Bug(
        ["resend"],
        [Edit("protocol/tensors.py", "gradient.detach().cpu()", "gradient.flip(0).cpu()")],
    ),
    "unknown-reported-as-refused": Bug(
        ["partition-all", "resend"],
        [Edit("commit/contributor.py", "= OutcomeUnknownError(", "= UnavailableError(")],
        seconds=90,
    ),
}
MOVE_AT_EVERY_STEP = Edit(
    "server/node/steps/service.py",
    "    move_to,",
    "    request.step_id % 3,",
)
# With fewer slots than pending steps, a worker sums several steps in one, as with a large tail.
USE_THREE_SLOTS = Edit("server/ipc/shared_memory.py", "min(32, max(3,", "min(3, max(3,")
WINDOW_BUGS = {
    "none-with-moves": Bug(
        ["client-crash", "suspend", "leave"], [MOVE_AT_EVERY_STEP, USE_THREE_SLOTS], 20, None
    ),
    "acknowledge-with-gradient": Bug(
        ["suspend"],
        [
            Edit(
                "server/worker/http/step_stream.py",
                "await self._batches.wait_for_commit(job)",
                "pass",
            )
        ],
        expected_text="in the seen version",
    ),
    "slot-keeps-last-step": Bug(
        ["resend"],
        [
            Edit("server/worker/compute/slot_pool.py", "], self._has_open_sum()", "], False"),
            USE_THREE_SLOTS,
        ],
        expected_text="the weights and the ledger disagree",
    ),
    "rebase-without-pending-steps": Bug(
        ["resend"],
        [Edit("server/worker/compute/queue.py", "self._slots.list_unmerged_slots()", "[]")],
        expected_text="the weights miscount the client's steps",
    ),
    "early-version-ahead-of-weights": Bug(
        ["resend"],
        [Edit("server/worker/http/step_stream.py", "version.number,", "version.number + 1,")],
        expected_text="in the seen version",
    ),
    "conflict-only-at-last-step": Bug(
        ["conflict"],
        [
            Edit(
                "state/ledger.py",
                "if applied_digest not",
                "if step_id == entry.step_id and applied_digest not",
            )
        ],
        expected_text="another payload was accepted",
    ),
    "lost-stream-reported-as-committed": Bug(
        ["suspend", "cut-download"],
        [Edit("client/steps/window.py", "if not (digest and ", "if digest and not (")],
        30,
        "in the seen version",
    ),
    "unknown-reported-as-unapplied": Bug(
        ["client-crash"],
        [Edit("client/steps/window_step.py", "= unknown_ids, unapplied_ids", "= (), unknown_ids")],
        expected_text="counter",
    ),
    "train-after-exclusion": Bug(
        ["suspend", "leave"],
        [SKIP_MERGE_CHECK, Edit("commit/admission.py", "require_active_client(self", "(self")],
        expected_text="after its client's exclusion",
    ),
    "gradient-without-majority": Bug(
        ["partition-all"],
        [
            Edit(
                "commit/machine.py",
                "= self._find_unavailable_reason(coordinator)",
                "= self._find_unavailable_reason(coordinator)"
                " * (self._coordinator_seen_at is None)",
            )
        ],
        60,
        "a gradient was returned during",
        # Unpaced clients fill their windows before the 3 s in which a server must refuse them.
        ("--rate=600",),
    ),
}


def list_violations(bug: Bug, max_pending_steps: int) -> list[Violation]:
    """Return the violations in a benchmark with `bug`."""
    with tempfile.TemporaryDirectory(prefix="cutlayer-") as directory:
        package = shutil.copytree(Path(cutlayer.__file__).parent, Path(directory, "cutlayer"))
        for edit in bug.edits:
            source = (package / edit.path).read_text()
            if source.count(edit.old) != 1:
                raise click.ClickException(f"{edit.path} does not contain {edit.old!r} once")
            (package / edit.path).write_text(source.replace(edit.old, edit.new))
        history_file = Path(directory, "history.gz")
        command = [
            *(sys.executable, "-m", "cutlayer", "bench", "--json", "--duration", str(bug.seconds)),
            *("--workers", "1", "--clients", "12", "--processes", "1", "--warmup", "0"),
            *(f"--max-pending-steps={max_pending_steps}", f"--history={history_file}"),
            f"--load={'default' if max_pending_steps else 'dense'}",
            *bug.options,
            *(f"--fault={fault}" for fault in bug.faults),
        ]
        environment = os.environ | {"PYTHONPATH": directory}
        result = subprocess.run(command, env=environment, capture_output=True, text=True)
        if not result.stdout:
            raise click.ClickException(result.stderr)
        return check_history(History(read_events([history_file])))


@click.command()
@click.argument("names", nargs=-1, type=click.Choice([*BUGS, *WINDOW_BUGS]))
def main(names: tuple[str, ...]) -> None:
    wrong_count = 0
    bugs = BUGS | WINDOW_BUGS
    for name in names or bugs:
        violations = list_violations(bugs[name], MAX_PENDING_STEPS * (name in WINDOW_BUGS))
        if (text := bugs[name].expected_text) is None:
            is_expected = not violations
        else:
            is_expected = any(text in violation.message for violation in violations)
        wrong_count += not is_expected
        counts = dict(Counter(sorted(violation.promise for violation in violations)))
        outcome = "as expected" if is_expected else "NOT AS EXPECTED"
        print(f"{name}: {counts or 'no violation'}, {outcome}", flush=True)
    sys.exit(1 if wrong_count else 0)


if __name__ == "__main__":
    main()
