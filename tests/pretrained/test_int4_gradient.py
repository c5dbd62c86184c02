"""A new task gets "int4" only if its head is frozen or its gradient tolerates it."""

import tomllib

import pytest
import torch
import transformers
from torch.nn import functional

from cutlayer.protocol.task import REFERENCE_TASK_FILE, convert_task
from cutlayer.protocol.tensors import decode_batch, encode_batch
from cutlayer.reference import model as reference
from cutlayer.reference.images import SyntheticClinic
from tests.examples.test_released_example import run


def split_task(model_name, directory, layer, *options):
    run(
        "split",
        model_name,
        directory,
        "--layer",
        layer,
        "--classes",
        "a,b",
        "--image-size",
        96,
        *options,
    )
    return convert_task(tomllib.loads((directory / "task.toml").read_text()))


def download_model(name):
    try:
        return transformers.AutoModelForImageClassification.from_pretrained(name)
    except OSError as error:
        pytest.skip(f"the model cannot be downloaded: {error}")


def test_default_format_keeps_the_gradient_of_resnet_50_within_a_tenth(tmp_path):
    model = download_model("microsoft/resnet-50")
    *head_stages, last_stage = model.eval().resnet.encoder.stages
    images, labels = SyntheticClinic(seed=1).generate_samples(range(4))
    with torch.no_grad():
        images = functional.interpolate(images, 96).expand(-1, 3, -1, -1)
        activations = torch.nn.Sequential(model.resnet.embedder, *head_stages)(images)
    tail = torch.nn.Sequential(last_stage, model.resnet.pooler, model.classifier)
    task = split_task("microsoft/resnet-50", tmp_path, "encoder.stages.3")
    assert measure_gradient_error(task, tail, activations, labels) < 0.1


def test_default_format_keeps_the_gradient_of_the_reference_model_within_a_tenth():
    task = convert_task(tomllib.loads(REFERENCE_TASK_FILE.read_text()))
    images, labels = SyntheticClinic(seed=1).generate_samples(range(8))
    activations = reference.build_head(seed=0)(images).detach()
    torch.manual_seed(0)
    assert measure_gradient_error(task, reference.build_tail(), activations, labels) < 0.1


def measure_gradient_error(task, tail, activations, labels):
    def compute_gradient(inputs):
        inputs = inputs.clone().requires_grad_()
        return torch.autograd.grad(functional.cross_entropy(tail(inputs), labels), inputs)[0]

    body = encode_batch(activations, torch.zeros_like(labels), task.clinic.wire_format)
    received = decode_batch(body, task.task, labeled=True)
    expected = compute_gradient(activations)
    return compute_gradient(received.activations).dist(expected) / expected.norm()


@pytest.mark.parametrize(
    ("name", "arguments"),
    [
        ("facebook/dinov2-small", ["encoder.layer.10"]),
        ("microsoft/resnet-50", ["encoder.stages.3", "--freeze-head"]),
    ],
)
def test_transformer_and_frozen_head_keep_int4(name, arguments, tmp_path):
    download_model(name)
    assert split_task(name, tmp_path, *arguments).clinic.wire_format == "int4"
