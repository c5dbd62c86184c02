"""`cutlayer split`: from a pretrained model's name and a layer to a task."""

from pathlib import Path

import click

from cutlayer.pretrained.cutting import split_model
from cutlayer.pretrained.hub import HubModel
from cutlayer.pretrained.task_files import FILE_NAMES, write_task


@click.command("split")
@click.argument("model_name", metavar="MODEL")
@click.argument("directory", type=click.Path(file_okay=False, path_type=Path))
@click.option("--layer", metavar="NAME", help="The tail's first layer. Omit it to list them.")
@click.option("--classes", metavar="A,B,...", help="Each image has exactly one of these.")
@click.option("--findings", metavar="A,B,...", help="Each image has any number of these.")
@click.option("--image-size", type=click.IntRange(1, 2048), default=224, show_default=True)
@click.option(
    "--samples",
    "sample_count",
    type=click.IntRange(1000, 10**12),
    default=320_000,
    show_default=True,
    help="All clinics' images times their epochs. It sets the learning rate's schedule.",
)
@click.option("--freeze-head", is_flag=True, help="Train only the tail, and send no gradients.")
def split_command(
    model_name: str,
    directory: Path,
    layer: str | None,
    classes: str | None,
    findings: str | None,
    image_size: int,
    sample_count: int,
    freeze_head: bool,
) -> None:
    """Cut a Hugging Face or timm MODEL at a layer, and write its task to DIRECTORY."""
    class_names = _parse_class_names(classes, findings)
    for name in FILE_NAMES:
        if (directory / name).exists():
            raise click.UsageError(f"{directory / name} exists; choose another DIRECTORY")
    original = HubModel(model_name, len(class_names))
    image_shape = (original.channel_count, image_size, image_size)
    model = split_model(original, layer, image_shape, original.prefixes)
    write_task(
        directory,
        model,
        class_names,
        is_multilabel=classes is None,
        clinic_settings={
            "freeze_head": freeze_head,
            "image_size": image_size,
            **original.clinic_settings,
        },
        sample_count=sample_count,
        comment=f"{model_name!r}, cut before {layer} by `cutlayer split`.",
    )
    for role, part in (("head", model.head), ("tail", model.tail)):
        click.echo(f"{role}: {sum(each.nbytes for each in part.weights.values()) / 1e6:.1f} MB")
    click.echo(f"activation_shape: {list(model.activations.shape[1:])}")
    click.echo(f"Wrote {directory / 'task.toml'}. Pass it to `cutlayer init` as --task.")


def _parse_class_names(classes: str | None, findings: str | None) -> list[str]:
    if (classes is None) == (findings is None):
        raise click.UsageError("pass either --classes or --findings")
    option, min_count = ("--findings", 1) if classes is None else ("--classes", 2)
    text = classes or findings or ""
    names = [name.strip() for name in text.split(",")]
    if not all(names) or len(set(map(str.casefold, names))) < max(len(names), min_count):
        raise click.UsageError(
            f"{option} is {text!r}; pass {min_count} or more distinct names, separated by commas"
        )
    return names
