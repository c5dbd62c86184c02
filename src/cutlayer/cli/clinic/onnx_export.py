"""`cutlayer export-onnx`. See docs/releases.md."""

import logging
import warnings
from pathlib import Path

import click

from cutlayer.cli.clinic import input as clinic_input
from cutlayer.clinic.offline_model import OfflineModel
from cutlayer.clinic.onnx_export import encode_onnx, is_onnx_export
from cutlayer.system.files import write_atomically


@click.command("export-onnx")
@click.option(
    "--model", type=clinic_input.EXISTING_FILE, required=True, help="The file from `finetune`."
)
@clinic_input.output_option("--output", required=True, help="The ONNX file to write.")
@clinic_input.head_option
@clinic_input.tail_option
def export_onnx_command(model: Path, output: Path, head: str | None, tail: str | None) -> None:
    """Write a model as one ONNX file, with its preprocessing, calibration and thresholds."""
    clinic_input.refuse_overwrite(output, is_onnx_export)
    offline_model = OfflineModel.load(model, head, tail)
    # The exporter warns of PyTorch's own deprecations, and of operators that no model here uses.
    logging.getLogger("torch.onnx").setLevel(logging.ERROR)
    with warnings.catch_warnings(action="ignore", category=FutureWarning):
        write_atomically(output, encode_onnx(offline_model))
    click.echo(f"Wrote {output}, with the tail of {offline_model.header.tail_name}.")
