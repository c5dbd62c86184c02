import pytest
import torch
import transformers
from torch.nn import functional

from cutlayer.protocol.task import TaskSettings
from cutlayer.protocol.tensors import decode_batch, encode_batch
from cutlayer.reference.images import SyntheticClinic


@pytest.mark.xfail(raises=AssertionError, reason="4-bit activations change the tail's ReLU pattern")
def test_int4_keeps_the_gradient_of_resnet_50_within_a_tenth():
    try:
        model = transformers.ResNetForImageClassification.from_pretrained("microsoft/resnet-50")
    except OSError as error:
        pytest.skip(f"the model cannot be downloaded: {error}")
    *head_stages, last_stage = model.eval().resnet.encoder.stages
    images, labels = SyntheticClinic(seed=1).generate_samples(range(4))
    with torch.no_grad():
        images = functional.interpolate(images, 96).expand(-1, 3, -1, -1)
        activations = torch.nn.Sequential(model.resnet.embedder, *head_stages)(images)

    def compute_gradient(inputs):
        inputs = inputs.clone().requires_grad_()
        logits = model.classifier(model.resnet.pooler(last_stage(inputs)))
        return torch.autograd.grad(functional.cross_entropy(logits, labels), inputs)[0]

    task = TaskSettings("tail:build", tuple(activations.shape[1:]), 1000)
    received = decode_batch(encode_batch(activations, labels, "int4"), task, labeled=True)
    expected = compute_gradient(activations)
    assert (compute_gradient(received.activations) - expected).norm() < 0.1 * expected.norm()
