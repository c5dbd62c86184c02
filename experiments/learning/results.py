"""The options and the result files that all experiments share."""

import json
import os
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import click

from cutlayer.system.runtime import tune_process

RESULT_DIRECTORY = Path(__file__).with_name("results")

Result = dict[str, Any]
Experiment = Callable[[str, int, float, dict[str, float]], Result]
"""Takes the variant, the seed, the scale of its step counts, and changes to the task file."""


def create_command(name: str, variants: Iterable[str], experiment: Experiment) -> click.Command:
    """Create a command that runs `experiment` for each variant and seed, and saves each result."""
    choices = list(variants)

    @click.command(name, help=experiment.__doc__, context_settings={"show_default": True})
    @click.argument("selected", nargs=-1, type=click.Choice(choices), metavar="[VARIANT]...")
    @click.option("--seed", "seeds", type=click.IntRange(0), multiple=True, default=(1, 2))
    @click.option("--scale", type=click.FloatRange(0, min_open=True), default=1.0)
    @click.option(
        "--set", "settings", type=(str, json.loads), multiple=True, metavar="TABLE.KEY VALUE"
    )
    @click.option("--output-directory", type=click.Path(path_type=Path), default=RESULT_DIRECTORY)
    def run_command(
        selected: tuple[str, ...],
        seeds: tuple[int, ...],
        scale: float,
        settings: tuple[tuple[str, float], ...],
        output_directory: Path,
    ) -> None:
        tune_process()
        output_directory.mkdir(parents=True, exist_ok=True)
        for variant in selected or choices:
            for seed in seeds:
                start_time = time.monotonic()
                result = experiment(variant, seed, scale, dict(settings))
                result |= {"variant": variant, "seed": seed, "scale": scale, "settings": settings}
                result["core_count"] = len(os.sched_getaffinity(0))
                result["seconds"] = round(time.monotonic() - start_time)
                rounded = json.loads(json.dumps(result), parse_float=lambda x: round(float(x), 4))
                path = output_directory / f"{name}.{variant}.{seed}.json"
                path.write_text(json.dumps(rounded) + "\n")
                click.echo(f"{path.name}: {rounded['summary']} in {result['seconds']} s")

    run_command.epilog = f"Variants, all by default: {', '.join(choices)}"
    return run_command
