"""`cutlayer finetune`: fits a copy of the head to an exported tail or to a release."""

import contextlib
import functools
import itertools
import math
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import click
import torch
from msgspec.structs import replace
from torch import nn

from cutlayer.cli.clinic import input as clinic_input
from cutlayer.cli.clinic.input import EXISTING_FILE, DatasetSource
from cutlayer.cli.clinic.scores import format_evaluation
from cutlayer.cli.clinic.training import (
    OFFLINE_TIMEOUT_SECONDS,
    load_description_with_origin,
    select_scored_samples,
    split_samples,
)
from cutlayer.cli.options import proxy_option
from cutlayer.client.client import Client
from cutlayer.clinic import offline_model
from cutlayer.clinic.checkpoint import MAX_INTERRUPTED_STEP_COUNT, Checkpoint, CheckpointStore
from cutlayer.clinic.classifier import Classifier
from cutlayer.clinic.kept_heads import KeptHeader, KeptHeads, read_kept_head
from cutlayer.clinic.models import build_tail, list_layer_types
from cutlayer.clinic.offline_model import ModelHeader, OfflineModel
from cutlayer.clinic.scans.dataset import ScanDataset
from cutlayer.clinic.scans.predicted_samples import PredictedSamples
from cutlayer.clinic.schedule import compute_sample_ids
from cutlayer.clinic.task_description import TaskDescription
from cutlayer.clinic.task_download import fetch_description, load_public_weights, load_release
from cutlayer.clinic.thresholds import add_label_examples
from cutlayer.model.layout import RESTORED_VERSION_KEY
from cutlayer.model.normalization import find_running_statistics
from cutlayer.model.safetensors_file import SafetensorsFile, read_safetensors
from cutlayer.protocol.errors import CutlayerError
from cutlayer.protocol.public_files import compute_file_digest
from cutlayer.protocol.records import InputScaling
from cutlayer.protocol.releases import Release, find_release


@dataclass(frozen=True)
class _Finetuning:
    """The options that both kinds of tail use."""

    state: Path
    source: DatasetSource
    epochs: int
    holdout: float

    def fit_model(
        self,
        header: ModelHeader,
        fit_head: Callable[[ScanDataset], tuple[int, ...]],
        create_classifier: Callable[[ModelHeader], Classifier],
    ) -> ModelHeader:
        """Fit the head and then the thresholds. `fit_head` returns the new label counts."""
        state, description = self.state, header.description
        with self.source.open(state, description) as (inventory, cache):
            self.source.require_samples(inventory, description)
            samples, _ = split_samples(state, inventory.samples, self.holdout, save=self.epochs > 0)
            sample_ids = compute_sample_ids(sample.key for sample in samples)
            distinct_counts = header.count_distinct_labels()
            if description.is_multilabel and (self.epochs or not header.label_counts):
                # These images may be those of the earlier training, so the counts do not add up.
                examples = add_label_examples((), sample_ids, [each.label for each in samples])
                pairs = itertools.zip_longest(map(len, examples), distinct_counts, fillvalue=0)
                distinct_counts = tuple(map(max, pairs))
            header = replace(
                header,
                label_counts=fit_head(ScanDataset(samples, cache, description.clinic)),
                trained_ids=header.trained_ids.union(sample_ids if self.epochs else ()),
                distinct_label_counts=distinct_counts,
                has_record_gaps=CheckpointStore(state).has_record_gaps(),
                thresholds=None if self.epochs else header.thresholds,
            )
            # A low score reveals a tail that belongs to another network.
            if held_out := select_scored_samples(state, inventory, header.trained_ids):
                predicted = PredictedSamples(create_classifier(header), held_out, cache)
                header = replace(header, thresholds=header.thresholds or predicted.fit_thresholds())
                click.echo("On the held-out patients:")
                click.echo(format_evaluation(predicted.score(header.thresholds)))
        return header

    def fit_offline_model(
        self,
        model: OfflineModel,
        update_count: int,
        input_scaling: InputScaling | None,
        has_outdated_counts: bool = False,
    ) -> OfflineModel:
        def fit_head(dataset: ScanDataset) -> tuple[int, ...]:
            description, counts = model.header.description, model.header.label_counts
            if has_outdated_counts and not self.epochs:  # Any epoch adds these counts anyway.
                counts = offline_model.add_label_counts(description, dataset, counts)
            return offline_model.finetune_head(
                *(description, model.head, model.tail, dataset),
                epochs=self.epochs,
                update_count=update_count,
                label_counts=counts,
                input_scaling=input_scaling,
                fitted_offsets=model.header.fitted_offsets,
            )

        header = self.fit_model(
            model.header,
            fit_head,
            lambda header: OfflineModel(header, model.head, model.tail).create_classifier(),
        )
        return OfflineModel(header, model.head, model.tail)

    def fit_on_servers(self, heads: KeptHeads, kept: KeptHeader, head: nn.Module) -> ModelHeader:
        description = kept.model.description

        def fit_head(dataset: ScanDataset) -> tuple[int, ...]:
            counts = kept.model.label_counts
            if self.epochs or not counts:
                counts = offline_model.add_label_counts(description, dataset, counts)
            backpropagate = functools.partial(
                heads.client.backpropagate_release, replace(kept.pinned, label_counts=counts)
            )
            with heads.client.use_task_wire_format():
                offline_model.fit_head(
                    description, head, dataset, backpropagate, self.epochs, kept.update_count
                )
            return counts

        return self.fit_model(
            kept.model,
            fit_head,
            lambda header: heads.create_classifier(kept.replace_model(header), head),
        )

    def require_trained_head(self, update_count: int) -> None:
        if not (update_count or self.epochs):
            raise click.UsageError(
                f"--state {self.state} has no trained head; run `cutlayer train`, or raise --epochs"
            )


@click.command("finetune")
@clinic_input.state_option(required=True)
@clinic_input.dataset_options
@click.option("--tail-weights", type=EXISTING_FILE, help="The file from `cutlayer export`.")
@click.option("--release", metavar="NAME", help="Fit the head that is kept for this release.")
@clinic_input.output_option("--output", help="The model file to write, which holds the tail too.")
@click.option("--epochs", type=click.IntRange(0), default=2, show_default=True)
@clinic_input.holdout_option
@clinic_input.head_option
@clinic_input.tail_option
@clinic_input.device_option
@proxy_option
@clinic_input.show_log()
def finetune_command(
    state: Path,
    source: DatasetSource,
    tail_weights: Path | None,
    release: str | None,
    output: Path | None,
    epochs: int,
    holdout: float,
    head: str | None,
    tail: str | None,
    device: torch.device,
    proxy: str | None,
) -> None:
    """Fit a copy of the head to a release or an exported tail, and save both for offline use."""
    if (release is None and not tail_weights) or (tail_weights and not output):
        raise click.UsageError("pass --release, or --tail-weights with --output")
    clinic_input.refuse_overwrite(output, offline_model.is_model_file)
    run = _Finetuning(state, source, epochs, holdout)
    model: OfflineModel | None
    if tail_weights and release is None:
        model = _fit_to_export(run, tail_weights, head, tail, device, proxy)
    else:
        with clinic_input.connect(state, proxy=proxy) as (client, session):
            heads = KeptHeads(client, session, fetch_description(client, session))
            record, tail_module = find_release(session.releases, release or ""), None
            if output:
                tail_module = build_tail(heads.description, tail)
                load_release(client, record, tail_module, tail_weights)
            model = _fit_to_release(run, heads, record, head, tail_module, device)
    if model and output:
        model.save(output)
        click.echo(f"Wrote {output}. Pass it to `evaluate`, `predict` or `export-onnx` as --model.")


def _fit_to_release(
    run: _Finetuning,
    heads: KeptHeads,
    release: Release,
    head_function: str | None,
    tail: nn.Module | None,
    device: torch.device,
) -> OfflineModel | None:
    """Without the release's `tail`, the servers compute the gradients."""
    store = CheckpointStore(run.state)
    store.compare_with_ledger(heads.session)
    head = heads.build_head(release, head_function).to(device)
    kept, stored_digest = heads.load_head_with_digest(release, head)
    if not kept:
        checkpoint = store.load_head(head)
        kept = heads.create_header(release, head, checkpoint)
        run.require_trained_head(kept.update_count)
        if not checkpoint and (digest := heads.session.public_files.head_weights):
            load_public_weights(heads.client, digest, head, math.inf)
    kept = kept.replace_model(kept.model.replace_views(heads.description))
    model = None
    if tail:
        model = OfflineModel(kept.model, head, tail)
        model = run.fit_offline_model(model, kept.update_count, kept.pinned.input_scaling)
    header = model.header if model else run.fit_on_servers(heads, kept, head)
    if run.epochs:
        heads.save_head(kept.replace_model(header), head)
    elif not heads.save_head_unless_replaced(kept.replace_model(header), head, stored_digest):
        click.echo(f"The head that another command has just stored for {release.tail_name} stays.")
        return model
    click.echo(f"`evaluate` and `predict` now use this head for {release.tail_name}.")
    return model


def _fit_to_export(
    run: _Finetuning,
    tail_weights: Path,
    head_function: str | None,
    tail_function: str | None,
    device: torch.device,
    proxy: str | None,
) -> OfflineModel:
    description, is_from_server = load_description_with_origin(run.state, proxy)
    store = CheckpointStore(run.state)
    tail = build_tail(description, tail_function)
    export = read_safetensors(tail_weights)
    is_unscaled_export = offline_model.load_export(tail, export, description)
    if offline_model.is_offset_setting_missing(export):
        _require_offset_setting(description, run.state, proxy)
    export_digest = compute_file_digest(export.content)
    if found := read_kept_head(run.state, export_digest, head_function):
        kept, head = found
        header = kept.model.replace_views(description) if is_from_server else kept.model
        model = OfflineModel(header, head.to(device), tail)
        return run.fit_offline_model(model, kept.update_count, kept.pinned.input_scaling)
    head = store.build_head(description, head_function)
    description, tail_name = offline_model.describe_export(export, description)
    checkpoint = store.load_head(head) or Checkpoint(description, 0, 0)
    run.require_trained_head(checkpoint.update_count)
    if description.clinic.head_weights and not checkpoint.update_count:
        with clinic_input.connect(run.state, proxy=proxy) as (client, session):
            if digest := session.public_files.head_weights:
                load_public_weights(client, digest, head, math.inf)
    input_scaling, has_outdated_counts = None, False
    if checkpoint.update_count and (is_from_server or not checkpoint.is_scaling_current):
        checkpoint, is_current = _update_from_ledger(checkpoint, run.state, proxy)
        lost_update_count = store.read_last_sent_step_id() - checkpoint.step_id
        has_outdated_counts = not is_current and lost_update_count > MAX_INTERRUPTED_STEP_COUNT
        task = description.task
        has_offsets = (
            task.finding_offsets if task.is_multilabel else bool(checkpoint.fitted_offsets)
        )
        if has_offsets and not is_current:
            click.echo(
                "The head's fitted offsets are from before its last steps. For the current ones, "
                "run this command while a server is reachable, and before `leave`",
                err=True,
            )
    if checkpoint.fitted_offsets:
        checkpoint = _apply_restored_offsets(checkpoint, export, run.state, proxy, is_from_server)
    if checkpoint.update_count and find_running_statistics(tail):
        if is_unscaled_export:
            input_scaling = checkpoint.input_scaling
        if input_scaling is None:
            click.echo(
                "The head's input gain is estimated from the images. For the servers' exact gain, "
                "pass a new export as --tail-weights while the servers are reachable",
                err=True,
            )
    header = ModelHeader(
        description,
        checkpoint.label_counts,
        store.read_trained_ids(),
        list_layer_types(head),
        tail_name,
        distinct_label_counts=checkpoint.count_distinct_labels(),
        fitted_offsets=checkpoint.fitted_offsets,
    )
    model = OfflineModel(header, head.to(device), tail)
    return run.fit_offline_model(model, checkpoint.update_count, input_scaling, has_outdated_counts)


def _require_offset_setting(description: TaskDescription, state: Path, proxy: str | None) -> None:
    """A checkpoint of release 0.4.0 has no `input_scaling`, and reads as having no offsets."""
    checkpoint, task = CheckpointStore(state).read_checkpoint(), description.task
    if not checkpoint or checkpoint.input_scaling or task.finding_offsets or not task.is_multilabel:
        return
    with contextlib.suppress(CutlayerError), Client(state, proxy=proxy) as client:
        if not client.get_session(timeout=OFFLINE_TIMEOUT_SECONDS).task.finding_offsets:
            return
    raise click.ClickException(
        "neither --tail-weights nor the head's checkpoint records task.finding_offsets; run this "
        "command while a server is reachable, or ask the operator for a new export"
    )


def _apply_restored_offsets(
    checkpoint: Checkpoint, export: SafetensorsFile, state: Path, proxy: str | None, is_online: bool
) -> Checkpoint:
    """A restore replaces the offsets without a step. A rolled-back export needs the former ones."""
    if is_online:
        with contextlib.suppress(CutlayerError), Client(state, proxy=proxy) as client:
            session = client.get_session(timeout=OFFLINE_TIMEOUT_SECONDS)
            if session.replaced_offsets:
                version = export.metadata.get("version", "")
                number = int(version) if version.isdecimal() else session.version
                return replace(checkpoint, fitted_offsets=session.get_version_offsets(number))
            if session.fitted_offsets:
                return checkpoint
    if RESTORED_VERSION_KEY in export.metadata:
        click.echo(
            "The tail was restored from a backup. Unless the head has trained since, its fitted "
            "offsets are outdated: run this again while a server is reachable, and before `leave`",
            err=True,
        )
    return checkpoint


def _update_from_ledger(
    checkpoint: Checkpoint, state: Path, proxy: str | None
) -> tuple[Checkpoint, bool]:
    """Complete a checkpoint that is behind the ledger, or of an earlier release, from a server.

    Also return whether its counts and offsets are now the ledger's, which a leave or a `recover`
    erases.
    """
    with contextlib.suppress(CutlayerError), Client(state, proxy=proxy) as client:
        session = client.get_session(timeout=OFFLINE_TIMEOUT_SECONDS)
        if not checkpoint.is_scaling_current:  # Otherwise a newer gain can be another head's.
            scaling = session.get_input_scaling() or checkpoint.input_scaling
            checkpoint = replace(checkpoint, input_scaling=scaling)
        elif session.last_step_id <= checkpoint.step_id:
            return checkpoint, True
        if any(session.label_counts) and session.last_step_id >= checkpoint.step_id:
            counts, offsets = session.label_counts, session.fitted_offsets
            return replace(checkpoint, label_counts=counts, fitted_offsets=offsets), True
    return checkpoint, checkpoint.is_scaling_current
