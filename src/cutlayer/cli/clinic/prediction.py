"""The commands that use a trained head: `evaluate` and `predict`. They train nothing."""

import contextlib
import itertools
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import click
import msgspec
import torch

from cutlayer.cli.clinic import input as clinic_input
from cutlayer.cli.clinic.input import EXISTING_FILE, DatasetSource
from cutlayer.cli.options import json_option, proxy_option
from cutlayer.clinic.checkpoint import CheckpointStore
from cutlayer.clinic.classifier import Classifier
from cutlayer.clinic.offline_model import OfflineModel
from cutlayer.clinic.prediction_file import is_prediction_file, write_predictions
from cutlayer.clinic.scans.dataset import ScanDataset, preprocess_pixels
from cutlayer.clinic.scans.decoder_pool import decode_images, read_headers
from cutlayer.clinic.scans.image_directory import ImageDirectory
from cutlayer.clinic.scans.images import DecodeFailure
from cutlayer.clinic.scans.training_record import TrainingRecord
from cutlayer.clinic.scans.views import ViewSelection
from cutlayer.clinic.task_description import TaskDescription
from cutlayer.clinic.task_download import fetch_description

model_option = click.option(
    "--model", type=EXISTING_FILE, help="Work offline, with the file from `finetune`."
)


@click.command("evaluate")
@clinic_input.state_option(required=True)
@clinic_input.dataset_options
@click.option("--all", "includes_trained", is_flag=True, help="Include the training patients.")
@clinic_input.output_option("--output", help="Also write the predictions to this CSV file.")
@model_option
@clinic_input.head_option
@clinic_input.tail_option
@clinic_input.device_option
@json_option
@proxy_option
@clinic_input.show_log()
def evaluate_command(
    state: Path,
    source: DatasetSource,
    includes_trained: bool,
    output: Path | None,
    model: Path | None,
    head: str | None,
    tail: str | None,
    device: torch.device,
    as_json: bool,
    proxy: str | None,
) -> None:
    """Print accuracy, or AUROC per finding, on the patients that were never trained on."""
    clinic_input.refuse_overwrite(output, is_prediction_file, source.labels)
    with (
        _open_classifier(state, model, head, tail, device, proxy) as (classifier, trained_ids),
        source.open(state, classifier.description) as (inventory, cache),
    ):
        source.require_samples(inventory, classifier.description)
        samples = inventory.samples
        if not includes_trained:
            samples = TrainingRecord(state).select_untrained(samples, trained_ids)
            skipped_count = len(inventory.samples) - len(samples)
            click.echo(f"{skipped_count} images of training patients are left out", err=True)
        if not samples:
            raise click.ClickException(
                f"every patient in {source.labels} was trained on; pass other --labels, or --all"
            )
        dataset = ScanDataset(samples, cache, classifier.description.clinic)
        probabilities, labels = classifier.predict_dataset(dataset)
    if output:
        names = [sample.name for sample in samples]
        write_predictions(output, classifier.description, names, probabilities)
    clinic_input.print_report(msgspec.to_builtins(classifier.score(probabilities, labels)), as_json)


@click.command("predict")
@clinic_input.state_option()
@clinic_input.images_option
@clinic_input.view_option
@clinic_input.output_option("--output", required=True, help="The CSV file to write.")
@model_option
@clinic_input.head_option
@clinic_input.tail_option
@clinic_input.device_option
@json_option
@proxy_option
@clinic_input.show_log()
def predict_command(
    state: Path | None,
    images: Path,
    view_aliases: dict[str, str],
    output: Path,
    model: Path | None,
    head: str | None,
    tail: str | None,
    device: torch.device,
    as_json: bool,
    proxy: str | None,
) -> None:
    """Write the predictions for a directory's images of the task's views to a CSV file."""
    clinic_input.refuse_overwrite(output, is_prediction_file)
    directory = ImageDirectory(images)
    names: list[str] = []
    skipped: Counter[str] = Counter()

    def report_skipped(name: str, reason: str, detail: str) -> None:
        click.echo(f"skipped {name!r}: {detail}", err=True)
        skipped[reason] += 1

    for name in sorted(directory.external_links):
        report_skipped(name, "outside_images", "it is a symbolic link that leads out of --images")
    for name in directory.unreadable_directories:
        report_skipped(name, "unreadable", "there is no permission to read this directory")

    def generate_inputs(description: TaskDescription) -> Iterator[torch.Tensor]:
        headers = zip(directory.paths, read_headers(list(directory.paths.values())), strict=True)
        views = ViewSelection(description.clinic.views, view_aliases)
        excluded, notes = views.find_excluded({name: [h.view] for name, h in headers if h})
        for name, view in excluded.items():
            report_skipped(name, "other_view", f"its view is {view}")
        for note in notes:
            click.echo(note, err=True)
        paths = {name: path for name, path in directory.paths.items() if name not in excluded}
        results = decode_images(list(paths.values()), description.clinic.image_size)
        for name, result in zip(paths, results, strict=True):
            if isinstance(result, DecodeFailure):
                report_skipped(name, result.reason, result.detail)
            else:
                names.append(name)
                yield preprocess_pixels(result.pixels, description.clinic)

    with _open_classifier(state, model, head, tail, device, proxy) as (classifier, _):
        inputs = generate_inputs(classifier.description)
        probabilities = []
        while batch := list(itertools.islice(inputs, classifier.description.default_batch_size)):
            probabilities.append(classifier.predict(torch.stack(batch)))
    if not names:
        raise click.ClickException(
            f"--images {images} has no readable DICOM, PNG or JPEG file of the task's views"
        )
    write_predictions(output, classifier.description, names, torch.cat(probabilities))
    report = {"predicted_images": len(names), "skipped": skipped, "output": str(output)}
    clinic_input.print_report(report, as_json)


@contextlib.contextmanager
def _open_classifier(
    state: Path | None,
    model: Path | None,
    head: str | None,
    tail: str | None,
    device: torch.device,
    proxy: str | None,
) -> Iterator[tuple[Classifier, frozenset[int]]]:
    """Yield the offline or the online classifier, and the IDs of the samples it was trained on."""
    if model:
        offline_model = OfflineModel.load(model, head, tail)
        offline_model.head.to(device)
        yield offline_model.create_classifier(), offline_model.header.trained_ids
        return
    if state is None:
        raise click.UsageError("pass --state, or --model to work offline")
    store = CheckpointStore(state)
    if store.read_checkpoint() is None:
        raise click.ClickException(f"--state {state} has no trained head; run `cutlayer train`")
    with clinic_input.connect(state, proxy=proxy) as (client, session):
        description = fetch_description(client, session)
        head_module = store.build_head(description, head)
        store.load_head(head_module.to(device))
        classifier = Classifier(description, head_module, client.predict, session.label_counts)
        yield classifier, store.read_trained_ids()
