"""The options and the input report that the clinic's commands share."""

import contextlib
import functools
import json
import logging
import os
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, fields
from pathlib import Path
from typing import Any, Unpack

import click
import msgspec
import torch
from tqdm.contrib.logging import logging_redirect_tqdm

from cutlayer.cli.options import Number, preserve_directory_owner
from cutlayer.client.async_client import ClientOptions
from cutlayer.client.client import Client
from cutlayer.clinic.scans.class_coverage import MAX_LOST_FRACTION, describe_class_losses
from cutlayer.clinic.scans.combination import READER_RULES
from cutlayer.clinic.scans.image_cache import ImageCache
from cutlayer.clinic.scans.image_directory import ImageDirectory
from cutlayer.clinic.scans.label_rows import LabelOptions
from cutlayer.clinic.scans.label_values import POLICIES
from cutlayer.clinic.scans.labels import read_labels
from cutlayer.clinic.scans.samples import Inventory, collect_samples
from cutlayer.clinic.task_description import TaskDescription
from cutlayer.protocol.api import SessionReply
from cutlayer.protocol.errors import OutcomeUnknownError, UnavailableError

Command = Callable[..., None]

EXISTING_DIRECTORY = click.Path(exists=True, file_okay=False, path_type=Path)
EXISTING_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)

_MAX_PROBLEMS_PER_REASON = 10
_SESSION_TIMEOUT_SECONDS = 30.0


def _check_output_file(_: click.Context, __: click.Parameter, path: Path | None) -> Path | None:
    if path and not path.parent.is_dir():
        raise click.BadParameter(f"the directory {path.parent} does not exist")
    if path and not os.access(path.parent, os.W_OK):
        raise click.BadParameter(f"the directory {path.parent} is not writable")
    return path


def _parse_aliases(
    _: click.Context, option: click.Parameter, pairs: tuple[str, ...]
) -> dict[str, str]:
    for pair in pairs:
        if "=" not in pair:
            raise click.BadParameter(f"{pair!r} is not of the form {option.metavar}")
    return dict(pair.rsplit("=", 1) for pair in pairs)


def _parse_device(_: click.Context, __: click.Parameter, name: str) -> torch.device:
    try:
        torch.zeros(1, device=name).cpu()
    except (RuntimeError, AssertionError, ImportError) as error:
        reason = str(error).partition("\n")[0]
        raise click.BadParameter(f"{name!r} is unusable ({reason:.200}); use cpu") from error
    torch.backends.cudnn.allow_tf32 = False  # A head must give the same activations on a CPU.
    return torch.device(name)


device_option = click.option(
    "--device",
    default="cpu",
    callback=_parse_device,
    show_default=True,
    help="Where the head runs, such as cuda or mps.",
)
output_option = functools.partial(
    click.option, type=click.Path(dir_okay=False, path_type=Path), callback=_check_output_file
)
state_option = functools.partial(
    click.option,
    "--state",
    type=EXISTING_DIRECTORY,
    callback=preserve_directory_owner,
    help="The directory that `join` wrote.",
)
images_option = click.option(
    "--images", type=EXISTING_DIRECTORY, required=True, help="DICOM, PNG or JPEG files."
)
head_option = click.option(
    "--head", metavar="FILE.py:FUNCTION", help="Your own head, instead of the task's."
)
tail_option = click.option(
    "--tail", metavar="FILE.py:FUNCTION", help="Builds the tail, if it is not a built-in one."
)
view_option = click.option(
    "--view",
    "view_aliases",
    metavar="WORD=VIEW",
    multiple=True,
    callback=_parse_aliases,
    help="Read an unrecognized view as VIEW, such as AP; WORD=other leaves it out. Repeatable.",
)
holdout_option = click.option(
    "--holdout",
    type=Number(0, 0.9),
    default=0.1,
    show_default=True,
    help="The fraction of the patients that is kept out of training, for `evaluate`.",
)

_DATASET_OPTIONS = (
    images_option,
    view_option,
    click.option("--labels", type=EXISTING_FILE, required=True, help="CSV (also gz, zip) or XLSX."),
    click.option(
        "--subset",
        "is_subset",
        is_flag=True,
        help="--images is a selection from the label file, so missing files are no loss.",
    ),
    click.option("--image-column", metavar="HEADER", help="[default: image]"),
    click.option("--label-column", metavar="HEADER", help="[default: label, or one per finding]"),
    click.option("--patient-column", metavar="HEADER", help="[default: patient, if present]"),
    click.option("--reader-column", metavar="HEADER", help="[default: reader, if present]"),
    click.option(
        "--ignore-column",
        "ignored_columns",
        metavar="HEADER",
        multiple=True,
        help="This column says nothing about labels, views or patients. Repeatable.",
    ),
    click.option(
        "--readers",
        "reader_rule",
        type=click.Choice(list(READER_RULES)),
        default=LabelOptions.reader_rule,
        show_default=True,
        help="Which of an image's readers must name a finding.",
    ),
    click.option(
        "--where",
        "conditions",
        metavar="COLUMN=VALUE",
        multiple=True,
        help="Use only these rows. Also A|B, *, !=, <, <=, > and >=. Repeatable.",
    ),
    click.option(
        "--ignore-other-findings",
        "ignores_other_findings",
        is_flag=True,
        help="Ignore the findings that the task lacks, instead of skipping their rows.",
    ),
    click.option("--sheet", metavar="NAME", help="The sheet to read, if several have labels."),
    click.option("--encoding", default=LabelOptions.encoding, help="[default: utf-8]"),
    click.option(
        "--blank",
        type=click.Choice(["negative", "unknown"]),
        help="What an empty cell in a finding's column means.  [required if there is one]",
    ),
    click.option(
        "--blank-rows",
        type=click.Choice(["unread", "healthy"]),
        default=LabelOptions.blank_rows,
        show_default=True,
        help="What a row that is blank for every finding means. Unread rows are skipped.",
    ),
    click.option(
        "--unreported",
        type=click.Choice(["negative", "unknown"]),
        default=LabelOptions.unreported,
        show_default=True,
        help="What a finding that no row mentions means.",
    ),
    click.option(
        "--uncertain",
        type=click.Choice(list(POLICIES)),
        default=LabelOptions.uncertain,
        show_default=True,
        help="What -1 in a finding's column means.",
    ),
    click.option(
        "--alias",
        "aliases",
        metavar="NAME=CLASS",
        multiple=True,
        callback=_parse_aliases,
        help="Read NAME (with * for any text) as CLASS; NAME= ignores a finding. Repeatable.",
    ),
)


@dataclass(frozen=True)
class DatasetSource:
    """The values of `dataset_options`."""

    images: Path
    labels: Path
    label_options: LabelOptions
    is_subset: bool = False

    @contextlib.contextmanager
    def open(
        self, state: Path, description: TaskDescription
    ) -> Iterator[tuple[Inventory, ImageCache]]:
        """Read the labels, bring the image cache up to date, and report what is skipped."""
        label_file = read_labels(
            self.labels,
            description.class_names,
            description.is_multilabel,
            self.label_options,
            description.clinic.views,
        )
        cache = ImageCache(state / "image-cache", description.clinic.image_size)
        with contextlib.closing(cache):
            inventory = collect_samples(label_file, ImageDirectory(self.images), cache)
            _report_problems(inventory)
            yield inventory, cache

    def require_samples(self, inventory: Inventory, description: TaskDescription) -> None:
        """Stop if no sample is usable, or if the skipped rows remove much of a class."""
        if not inventory.samples:
            raise click.ClickException(
                f"no row of {self.labels} has a valid label and a readable image in {self.images}"
            )
        images = [i for i in inventory.listed_images if not (self.is_subset and i.is_missing)]
        if losses := describe_class_losses(
            images, description.class_names, description.is_multilabel
        ):
            raise click.ClickException(
                f"the skipped rows of {self.labels} remove over {MAX_LOST_FRACTION:.0%} of a "
                "class; correct or delete them (`cutlayer train --check --json` lists them all):\n"
                + "\n".join(losses[:_MAX_PROBLEMS_PER_REASON])
            )


def dataset_options(command: Command) -> Command:
    """Add the options that name a dataset, and pass them to `command` as `source`."""

    @functools.wraps(command)
    def run_command(images: Path, labels: Path, is_subset: bool, **options: Any) -> None:
        label_options = {field.name: options.pop(field.name) for field in fields(LabelOptions)}
        source = DatasetSource(images, labels, LabelOptions(**label_options), is_subset)
        command(source=source, **options)

    decorated: Command = run_command
    for option in reversed(_DATASET_OPTIONS):
        decorated = option(decorated)
    return decorated


@contextlib.contextmanager
def show_log() -> Iterator[None]:
    """Print the library's messages to standard error, above any progress bar."""
    logger = logging.getLogger("cutlayer.client")
    logger.setLevel(logging.INFO)
    handler = logging.StreamHandler()
    logger.addHandler(handler)
    try:
        with logging_redirect_tqdm([logger]):
            yield
    finally:
        logger.removeHandler(handler)


@contextlib.contextmanager
def connect(state: Path, **options: Unpack[ClientOptions]) -> Iterator[tuple[Client, SessionReply]]:
    """Open a session, or fail soon: a server that is unreachable from the start needs `doctor`."""
    with Client(state, **options) as client:
        try:
            session = client.get_session(timeout=_SESSION_TIMEOUT_SECONDS)
        except (UnavailableError, OutcomeUnknownError) as error:
            raise click.ClickException(f"{error}; run `cutlayer doctor --state {state}`") from error
        yield client, session


def refuse_overwrite(
    output: Path | None, is_earlier_output: Callable[[Path], bool], labels: Path | None = None
) -> None:
    """Let --output replace nothing but an empty file or an earlier output of the same kind."""
    if output is None or not output.exists():
        return
    if labels and output.samefile(labels):
        raise click.UsageError(f"--output {output} is an input of this command; name another file")
    if not output.is_file() or (output.stat().st_size and not is_earlier_output(output)):
        raise click.UsageError(
            f"--output {output} exists, and this command did not write it; "
            "name another file, or delete it first"
        )


def print_report(report: Mapping[str, object], as_json: bool, indent: str = "") -> None:
    """Print `report` as JSON, or as indented lines."""
    if as_json:
        click.echo(json.dumps(msgspec.to_builtins(report)))
        return
    for key, value in report.items():
        if isinstance(value, Mapping) and value:
            click.echo(f"{indent}{key}:")
            print_report(value, as_json, indent + "  ")
        else:
            text = f"{value:.4f}" if isinstance(value, float) else value
            click.echo(f"{indent}{key}: {'none' if value in (None, {}) else text}")


def _report_problems(inventory: Inventory) -> None:
    counts: Counter[str] = Counter()
    for problem in inventory.problems:
        counts[problem.reason] += 1
        if counts[problem.reason] <= _MAX_PROBLEMS_PER_REASON:
            click.echo(f"skipped row {problem.row}: {problem.message}", err=True)
    if max(counts.values(), default=0) > _MAX_PROBLEMS_PER_REASON:
        click.echo(
            f"{counts.total()} rows are skipped; `cutlayer train --check --json` lists them all",
            err=True,
        )
    for note in inventory.notes:
        click.echo(note, err=True)
