"""Training, `predict`, an export and an offline model compute the function of plain PyTorch.

Each case runs a clinic's commands against a server, with the default wire format and precision.
A pretrained model is skipped if its weights cannot be downloaded. `pytest -s` prints the errors.
"""

import csv
import functools
import inspect
import json
import tempfile
from dataclasses import dataclass, field
from pathlib import Path
from unittest import mock

import pytest
import torch
from PIL import Image
from safetensors.torch import load_file, save_file
from torch.nn import functional

from cutlayer import Client
from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.client.steps import encoded_batch
from cutlayer.clinic import head_rules, offline_model, trainer
from cutlayer.clinic.checkpoint import CheckpointStore
from cutlayer.clinic.models import build_head
from cutlayer.clinic.offline_model import finetune_head
from cutlayer.pretrained import hub
from cutlayer.protocol.tensors import decode_gradient
from cutlayer.reference import model as reference
from cutlayer.reference.images import SyntheticClinic
from tests.examples.test_released_example import run
from tests.pretrained.plain_model import PlainHubModel, PlainReferenceModel, build_batch_norm_tail

IMAGE_COUNT = 8
FINDINGS = ("edema", "mass", "nodule")
HUB_MODELS = {
    "microsoft/resnet-18": ("encoder.stages.3", 128, "--findings"),
    "microsoft/resnet-50": ("encoder.stages.3", 224, "--classes"),
    "google/vit-base-patch16-224": ("layers.10", 224, "--findings"),
}
# Probabilities have absolute errors, and the others relative ones. The error of a direction is one
# minus the cosine, so a zero or unrelated gradient has the error 1.
MAX_ERRORS = {
    "training loss": 0.02,
    "training gradient direction": 0.25,
    "training gradient norm": 0.2,
    "online probabilities": 2e-5,
    "offline probabilities": 2e-5,
    "finetune gradient": 0.1,
}


@dataclass
class Case:
    plain_model: PlainHubModel | PlainReferenceModel
    task_file: Path | None
    image_size: int = reference.IMAGE_SIZE
    class_names: tuple[str, ...] = ("0", "1")
    train_options: list = field(default_factory=list)
    offline_options: list = field(default_factory=list)


def create_hub_case(name, directory):
    layer, image_size, label_option = HUB_MODELS[name]
    try:
        plain_model = PlainHubModel(name, len(FINDINGS))
    except OSError as error:
        pytest.skip(f"{name} cannot be downloaded: {error}")
    options = ["--layer", layer, "--image-size", image_size, label_option, ",".join(FINDINGS)]
    run("split", name, directory, *options, "--samples", 1000)
    return Case(plain_model, directory / "task.toml", image_size, FINDINGS)


def write_reference_head(directory, scale=1.0):
    weights = reference.build_head(seed=0).state_dict()
    save_file(weights | {"3.weight": scale * weights["3.weight"]}, directory / "head.safetensors")
    return ["--head-weights", directory / "head.safetensors"]


def create_reference_case(directory):
    plain_model = PlainReferenceModel(reference.build_tail())
    return Case(plain_model, None, train_options=write_reference_head(directory))


def create_scaled_case(directory):
    """A head at level 5 gets the gain 1/4, which an estimate from its activations would miss."""
    imports = "from torch import nn\nfrom cutlayer.reference import model as reference\n"
    (directory / "scaled_tail.py").write_text(imports + inspect.getsource(build_batch_norm_tail))
    (directory / "task.toml").write_text(
        '[task]\ntail = "scaled_tail:build_batch_norm_tail"\n'
        "activation_shape = [64, 16, 16]\nclass_count = 10\n"
    )
    return Case(
        PlainReferenceModel(build_batch_norm_tail(), input_gain=1 / 4),
        directory / "task.toml",
        train_options=write_reference_head(directory, scale=5),
        offline_options=["--tail", f"{directory / 'scaled_tail.py'}:build_batch_norm_tail"],
    )


CASES = {
    "reference": create_reference_case,
    "scaled": create_scaled_case,
    **{name: functools.partial(create_hub_case, name) for name in HUB_MODELS},
}


def write_dataset(directory, case):
    """Return the images and their class indices."""
    pixels = SyntheticClinic(seed=1).generate_samples(range(IMAGE_COUNT))[0]
    pixels = functional.interpolate(pixels, case.image_size, mode="bilinear")
    pixels = 255 * (pixels - pixels.min()) / (pixels.max() - pixels.min())
    images = [Image.fromarray(each[0].byte().numpy()) for each in pixels]
    classes, lines = torch.arange(IMAGE_COUNT) % len(case.class_names), ["image,label"]
    (directory / "images").mkdir()
    for index, image in enumerate(images):
        image.save(directory / "images" / f"{index}.png")
        lines.append(f"{index}.png,{case.class_names[classes[index]]}")
    (directory / "labels.csv").write_text("\n".join(lines))
    return images, classes


def record_head_gradients(module, *arguments):
    """Run a command in which `module` updates the head once. Return its output and gradients."""
    steps = []

    def record_step(optimizer, *step_arguments):
        steps.append([each.grad.clone() for each in optimizer.param_groups[0]["params"]])
        head_rules.step_head_optimizer(optimizer, *step_arguments)

    with mock.patch.object(module, "step_head_optimizer", record_step):
        output = run(*arguments)
    (gradients,) = steps
    return output, gradients


def read_head_weights(path):
    tensors = load_file(path)
    return {key.removeprefix("head/"): tensors[key] for key in tensors if key.startswith("head/")}


def join_tensors(tensors):
    return torch.cat([tensor.flatten() for tensor in tensors])


def compare_gradients(gradients, expected_gradients):
    """Return the cosine and the ratio of the norms, as means over the head's weight matrices.

    Optimizers normalize each matrix's step, so the largest gradients must not hide the others.
    """
    results = [
        (torch.cosine_similarity(each.flatten(), other.flatten(), 0), each.norm() / other.norm())
        for each, other in zip(gradients, expected_gradients, strict=True)
        if other.ndim > 1
    ]
    return torch.tensor(results).mean(dim=0).tolist()


def compute_relative_error(gradients, expected_gradients):
    actual, expected = join_tensors(gradients), join_tensors(expected_gradients)
    return ((actual - expected).norm() / expected.norm()).item()


def compute_probabilities(logits, trained_labels):
    """Add the clinic's offsets as docs/task-file.md defines them, with no code of cutlayer."""
    if trained_labels.ndim == 1:
        return (logits + trained_labels.bincount(minlength=logits.shape[1]).log1p()).softmax(1)
    positives, negatives = trained_labels.sum(0), (1 - trained_labels).sum(0)
    return (logits + ((positives + 1e-6) / (negatives + 1e-6)).log()).sigmoid()


def measure_errors(case_name, directory):
    """Return the error of each key of MAX_ERRORS."""
    torch.manual_seed(0)
    (directory / "task").mkdir()
    case = CASES[case_name](directory / "task")
    images, classes = write_dataset(directory, case)
    dataset = ["--images", directory / "images", "--labels", directory / "labels.csv"]
    initial_export, export, model = (directory / name for name in ("initial", "export", "model"))

    def predict_probabilities(*options):
        output = directory / "predictions.csv"
        run("predict", *dataset[:2], "--output", output, *options)
        rows = sorted(csv.reader(output.read_text().splitlines()[1:]))
        return torch.tensor([list(map(float, row[2:-1])) for row in rows])

    with LocalCluster(directory / "cluster", task_file=case.task_file) as cluster:
        (state,) = cluster.join_clients(["clinic"])
        dataset += ["--state", state, "--holdout", 0]
        run("export", initial_export, "--admin", cluster.admin_directory)
        summary, training_gradients = record_head_gradients(
            trainer, "train", *dataset, "--epochs", 1, "--no-augment", "--json", *case.train_options
        )
        online = predict_probabilities("--state", state)
        with Client(state) as client:
            fitted_offsets = torch.tensor(client.get_session().fitted_offsets or 0.0)
        run("export", export, "--admin", cluster.admin_directory)
    finetune = ["finetune", *dataset, "--tail-weights", export, "--output", model]
    run(*finetune, *case.offline_options, "--epochs", 0)
    offline = predict_probabilities("--model", model, *case.offline_options)
    _, finetune_gradients = record_head_gradients(
        offline_model, *finetune, *case.offline_options, "--epochs", 1
    )

    checkpoint, plain_model = CheckpointStore(state).read_checkpoint(), case.plain_model
    description = checkpoint.description
    parameter_names = [name for name, _ in build_head(description).named_parameters()]
    labels = torch.eye(len(FINDINGS))[classes] if description.is_multilabel else classes

    def compute_plain_step(epoch_count, offsets=0.0):
        logits = plain_model.compute_logits(images) + offsets
        probabilities = compute_probabilities(logits, torch.cat([labels] * epoch_count))
        if description.is_multilabel:
            loss = functional.binary_cross_entropy(probabilities, labels)
        else:
            loss = functional.nll_loss(probabilities.log(), labels)
        head_gradients, tail_gradients = plain_model.compute_gradients(loss)
        return loss.item(), list(map(head_gradients.get, parameter_names)), tail_gradients

    initial_tail, trained_tail = load_file(initial_export), load_file(export)
    plain_model.load_weights(load_file(directory / "task/head.safetensors"), initial_tail)
    loss, expected_gradients, tail_gradients = compute_plain_step(epoch_count=1)
    for name, gradient in tail_gradients.items():
        update = trained_tail[name] - initial_tail[name]
        assert gradient.ndim == 1 or (update * gradient).sum() < 0, f"{name} did not descend"

    plain_model.load_weights(read_head_weights(state / "training/head.safetensors"), trained_tail)
    with torch.no_grad():
        logits = plain_model.compute_logits(images)
    logits[:, len(case.class_names) :] = -torch.inf  # The clinic has no image of these classes.
    expected = compute_probabilities(logits + fitted_offsets, labels)
    cosine, norm_ratio = compare_gradients(training_gradients, expected_gradients)
    _, expected_finetune_gradients, _ = compute_plain_step(2, fitted_offsets)
    return {
        "training loss": abs(json.loads(summary)["loss"] / loss - 1),
        "training gradient direction": 1 - cosine,
        "training gradient norm": abs(norm_ratio - 1),
        "online probabilities": (online - expected).abs().max().item(),
        "offline probabilities": (offline - expected).abs().max().item(),
        "finetune gradient": compute_relative_error(
            finetune_gradients, expected_finetune_gradients
        ),
    }


def find_violations(case_name):
    with tempfile.TemporaryDirectory() as directory:  # pytest would keep 2 GB of ViT's files.
        errors = measure_errors(case_name, Path(directory))
    print(case_name, {name: f"{error:.2g}" for name, error in errors.items()})
    return {name: errors[name] for name in MAX_ERRORS if not errors[name] <= MAX_ERRORS[name]}


@pytest.mark.parametrize("case_name", CASES)
@pytest.mark.timeout(900)  # The ViT computes for minutes on one thread.
def test_commands_compute_the_function_of_plain_pytorch(case_name):
    assert not find_violations(case_name)


def finetune_without_stored_gain(*arguments, **options):
    return finetune_head(*arguments, **options | {"input_scaling": None})


@pytest.mark.parametrize(
    ("case_name", "planted_bug", "expected_violations"),
    [
        pytest.param(
            "scaled",
            (offline_model, "finetune_head", finetune_without_stored_gain),
            {"offline probabilities", "finetune gradient"},
            id="finetune-refits-the-gain",
        ),
        pytest.param(
            "scaled",
            (encoded_batch, "decode_gradient", lambda *each: 4 * decode_gradient(*each)),
            {"training gradient norm"},
            id="gradient-lacks-the-gain",
        ),
        pytest.param(
            "reference",
            (encoded_batch, "decode_gradient", lambda *each: 0 * decode_gradient(*each)),
            {"training gradient direction", "training gradient norm"},
            id="gradient-is-zero",
        ),
        pytest.param(
            "reference",
            (encoded_batch, "decode_gradient", lambda *each: decode_gradient(*each).roll(1, 0)),
            {"training gradient direction"},
            id="gradient-has-another-row-order",
        ),
        pytest.param(
            "microsoft/resnet-18",
            (hub._ChannelAffine, "forward", lambda _, images: images),
            {"online probabilities", "offline probabilities", "finetune gradient"},
            id="split-ignores-the-channel-normalization",
        ),
    ],
)
def test_planted_bug_is_found(case_name, planted_bug, expected_violations, monkeypatch):
    monkeypatch.setattr(*planted_bug)
    assert find_violations(case_name).keys() >= expected_violations
