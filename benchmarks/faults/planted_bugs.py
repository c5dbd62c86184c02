"""Plants one bug at a time in a copy of the server, and expects `cutlayer bench` to report it.

python -m benchmarks.faults.planted_bugs [NAME ...]
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import NamedTuple

import click

import cutlayer


class Edit(NamedTuple):
    path: str
    old: str
    new: str


class Bug(NamedTuple):
    faults: list[str]
    edits: list[Edit]
    seconds: int = 10


SKIP_MERGE_CHECK = Edit(
    "commit/coordinator.py",
    "for step in contribution.steps:\n            entry",
    "for step in ():\n            entry",
)
BUGS = {
    "none": Bug(["resend", "conflict", "every-server", "cut-download"], []),
    "skip-ledger-check": Bug(
        ["cut-download"],
        [
            Edit("commit/ledger.py", "step_id == entry.step_id + 1", "step_id >= entry.step_id"),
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
                "commit/ledger.py",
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
        [Edit("commit/contributor.py", "gradient_sum += slot", "gradient_sum[:] = slot")],
    ),
    "stale-weights-for-duplicates": Bug(
        ["resend"],
        [
            Edit(
                "server/compute_queue.py",
                ".weights != self._committed:",
                ".weights and not self._committed:",
            )
        ],
    ),
    "reversed-gradient-rows": Bug(
        ["resend"],
        [Edit("protocol/tensors.py", "_compress(name, tensor,", "_compress(name, tensor.flip(0),")],
    ),
    "unknown-reported-as-refused": Bug(
        ["partition-all", "resend"],
        [Edit("commit/contributor.py", "= OutcomeUnknownError(", "= UnavailableError(")],
        seconds=90,
    ),
}


def count_violations(bug: Bug) -> dict[str, int]:
    """Return the number of violations of each promise in a benchmark of a server with `bug`."""
    with tempfile.TemporaryDirectory(prefix="cutlayer-") as directory:
        package = shutil.copytree(Path(cutlayer.__file__).parent, Path(directory, "cutlayer"))
        for edit in bug.edits:
            source = (package / edit.path).read_text()
            if source.count(edit.old) != 1:
                raise click.ClickException(f"{edit.path} does not contain {edit.old!r} once")
            (package / edit.path).write_text(source.replace(edit.old, edit.new))
        command = [
            *(sys.executable, "-m", "cutlayer", "bench", "--json", "--duration", str(bug.seconds)),
            *("--workers", "1", "--clients", "12", "--processes", "1", "--warmup", "0"),
            *(f"--fault={fault}" for fault in bug.faults),
        ]
        environment = os.environ | {"PYTHONPATH": directory}
        result = subprocess.run(command, env=environment, capture_output=True, text=True)
    if not result.stdout:
        raise click.ClickException(result.stderr)
    return dict(sorted(json.loads(result.stdout)["violations_by_promise"].items()))


@click.command()
@click.argument("names", nargs=-1, type=click.Choice(list(BUGS)))
def main(names: tuple[str, ...]) -> None:
    wrong_count = 0
    for name in names or BUGS:
        violations = count_violations(BUGS[name])
        wrong_count += bool(violations) != bool(BUGS[name].edits)
        print(f"{name}: {violations or 'no violation'}", flush=True)
    sys.exit(1 if wrong_count else 0)


if __name__ == "__main__":
    main()
