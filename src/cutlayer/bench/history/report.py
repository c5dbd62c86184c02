"""Formats a summary as text."""

from cutlayer.bench.history.summary import LATENCY_TARGET_MS, Figures

_PHASE_COLUMNS = {
    "offered_samples_per_second": ("offered/s", ",.0f"),
    "samples_per_second": ("samples/s", ",.0f"),
    "latency_p50_ms": ("p50 ms", ",.0f"),
    "latency_p99_ms": ("p99 ms", ",.0f"),
    "latency_max_ms": ("max ms", ",.0f"),
    "gradient_p50_ms": ("gradient p50", ",.0f"),
    "gradient_p99_ms": ("gradient p99", ",.0f"),
    "min_client_steps": ("min steps", "d"),
    "mean_batch_size": ("batch", ".1f"),
    "server_cpu_ms_per_sample": ("CPU ms/sample", ".3f"),
    "network_bytes_per_sample": ("net B/sample", ",.0f"),
    "disk_bytes_per_sample": ("disk B/sample", ",.0f"),
}
_FAULT_COLUMNS = {
    "kind": ("fault", ""),
    "detail": ("detail", ""),
    "servers": ("servers", ""),
    "latency_max_ms": ("slowest step ms", ",.0f"),
    "resume_seconds": ("resumed after s", ".2f"),
    "recovery_seconds": ("healthy after s", ".1f"),
}


def format_summary(summary: Figures) -> str:
    lines = _format_table(summary["faults"], _FAULT_COLUMNS)
    lines += _format_table(summary["phases"], _PHASE_COLUMNS)
    lines += [f"Load: {load}" for load in summary["loads"]]
    outcome = "met" if summary["meets_latency_target"] else "missed"
    lines.append(
        f"{summary['clients']} clients: {summary['samples_per_second']:,.0f} samples/s; "
        f"the p99 target of {LATENCY_TARGET_MS:.0f} ms was {outcome}"
    )
    lines += [
        f"The load generator was the limit at {phase['samples_per_second']:,.0f} samples/s: "
        f"a process used {phase['generator_max_cpu_share']:.0%} of a core and lagged "
        f"{phase['generator_max_lag_ms']:.0f} ms. Give it more cores or machines."
        for phase in summary["phases"]
        if phase["generator_limited"]
    ]
    outcomes = ", ".join(f"{count:,} {name}" for name, count in summary["outcomes"].items())
    lines.append(f"Calls: {outcomes or 'none'}. Violations: {summary['violations']}")
    return "\n".join(lines + summary["first_violations"])


def _format_table(rows: list[Figures], columns: dict[str, tuple[str, str]]) -> list[str]:
    """Return a table and a blank line. Columns that no row has are left out."""
    cells = [
        [title, *("-" if row.get(key) is None else format(row[key], spec) for row in rows)]
        for key, (title, spec) in columns.items()
        if any(key in row for row in rows)
    ]
    aligned = [[cell.rjust(max(map(len, column))) for cell in column] for column in cells]
    return [*("  ".join(line) for line in zip(*aligned, strict=True)), ""] if rows else []
