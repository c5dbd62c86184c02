"""`cutlayer train`."""

import contextlib
import math
import signal
from collections.abc import Iterator
from pathlib import Path
from typing import get_args

import click
import msgspec
import torch
from torch import nn

from cutlayer.cli.clinic import input as clinic_input
from cutlayer.cli.clinic.input import EXISTING_FILE, DatasetSource
from cutlayer.cli.clinic.scores import format_curve
from cutlayer.cli.options import json_option, proxy_option
from cutlayer.client.async_client import ClientOptions
from cutlayer.client.client import Client
from cutlayer.clinic.checkpoint import CheckpointStore, load_initial_head
from cutlayer.clinic.head_rules import OptimizerName, choose_head_optimizer
from cutlayer.clinic.scans.dataset import ScanDataset
from cutlayer.clinic.scans.head_import import import_head_record, import_schedule
from cutlayer.clinic.scans.preview import render_preview
from cutlayer.clinic.scans.samples import Inventory, Sample
from cutlayer.clinic.scans.training_record import TrainingRecord, UnknownTrainingSetError
from cutlayer.clinic.task_description import TaskDescription
from cutlayer.clinic.task_download import fetch_description
from cutlayer.clinic.trainer import Trainer
from cutlayer.clinic.validation import Validator
from cutlayer.protocol.errors import CutlayerError
from cutlayer.protocol.task import WireFormat
from cutlayer.system.files import write_atomically
from cutlayer.system.runtime import tune_process

_BYTES_PER_MEGABIT = 125_000
OFFLINE_TIMEOUT_SECONDS = 5.0
_MAX_SINGLE_THREAD_PARAMETER_COUNT = 100_000
_REPORT_NOTICE = "Aggregate held-out scores go to the operator; --no-report-scores declines that"


class _TerminatedError(BaseException):
    """The process received SIGTERM."""


@contextlib.contextmanager
def _unwind_on_sigterm() -> Iterator[None]:
    """Let `systemctl stop` and a shutdown save the head, and then die of the signal."""

    def raise_terminated(*_: object) -> None:
        raise _TerminatedError

    previous_handler = signal.signal(signal.SIGTERM, raise_terminated)
    try:
        yield
    except _TerminatedError:
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        signal.raise_signal(signal.SIGTERM)
        raise SystemExit(128 + signal.SIGTERM) from None  # Process 1 ignores the signal.
    finally:
        signal.signal(signal.SIGTERM, previous_handler)


@click.command("train")
@clinic_input.state_option(required=True)
@clinic_input.dataset_options
@click.option(
    "--epochs",
    type=click.IntRange(1),
    default=10,
    show_default=True,
    help="Passes over the images in total, earlier runs included.",
)
@click.option("--batch-size", type=click.IntRange(1), help="[default: the task's]")
@clinic_input.holdout_option
@click.option("--max-mbit", type=click.FloatRange(0.01, 1e6), help="A bandwidth cap in Mbit/s.")
@click.option(
    "--wire-format",
    type=click.Choice(get_args(WireFormat)),
    help="The encoding of activations and gradients.  [default: the task's]",
)
@clinic_input.head_option
@click.option(
    "--head-weights",
    type=EXISTING_FILE,
    help="A new head's weights, as safetensors.  [default: the task's]",
)
@click.option(
    "--optimizer",
    type=click.Choice(get_args(OptimizerName)),
    help="[default: the checkpoint's; whitened_muon for a random reference head; else adam]",
)
@click.option(
    "--augment/--no-augment",
    default=None,
    help="Vary each image's position and exposure.  [default: the task's]",
)
@click.option(
    "--validate/--no-validate",
    default=True,
    show_default=True,
    help="Score held-out patients between epochs, and fit the thresholds at the end.",
)
@click.option(
    "--report-scores/--no-report-scores",
    default=None,
    help="Send the aggregate scores to the servers. A server that records its outputs could "
    "solve them for the held-out labels.  [default: the last choice, at first no]",
)
@clinic_input.device_option
@click.option("--check", is_flag=True, help="Train nothing: count the samples, write a preview.")
@json_option
@proxy_option
@clinic_input.show_log()
@_unwind_on_sigterm()
def train_command(
    state: Path,
    source: DatasetSource,
    epochs: int,
    batch_size: int | None,
    holdout: float,
    max_mbit: float | None,
    wire_format: WireFormat | None,
    head: str | None,
    head_weights: Path | None,
    optimizer: OptimizerName | None,
    augment: bool | None,
    validate: bool,
    report_scores: bool | None,
    device: torch.device,
    check: bool,
    as_json: bool,
    proxy: str | None,
) -> None:
    """Train on a directory of scans and a label file. Run it again to resume."""
    store = CheckpointStore(state)
    report_scores = store.update_report_consent(report_scores)
    if check:
        description = load_description(state, proxy)
        if head:
            store.build_head(description, head)
        _check_dataset(state, source, description, holdout, as_json)
        return
    rate = max_mbit and max_mbit * _BYTES_PER_MEGABIT
    options = ClientOptions(proxy=proxy, max_bytes_per_second=rate)
    if wire_format:
        options["wire_format"] = wire_format
    with clinic_input.connect(state, **options) as (client, session):
        description = fetch_description(client, session)
        head_module = store.build_head(description, head)
        if checkpoint := store.read_checkpoint():
            unused = ", not from --head-weights" if head_weights else ""
            click.echo(f"The head continues from step {checkpoint.step_id}{unused}", err=True)
        elif head_weights:
            head_module = load_initial_head(head_weights, description, head)
        elif not (head or session.public_files.head_weights):
            click.echo(
                "The head starts from random weights; the task has no head_weights", err=True
            )
            optimizer = optimizer or choose_head_optimizer(head_module)
        import_head_record(state, head_weights)
        store.compare_with_ledger(session)
        if head_weights:
            import_schedule(state, head_weights, session)
        if augment is None:
            augment = description.clinic.augment
        _tune_process_for(head_module)
        trainer = Trainer(
            client,
            head_module.to(device),
            timeout=math.inf,
            keep_weights=bool(head_weights),
            optimizer=optimizer,
        )
        with source.open(state, description) as (inventory, cache):
            source.require_samples(inventory, description)
            samples, held_out = split_samples(state, inventory.samples, holdout, save=True)
            # Not earlier, and in no other command: an unmounted share would empty the cache.
            cache.remove_deleted_files()
            click.echo(f"{len(samples)} training images, {len(held_out)} held out", err=True)
            sample_ids = TrainingRecord(state).identify_samples(samples)
            # A held-out patient can have a copy of a training image.
            trained_ids = store.read_trained_ids().union(sample_ids)
            held_out = select_scored_samples(state, inventory, trained_ids)
            if validate and held_out and report_scores:
                click.echo(_REPORT_NOTICE, err=True)
            validator = Validator(
                client,
                trainer,
                held_out if validate else [],
                cache,
                training_image_count=len(samples),
                reports_scores=report_scores,
            )
            summary = trainer.train(
                ScanDataset(samples, cache, description.clinic, augment=augment),
                epochs,
                batch_size=batch_size,
                sample_ids=sample_ids,
                between_epochs=validator.validate_epoch,
            )
            if not trainer.step_id:
                raise click.ClickException(
                    f"--state {state} has no trained head, and the servers count "
                    f"{summary.completed_epochs} complete epochs of this clinic; restore its "
                    f"training directory, or pass --epochs {summary.completed_epochs + 1} or higher"
                )
            validator.validate_run(summary)
    if as_json:
        report = msgspec.to_builtins(summary) | {"curve": validator.curve}
        clinic_input.print_report(report, as_json)
    else:
        if validator.curve:
            click.echo(format_curve(validator.curve))
        click.echo(
            f"Trained {summary.trained_samples} samples in {summary.trained_steps} steps. "
            f"Epoch {summary.completed_epochs} is complete; to train more, pass "
            f"--epochs {summary.completed_epochs + 1} or higher."
        )


def _tune_process_for(head: nn.Module) -> None:
    """Give a small head one thread: on a busy machine, more are 2 to 4 times slower."""
    thread_count = torch.get_num_threads()
    tune_process()
    if sum(map(torch.numel, head.parameters())) > _MAX_SINGLE_THREAD_PARAMETER_COUNT:
        torch.set_num_threads(thread_count)


def load_description(state: Path, proxy: str | None) -> TaskDescription:
    """Return the servers' task. Without a server, return it as the checkpoint has it."""
    return load_description_with_origin(state, proxy)[0]


def load_description_with_origin(state: Path, proxy: str | None) -> tuple[TaskDescription, bool]:
    """Return the result of `load_description`, and whether it came from a server."""
    if (checkpoint := CheckpointStore(state).read_checkpoint()) is None:
        with clinic_input.connect(state, proxy=proxy) as (client, session):
            CheckpointStore(state).compare_with_ledger(session)
            return fetch_description(client, session), True
    try:
        with Client(state, proxy=proxy) as client:
            session = client.get_session(timeout=OFFLINE_TIMEOUT_SECONDS)
    except CutlayerError:
        click.echo("No session with a server; using the settings of the last `train`", err=True)
        return checkpoint.description, False
    CheckpointStore(state).compare_with_ledger(session)
    stored = checkpoint.description
    return msgspec.structs.replace(stored, task=session.task, clinic=session.clinic), True


def split_samples(
    state: Path, samples: list[Sample], holdout: float, *, save: bool
) -> tuple[list[Sample], list[Sample]]:
    trained_ids = CheckpointStore(state).read_trained_ids()
    return TrainingRecord(state).split_samples(samples, holdout, trained_ids, save=save)


def select_scored_samples(
    state: Path, inventory: Inventory, trained_ids: frozenset[int]
) -> list[Sample]:
    """Return the untrained patients' samples. If they are unknown, say why and return none."""
    try:
        return TrainingRecord(state).select_scorable_samples(inventory, trained_ids)
    except UnknownTrainingSetError as error:
        click.echo(f"Nothing is scored, because {error}", err=True)
        return []


def _check_dataset(
    state: Path, source: DatasetSource, description: TaskDescription, holdout: float, as_json: bool
) -> None:
    preview_path = state / "preview.png"
    with source.open(state, description) as (inventory, cache):
        if inventory.samples:
            preview = render_preview(inventory.samples, cache, description.class_names)
            write_atomically(preview_path, preview)
    training, held_out = split_samples(state, inventory.samples, holdout, save=False)
    report = {
        "usable_samples": len(inventory.samples),
        "training_samples": len(training),
        "holdout_samples": len(held_out),
        "patients": len({sample.group for sample in inventory.samples}),
        "class_counts": inventory.count_classes(description.class_names),
        "skipped": inventory.count_skipped(),
        "preview": str(preview_path) if inventory.samples else None,
    }
    details = {"problems": inventory.problems, "notes": inventory.notes}
    clinic_input.print_report(report | details if as_json else report, as_json)
    source.require_samples(inventory, description)
