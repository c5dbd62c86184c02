"""The errors of int4 against float32, for a pretrained model on real images.

Run `python -m experiments.wire_error MODEL LAYER CLASS_DIRECTORY...`, with a directory of PNG files
for each class. The classifier is first fitted on other images, so that its logits are informative.
The logits' error is relative to their spread between images, and a gradient's to its norm.
"""

import random
from pathlib import Path

import click
import numpy as np
import torch
from PIL import Image
from sklearn.linear_model import LogisticRegression
from torch import Tensor, nn
from torch.nn import functional
from torch.nn.utils import parameters_to_vector

from cutlayer.pretrained.cutting import split_model
from cutlayer.pretrained.hub import HubModel
from cutlayer.protocol import tensors
from cutlayer.protocol.task import TaskSettings

BATCH_SIZE = 16
BATCH_COUNT = 3
FITTED_IMAGE_COUNT = 96


def read_image(path: Path, size: int) -> Tensor:
    pixels = np.array(Image.open(path).convert("L").resize((size, size)), np.float32)
    return torch.from_numpy((pixels - pixels.mean()) / pixels.std())[None]


@torch.no_grad()
def fit_classifier(model: nn.Module, classifier: nn.Module, images: Tensor, labels: Tensor) -> None:
    inputs: list[Tensor] = []
    with classifier.register_forward_pre_hook(lambda _, arguments: inputs.append(arguments[0])):
        for batch in images.split(BATCH_SIZE):
            model(batch)
    features = torch.cat(inputs)
    regression = LogisticRegression(C=25 / float(features.var(0).sum()), max_iter=1000)
    regression.fit(features.double().numpy(), labels.numpy())
    state = {"weight": regression.coef_, "bias": regression.intercept_}
    classifier.load_state_dict({name: torch.from_numpy(array) for name, array in state.items()})


def compute_weight_gradient(module: nn.Module, outputs: Tensor, gradient: Tensor | None) -> Tensor:
    parameters = list(module.parameters())
    gradients = torch.autograd.grad(
        outputs, parameters, gradient, retain_graph=True, materialize_grads=True
    )
    return parameters_to_vector(each.contiguous() for each in gradients)


def run_tail(tail: nn.Module, activations: Tensor, labels: Tensor) -> tuple[Tensor, Tensor, Tensor]:
    """Return the logits, and the gradients of the tail's weights and of `activations`."""
    inputs = activations.detach().contiguous().requires_grad_()
    loss = functional.cross_entropy(logits := tail(inputs), labels)
    weight_gradient = compute_weight_gradient(tail, loss, None)
    return logits.detach(), weight_gradient, torch.autograd.grad(loss, inputs)[0]


def measure_batch(
    head: nn.Module, tail: nn.Module, images: Tensor, labels: Tensor
) -> dict[str, float]:
    activations = head(images)
    logits, tail_gradient, cut_gradient = run_tail(tail, activations, labels)
    task = TaskSettings("model:build", activations.shape[1:], logits.shape[1])
    request = tensors.encode_batch(activations, labels, "int4")
    batch = tensors.decode_batch(request, task, labeled=True)
    lossy_logits, lossy_tail_gradient, gradient = run_tail(tail, batch.activations, labels)
    reply = b"".join(tensors.encode_gradient(gradient, batch))
    cut_gradients = (tensors.decode_gradient(reply, request), cut_gradient)
    gradient_pairs = {
        "tail": (lossy_tail_gradient, tail_gradient),
        "cut": tuple(each[activations != 0] for each in cut_gradients),
        "head": tuple(compute_weight_gradient(head, activations, each) for each in cut_gradients),
    }
    return {
        "bits_up": 8 * len(request) / activations.numel(),
        "bits_down": 8 * len(reply) / activations.numel(),
        "logit_error": float(lossy_logits.dist(logits) / logits.dist(logits.mean(0))),
    } | {
        f"{name}_gradient_error": float(actual.dist(expected) / expected.square().sum().sqrt())
        for name, (actual, expected) in gradient_pairs.items()
    }


@click.command(help=__doc__)
@click.argument("model_name")
@click.argument("layer")
@click.argument("class_directories", nargs=-1, required=True, type=click.Path(path_type=Path))
@click.option("--image-size", default=224, show_default=True)
def measure_errors(
    model_name: str, layer: str, class_directories: tuple[Path, ...], image_size: int
) -> None:
    samples = [
        (path, label)
        for label, directory in enumerate(class_directories)
        for path in sorted(directory.glob("*.png"))
    ]
    measured_count = BATCH_SIZE * BATCH_COUNT
    if len(class_directories) < 3 or len(samples) < measured_count + FITTED_IMAGE_COUNT:
        raise click.UsageError(
            f"found {len(samples)} PNG files in {len(class_directories)} classes; "
            f"pass at least {measured_count + FITTED_IMAGE_COUNT} in 3"
        )
    samples = random.Random(0).sample(samples, measured_count + FITTED_IMAGE_COUNT)
    images = torch.stack([read_image(path, image_size) for path, _ in samples])
    labels = torch.tensor([label for _, label in samples])
    model = HubModel(model_name, len(class_directories))
    parts = split_model(model, layer, (3, image_size, image_size), model.prefixes)
    head, tail = (part.build_module().eval().requires_grad_() for part in (parts.head, parts.tail))
    classifier = tail.get_submodule(list(parts.tail.graph.layers)[-1])
    fitted_samples = (images[measured_count:], labels[measured_count:])
    fit_classifier(nn.Sequential(head, tail), classifier, *fitted_samples)
    results = [
        measure_batch(head, tail, images[indices], labels[indices])
        for indices in torch.arange(measured_count).split(BATCH_SIZE)
    ]
    means = {name: np.mean([result[name] for result in results]) for name in results[0]}
    print(model_name, *(f"{name}={mean:.3g}" for name, mean in means.items()))


if __name__ == "__main__":
    measure_errors()
