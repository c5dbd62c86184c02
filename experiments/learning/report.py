"""Tables and plots of the saved results: `python -m experiments.learning.report`."""

import json
from collections import defaultdict
from pathlib import Path
from statistics import fmean

import click
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from experiments.learning.results import RESULT_DIRECTORY, Result

Runs = dict[str, list[Result]]
"""The results of each variant, one per seed."""

_PAPER_SCORES = {"imbalanced": (91.8, 88.8), "five_classes": (58.5,)}


@click.command()
@click.option("--result-directory", type=click.Path(path_type=Path), default=RESULT_DIRECTORY)
@click.option("--plot-directory", type=click.Path(path_type=Path), default="docs/plots")
def report_results(result_directory: Path, plot_directory: Path) -> None:
    """Print every result as Markdown, with one value per seed, and draw the plots."""
    experiments: dict[str, Runs] = defaultdict(lambda: defaultdict(list))
    for path in sorted(result_directory.glob("*.json")):
        result = json.loads(path.read_text())
        experiments[path.name.split(".")[0]][result["variant"]].append(result)
    for name, runs in experiments.items():
        click.echo(f"\n{name}\n\n{_format_table(runs)}")
    figures = {
        "concurrency": _plot_concurrency(experiments["concurrency"]),
        "forgetting": _plot_forgetting(experiments["forgetting"]),
        "stability": _plot_stability(experiments["forgetting"]),
        "paper": _plot_paper(experiments["paper"]),
    }
    plot_directory.mkdir(parents=True, exist_ok=True)
    for name, figure in figures.items():
        figure.savefig(plot_directory / f"{name}.png", dpi=80)


def _format_table(runs: Runs) -> str:
    keys = list(next(iter(runs.values()))[0]["summary"])
    rows = [["variant", *keys], ["---"] * (len(keys) + 1)]
    for variant, results in runs.items():
        cells = [", ".join(f"{each['summary'][key]:.1f}" for each in results) for key in keys]
        rows.append([variant, *cells])
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)


def _create_panels(row_count: int, column_count: int) -> tuple[Figure, list[Axes]]:
    figure = Figure(figsize=(11, 3.4 * row_count), layout="constrained")
    panels = list(figure.subplots(row_count, column_count, squeeze=False).flat)
    for panel in panels:
        panel.grid(alpha=0.3)
    return figure, panels


def _draw_seeds(
    panel: Axes, curves: list[list[tuple[float, float]]], label: str, style: str
) -> None:
    """Draw one line per seed, under one legend entry."""
    for index, curve in enumerate(curves):
        panel.plot(*zip(*curve, strict=True), style, label=None if index else label, linewidth=1)


def _draw_forgetting(panel: Axes, results: list[Result], key: str, label: str, style: str) -> None:
    curves = [[(point["samples"] / 1e6, point[key]) for point in each["curve"]] for each in results]
    _draw_seeds(panel, curves, label, style)
    panel.set_xlabel("million samples")


def _plot_concurrency(runs: Runs) -> Figure:
    figure, panels = _create_panels(1, 2)
    for panel, dataset in zip(panels, ("synthetic", "fashion"), strict=True):
        best_sequential = max(
            (variant for variant in runs if variant.startswith(f"{dataset}-adam")),
            key=lambda variant: fmean(each["summary"]["accuracy"] for each in runs[variant]),
            default="",
        )
        for variant, label, style in (
            (best_sequential, "one sequential tail", "k--"),
            (f"{dataset}-default", "24 replicas, defaults", "C0.-"),
            (f"{dataset}-mean", "24 replicas, mean of weights", "C3.-"),
        ):
            curves = [[(x / 1e6, y) for x, y in each["curve"]] for each in runs[variant]]
            _draw_seeds(panel, curves, label, style)
        panel.set(title=dataset, xlabel="million samples", ylabel="balanced accuracy, %")
    panels[1].legend()
    return figure


def _plot_forgetting(runs: Runs) -> Figure:
    figure, panels = _create_panels(2, 3)
    names = [
        f"{load}-{dataset}"
        for load in ("quiet", "peak")
        for dataset in ("synthetic", "fashion", "multilabel")
    ]
    for panel, name in zip(panels, names, strict=True):
        _draw_forgetting(panel, runs[f"{name}-no_replay"], "mean", "no replay, mean", "C3-")
        _draw_forgetting(panel, runs[f"{name}-replay"], "worst", "replay, worst client", "C1-")
        _draw_forgetting(panel, runs[f"{name}-replay"], "mean", "replay, mean", "C0-")
        panel.set_yscale("symlog", linthresh=3)
        ticks = [-1, 0, 1, 3, 5, 15, 60]
        panel.set_yticks(ticks, map(str, ticks))
        panel.set(title=name, ylabel="points lost by absent clients")
        panel.set_visible(bool(panel.lines))
    figure.legend(*panels[0].get_legend_handles_labels(), loc="outside lower center", ncols=3)
    return figure


def _plot_stability(runs: Runs) -> Figure:
    figure, (norms, losses) = _create_panels(1, 2)
    results = runs["long-synthetic-replay"]
    _draw_forgetting(norms, results, "norm", "norm", "C0-")
    _draw_forgetting(losses, results, "worst", "worst client", "C1-")
    _draw_forgetting(losses, results, "mean", "mean", "C0-")
    norms.set(ylabel="L2 norm of the tail's weights", ylim=0)
    losses.set(ylabel="points lost by absent clients")
    losses.legend()
    return figure


def _plot_paper(runs: Runs) -> Figure:
    figure, panels = _create_panels(1, 2)
    for panel, (name, published) in zip(panels, _PAPER_SCORES.items(), strict=True):
        means = [[(x, fmean(y)) for x, y in each["curve"]] for each in runs[name]]
        _draw_seeds(panel, means, "mean", "C0.-")
        if name == "imbalanced":
            smallest = [[(x, y[0]) for x, y in each["curve"]] for each in runs[name]]
            _draw_seeds(panel, smallest, "smallest client", "C0.:")
        for score, style in zip(published, ("-", ":"), strict=False):
            panel.axhline(score, color="k", linestyle=style, label=f"paper, {score}%")
        panel.set(title=name, xlabel="epochs", ylabel="accuracy, %")
        panel.legend(fontsize="small")
    return figure


if __name__ == "__main__":
    report_results()
