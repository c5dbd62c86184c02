"""The commands that use a trained head: `evaluate` and `predict`. They train nothing."""

import contextlib
import dataclasses
import functools
import itertools
from collections import Counter
from collections.abc import Callable, Generator, Iterator
from dataclasses import dataclass
from pathlib import Path

import click
import msgspec
import torch

from cutlayer.cli.clinic import input as clinic_input
from cutlayer.cli.clinic.input import EXISTING_FILE, DatasetSource
from cutlayer.cli.clinic.scores import format_evaluation
from cutlayer.cli.options import json_option, proxy_option
from cutlayer.clinic.checkpoint import CheckpointStore
from cutlayer.clinic.classifier import Classifier, LatestTail, require_label_counts
from cutlayer.clinic.kept_heads import KeptHeads
from cutlayer.clinic.offline_model import OfflineModel
from cutlayer.clinic.prediction_file import is_prediction_file, write_predictions
from cutlayer.clinic.scans.dataset import preprocess_pixels
from cutlayer.clinic.scans.decoder_pool import decode_images, read_headers
from cutlayer.clinic.scans.image_directory import ImageDirectory
from cutlayer.clinic.scans.images import DecodeFailure
from cutlayer.clinic.scans.predicted_samples import PredictedSamples
from cutlayer.clinic.scans.training_record import TrainingRecord
from cutlayer.clinic.scans.views import ViewSelection
from cutlayer.clinic.task_description import TaskDescription
from cutlayer.clinic.task_download import fetch_description
from cutlayer.clinic.thresholds import MIN_PATIENT_COUNT, Thresholds
from cutlayer.protocol.releases import find_release

model_option = click.option(
    "--model", type=EXISTING_FILE, help="Work offline, with the file from `finetune`."
)
release_option = click.option(
    "--release", metavar="NAME", help="Use this release and the head that is kept for it."
)


@dataclass(frozen=True)
class _OpenModel:
    """`trained_ids` are the head's samples. `save_thresholds` is None if they must not change.

    `unrecorded_count` is the number of the ledger's samples that `trained_ids` cannot account for.
    """

    classifier: Classifier
    trained_ids: frozenset[int]
    thresholds: Thresholds | None
    save_thresholds: Callable[[Thresholds], None] | None = None
    unrecorded_count: int = 0
    has_record_gaps: bool = False


@click.command("evaluate")
@clinic_input.state_option(required=True)
@clinic_input.dataset_options
@click.option("--all", "includes_trained", is_flag=True, help="Include the training patients.")
@clinic_input.output_option("--output", help="Also write the predictions to this CSV file.")
@model_option
@release_option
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
    release: str | None,
    head: str | None,
    tail: str | None,
    device: torch.device,
    as_json: bool,
    proxy: str | None,
) -> None:
    """Score each finding on the patients that were never trained on, and fit its threshold."""
    clinic_input.refuse_overwrite(output, is_prediction_file, source.labels)
    with (
        _open_classifier(state, model, release, head, tail, device, proxy) as opened,
        source.open(state, opened.classifier.description) as (inventory, cache),
    ):
        classifier, thresholds = opened.classifier, opened.thresholds
        source.require_samples(inventory, classifier.description)
        samples = inventory.samples
        if not includes_trained:
            if opened.unrecorded_count:
                raise click.ClickException(
                    f"the trained patients are unknown: the servers have applied "
                    f"{opened.unrecorded_count} samples of this clinic of which --state {state} "
                    "has no record, as happens with an older copy of it; use the latest copy, or "
                    "first run `cutlayer train` with the rows and the --holdout of the missing runs"
                )
            if opened.has_record_gaps and not CheckpointStore(state).has_record_gaps():
                raise click.ClickException(
                    f"the trained patients are unknown: --model {model} has an incomplete record "
                    "of them; pass the --state with which it was written, run `cutlayer finetune` "
                    "again if that record has since been completed, or pass a separate test set "
                    "with --all"
                )
            samples = TrainingRecord(state).select_scorable_samples(inventory, opened.trained_ids)
            skipped_count = len(inventory.samples) - len(samples)
            click.echo(f"{skipped_count} images of training patients are left out", err=True)
            if CheckpointStore(state).is_record_incomplete():
                click.echo(
                    "The record of the training is incomplete, so every patient counts as trained "
                    "unless `train` has held it out; for a separate test set, pass --all",
                    err=True,
                )
        if not samples:
            raise click.ClickException(
                f"every patient in {source.labels} was trained on; pass other --labels, or --all"
            )
        predicted = PredictedSamples(classifier, samples, cache)
    # Other patients than most of those that fitted the thresholds are a test of the thresholds.
    fitted_ids = thresholds.image_ids if thresholds else frozenset()
    is_repeated = 2 * len(fitted_ids.intersection(predicted.image_ids)) >= len(fitted_ids)
    may_fit = is_repeated and not includes_trained
    if opened.save_thresholds and may_fit and (fitted := predicted.fit_thresholds()):
        thresholds = fitted.fill_missing_values(thresholds) if thresholds else fitted
        opened.save_thresholds(thresholds)
    _describe_thresholds(classifier.description, thresholds)
    if output:
        names = [sample.name for sample in samples]
        write_predictions(output, classifier, thresholds, names, predicted.probabilities)
    evaluation = predicted.score(thresholds)
    click.echo(msgspec.json.encode(evaluation) if as_json else format_evaluation(evaluation))


@click.command("predict")
@clinic_input.state_option()
@clinic_input.images_option
@clinic_input.view_option
@clinic_input.output_option("--output", required=True, help="The CSV file to write.")
@model_option
@release_option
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
    release: str | None,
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

    def generate_inputs(description: TaskDescription) -> Generator[torch.Tensor]:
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

    with (
        _open_classifier(state, model, release, head, tail, device, proxy) as opened,
        contextlib.closing(generate_inputs(opened.classifier.description)) as inputs,
    ):
        classifier = opened.classifier
        batch_size = classifier.description.default_batch_size
        batches = iter(lambda: list(itertools.islice(inputs, batch_size)), [])
        probabilities = list(classifier.predict_batches(map(torch.stack, batches)))
    if not names:
        raise click.ClickException(
            f"--images {images} has no readable DICOM, PNG or JPEG file of the task's views"
        )
    _describe_thresholds(classifier.description, opened.thresholds)
    write_predictions(output, classifier, opened.thresholds, names, torch.cat(probabilities))
    report = {"predicted_images": len(names), "skipped": skipped, "output": str(output)}
    clinic_input.print_report(report | {"tail": classifier.get_tail_name()}, as_json)


def _describe_thresholds(description: TaskDescription, thresholds: Thresholds | None) -> None:
    if not description.is_multilabel:
        return
    unfitted_names = "any finding"
    if thresholds:
        click.echo(
            f"The thresholds were fitted on {len(thresholds.image_ids)} held-out images, "
            f"with {thresholds.tail}",
            err=True,
        )
        pairs = zip(description.class_names, thresholds.values, strict=True)
        unfitted_names = ", ".join(name for name, value in pairs if value is None)
    if unfitted_names:
        click.echo(
            f"No fitted threshold for {unfitted_names}, so a default is used. "
            f"`evaluate` and `finetune` fit one from {MIN_PATIENT_COUNT} held-out patients with "
            "a finding and as many without",
            err=True,
        )


@contextlib.contextmanager
def _open_classifier(
    state: Path | None,
    model: Path | None,
    release: str | None,
    head: str | None,
    tail: str | None,
    device: torch.device,
    proxy: str | None,
) -> Iterator[_OpenModel]:
    if model and release is not None:
        raise click.UsageError("pass --model or --release, not both; a model holds its own tail")
    if model:
        offline_model = OfflineModel.load(model, head, tail)
        offline_model.head.to(device)
        header = offline_model.header
        yield _OpenModel(
            offline_model.create_classifier(),
            header.trained_ids,
            header.thresholds,
            has_record_gaps=header.has_record_gaps,
        )
        return
    if state is None:
        raise click.UsageError("pass --state, or --model to work offline")
    store = CheckpointStore(state)
    if release is None and store.read_checkpoint() is None:
        raise click.ClickException(f"--state {state} has no trained head; run `cutlayer train`")
    with clinic_input.connect(state, proxy=proxy) as (client, session):
        description = fetch_description(client, session)
        unrecorded_count = store.count_unrecorded_samples(session)
        # The directory may be read-only. Only later offline commands need the stored result.
        with contextlib.suppress(OSError):
            store.compare_with_ledger(session)
        if release is not None:
            opened = _open_release(KeptHeads(client, session, description), release, head, device)
            yield dataclasses.replace(opened, unrecorded_count=unrecorded_count)
            return
        head_module = store.build_head(description, head)
        checkpoint = store.load_head(head_module.to(device))
        assert checkpoint
        require_label_counts(session, description, checkpoint)

        def save_thresholds(thresholds: Thresholds) -> None:
            heads = KeptHeads(client, client.get_session(), description)
            # If `train` has run since, the session's releases may belong to its head.
            if store.is_head_stored(head_module):
                heads.keep_matching_heads(head_module, checkpoint)
            store.save_thresholds_of_stored_head(checkpoint.step_id, head_module, thresholds)

        latest, distinct_counts = LatestTail(client), checkpoint.count_distinct_labels()
        yield _OpenModel(
            Classifier(
                description,
                head_module,
                latest,
                session.label_counts,
                latest.get_name,
                distinct_counts,
            ),
            store.read_trained_ids(),
            store.read_thresholds(checkpoint.step_id, head_module),
            save_thresholds,
            unrecorded_count,
        )


def _open_release(
    heads: KeptHeads, name: str, function: str | None, device: torch.device
) -> _OpenModel:
    """A release's thresholds are fitted once, so that its predictions stay the same."""
    release = find_release(heads.session.releases, name)
    head = heads.build_head(release, function).to(device)
    kept = heads.require_head(release, head)
    return _OpenModel(
        heads.create_classifier(kept, head),
        kept.model.trained_ids,
        kept.model.thresholds,
        None if kept.model.thresholds else functools.partial(heads.save_thresholds, kept, head),
    )
