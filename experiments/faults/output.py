"""What the fault benchmarks print."""

import statistics
import sys
from collections.abc import Iterable, Mapping, Sequence

from cutlayer.bench.history.checker import check_history
from cutlayer.bench.history.events import History


def print_table(
    titles: Sequence[str], rows: Mapping[str, Iterable[Sequence[float]]], number_format: str
) -> None:
    """Print a Markdown table whose cells are the median and range of a column's values."""
    print(f"| {' | '.join(titles)} |\n{'|---' * len(titles)}|")
    cell = f"{{:{number_format}}} ({{:{number_format}}}-{{:{number_format}}})"
    for name, columns in rows.items():
        cells = [cell.format(statistics.median(c), min(c), max(c)) if c else "-" for c in columns]
        print(f"| {name} | {' | '.join(cells)} |")


def exit_with_violations(histories: Iterable[History]) -> None:
    violations = [violation for history in histories for violation in check_history(history)]
    print(f"Violations: {len(violations)}", *violations[:10], sep="\n")
    sys.exit(1 if violations else 0)
