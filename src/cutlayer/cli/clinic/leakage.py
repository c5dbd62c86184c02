"""`cutlayer leakage`. See docs/leakage.md."""

import contextlib
import itertools
import math
import textwrap
from pathlib import Path
from typing import get_args

import click
import msgspec
import torch
from torch import nn

from cutlayer.cli.clinic import input as clinic_input
from cutlayer.cli.clinic.training import load_description
from cutlayer.cli.options import json_option, proxy_option
from cutlayer.cli.tables import format_table
from cutlayer.clinic.checkpoint import CheckpointStore, load_initial_head
from cutlayer.clinic.leakage import report
from cutlayer.clinic.leakage.measurement import (
    MIN_IMAGE_COUNT,
    measure_leakage,
    observe_activations,
)
from cutlayer.clinic.leakage.sampling import sample_images
from cutlayer.clinic.scans.image_directory import ImageDirectory
from cutlayer.clinic.task_description import TaskDescription
from cutlayer.clinic.task_download import load_public_weights
from cutlayer.protocol.task import WireFormat
from cutlayer.system.files import write_atomically

DEFAULT_IMAGE_COUNT = 1000
MAX_HEAD_SECONDS = 25.0
MAX_ACTIVATION_BYTE_COUNT = 512 << 20

_HEAD_DESCRIPTIONS = {
    "trained": "this clinic's trained head",
    "file": "the head from --head-weights",
    "public": "the task's public initial head",
    "random": "a new random head (training starts from another one)",
}


@click.command("leakage")
@clinic_input.state_option(required=True)
@clinic_input.images_option
@clinic_input.view_option
@clinic_input.output_option("--output", help="The page to write.  [default: STATE/leakage.html]")
@click.option(
    "--count",
    "image_count",
    type=click.IntRange(MIN_IMAGE_COUNT, 4000),
    help=f"The images to use.  [default: {DEFAULT_IMAGE_COUNT}; fewer for a large head]",
)
@click.option(
    "--wire-format",
    type=click.Choice(get_args(WireFormat)),
    help="As in `train`.  [default: the task's]",
)
@clinic_input.head_option
@click.option("--head-weights", type=clinic_input.EXISTING_FILE, help="Measure these weights.")
@clinic_input.device_option
@json_option
@proxy_option
def leakage_command(
    state: Path,
    images: Path,
    view_aliases: dict[str, str],
    output: Path | None,
    image_count: int | None,
    wire_format: WireFormat | None,
    head: str | None,
    head_weights: Path | None,
    device: torch.device,
    as_json: bool,
    proxy: str | None,
) -> None:
    """Show what this clinic's activations reveal of its images. None of them is sent."""
    output = output or state / "leakage.html"
    clinic_input.refuse_overwrite(output, report.is_leakage_page)
    description = load_description(state, proxy)
    head_module, head_kind = _load_head(state, description, head, head_weights, proxy)
    wire_format = wire_format or description.clinic.wire_format
    click.echo("Running the head and the attacks on this machine", err=True)
    sample = sample_images(ImageDirectory(images), description.clinic, view_aliases)
    with contextlib.closing(sample):
        inputs = itertools.islice(sample, image_count or DEFAULT_IMAGE_COUNT)
        rows = iter(lambda: list(itertools.islice(inputs, description.default_batch_size)), [])
        activations, originals = observe_activations(
            head_module.to(device),
            map(torch.stack, rows),
            description.task,
            wire_format,
            max_seconds=math.inf if image_count else MAX_HEAD_SECONDS,
            max_byte_count=math.inf if image_count else MAX_ACTIVATION_BYTE_COUNT,
        )
    measurement = measure_leakage(activations, originals)
    scores, is_head_public = measurement.scores, description.clinic.head_weights is not None
    setup = (
        f"Measured with {_HEAD_DESCRIPTIONS[head_kind]} and the wire format {wire_format}, on "
        f"{len(activations)} images. No image or activation left this machine."
    )
    if len(activations) < len(originals):
        setup += (
            f" This head is large, so it ran on fewer images; --count {len(originals)} takes "
            "longer and usually reveals more."
        )
    assumptions = report.list_assumptions(scores, is_head_public)
    write_atomically(output, report.render_page(measurement, setup, assumptions))
    if as_json:
        details = {"head": head_kind, "is_head_public": is_head_public, "wire_format": wire_format}
        texts = {"assumptions": assumptions, "output": str(output)}
        clinic_input.print_report(msgspec.structs.asdict(scores) | details | texts, as_json)
        return
    paragraphs = [
        textwrap.fill(report.describe_verdict(scores), 100),
        format_table(report.TABLE_HEADER, report.list_table_rows(scores)),
        *(textwrap.fill(text, 100) for text in (setup, *assumptions)),
        f"The reconstructions are in {output}. It contains patients' images.",
    ]
    click.echo("\n\n".join(paragraphs))


def _load_head(
    state: Path,
    description: TaskDescription,
    function: str | None,
    weights: Path | None,
    proxy: str | None,
) -> tuple[nn.Module, str]:
    """Return the head of `weights`, or else of `train`, and its key in _HEAD_DESCRIPTIONS."""
    if weights:
        return load_initial_head(weights, description, function), "file"
    store = CheckpointStore(state)
    head = store.build_head(description, function)
    if store.load_head(head):
        return head, "trained"
    with clinic_input.connect(state, proxy=proxy) as (client, session):
        if digest := session.public_files.head_weights:
            load_public_weights(client, digest, head)
    return head, "public" if digest else "random"
