"""Plot throughput against latency, and against the number of servers. See docs/performance.md.

python -m benchmarks.plot_throughput plot.png --run 9 nine.json 43000 --run 5 five.json 24000
"""

import json
import statistics
from pathlib import Path

import click
from matplotlib.figure import Figure

from cutlayer.bench.summary import LATENCY_TARGET_MS


@click.command()
@click.argument("output_file", type=Path)
@click.option(
    "--run",
    "runs",
    type=(int, Path, float),
    multiple=True,
    required=True,
    help="Server count, the output of `bench --json`, and the ceiling in samples/s.",
)
def main(output_file: Path, runs: list[tuple[int, Path, float]]) -> None:
    figure = Figure(figsize=(10, 3.8), layout="constrained")
    latency_axes, scaling_axes = figure.subplots(1, 2)
    for index, (server_count, summary_file, ceiling) in enumerate(sorted(runs)):
        phases = json.loads(summary_file.read_text())["phases"]
        rates = [phase["samples_per_second"] for phase in phases]
        if any(phase["offered_samples_per_second"] for phase in phases):
            for name, marker in (("p99", "o"), ("p50", "x")):
                latencies = [phase[f"latency_{name}_ms"] for phase in phases]
                label = f"{name}, servers: {server_count}"
                latency_axes.plot(rates, latencies, f"C{index}{marker}", markersize=4, label=label)
        maximum = statistics.median(
            phase["samples_per_second"]
            for phase in phases
            if phase["offered_samples_per_second"] is None
        )
        scaling_axes.bar(str(server_count), ceiling, color="lightgrey")
        bars = scaling_axes.bar(str(server_count), maximum, color="tab:blue")
        scaling_axes.bar_label(bars, [f"{maximum / ceiling:.0%}"])
    latency_axes.axhline(LATENCY_TARGET_MS, color="grey", linestyle=":")
    latency_axes.set(xlabel="samples/s", ylabel="step latency (ms)", xlim=0, yscale="log")
    latency_axes.legend(fontsize=8)
    scaling_axes.set(xlabel="servers", ylabel="unpaced samples/s; grey: ceiling")
    figure.savefig(output_file, dpi=90)


if __name__ == "__main__":
    main()
