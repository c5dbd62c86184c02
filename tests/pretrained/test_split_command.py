"""`cutlayer split`, and a clinic's commands on its task."""

import csv
import json
import os
import subprocess
import sys

import numpy as np
import onnxruntime
import pytest
import torch
import transformers
from click.testing import CliRunner
from PIL import Image
from safetensors.torch import load_file

from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.cli.main import main
from cutlayer.clinic.scans.dataset import preprocess_pixels
from cutlayer.model.graph import build_graph_module
from cutlayer.protocol.task import load_task
from tests.examples.test_released_example import run
from tests.import_path import prepend_import_path
from tests.pretrained.test_cutting import CNN_SIZES, VIT_SIZES
from tests.scan_files import write_scans


def predict_images(images, *options):
    output = images.with_name("predictions.csv")
    run("predict", "--images", images, "--output", output, *options)
    return [float(row["left"]) for row in csv.DictReader(output.read_text().splitlines())]


def test_split_transformer_trains_and_works_offline_with_no_file_of_code(tmp_path):
    torch.manual_seed(0)
    source, task, tail, model = (tmp_path / name for name in ("source", "task", "tail", "model"))
    transformers.Dinov2Model(transformers.Dinov2Config(**VIT_SIZES)).save_pretrained(source)
    options = ["--layer", "encoder.layer.1", "--classes", "left,right", "--image-size", 32]
    run("split", source, task, *options, "--samples", 10_000)
    merge = load_task(task / "task.toml").merge
    # The weights have an RMS of 0.02, a tenth of that for which the rate is 0.5 / sqrt(samples).
    assert (merge.learning_rate, merge.decay_end_samples) == (pytest.approx(5e-4, rel=0.1), 10_000)
    images, labels = write_scans(tmp_path, 40, ("left", "right"))
    dataset = ["--images", images, "--labels", labels]
    finetune = ["finetune", *dataset, "--tail-weights", tail, "--output", model]

    with LocalCluster(tmp_path / "cluster", task_file=task / "task.toml") as cluster:
        state, untrained_state = cluster.join_clients(["trained", "untrained"])
        for epochs in (1, 2):
            summary = run("train", *dataset, "--state", state, "--epochs", epochs, "--json")
            assert json.loads(summary)["trained_samples"] == 34
        online = predict_images(images, "--state", state, "--device", "cpu")
        run("export", tail, "--admin", cluster.admin_directory)
        run(*finetune, "--state", untrained_state, "--epochs", 1)

    trained, initial = load_file(tail), load_file(task / "tail.safetensors")
    assert not any(
        torch.equal(trained[name], initial[name]) for name in initial if "weight" in name
    )
    name = "embeddings.patch_embeddings.projection.weight"
    public_weight = load_file(task / "head.safetensors")[name]
    for path in (state / "training" / "head.safetensors", model):
        assert (
            0 < (load_file(path)[f"head/{name}"] - public_weight).norm() < public_weight.norm() / 2
        )
    run(*finetune, "--state", state, "--epochs", 0)
    assert predict_images(images, "--model", model) == pytest.approx(online, abs=2e-3)
    run("export-onnx", "--model", model, "--output", tmp_path / "model.onnx")
    pixels = np.asarray(Image.open(images / "scan-001.png"), np.float32)[None, None] / 255
    session = onnxruntime.InferenceSession(tmp_path / "model.onnx")
    assert session.run(None, {"images": pixels})[0][0, 0] == pytest.approx(online[1], abs=2e-3)
    result = CliRunner().invoke(main, list(map(str, ["split", source, task, *options])))
    assert "exists; choose another DIRECTORY" in result.output


def test_classifier_learns_more_slowly_from_larger_features(tmp_path):
    source, scales = transformers.Dinov2Model(transformers.Dinov2Config(**VIT_SIZES)), []
    for gain in (10, 100):
        torch.nn.init.constant_(source.layernorm.weight, gain)
        source.save_pretrained(directory := tmp_path / str(gain))
        run("split", directory, directory, "--layer", "layernorm", "--findings", "a")
        scales.append(load_task(directory / "task.toml").merge.learning_rate_scales["classifier.*"])
        assert not load_file(directory / "tail.safetensors")["classifier.bias"].any()
    assert scales[0] == pytest.approx(10 * scales[1], rel=0.1)


@pytest.mark.parametrize(
    ("processor_options", "expected_settings"),
    [
        (None, ("per_image", 0.5, 0.25)),
        ({}, ("fixed", 0.5, 0.5)),
        ({"image_mean": [0.2, 0.3, 0.7], "image_std": [0.1, 0.2, 0.6]}, ("fixed", 0.4, 0.3)),
        ({"do_normalize": False}, ("fixed", 0, 1)),
        ({"do_normalize": False, "do_rescale": False}, ("fixed", 0, 0.004)),
    ],
)
def test_head_gets_the_input_of_the_image_processor(tmp_path, processor_options, expected_settings):
    torch.manual_seed(0)
    source = transformers.ResNetModel(transformers.ResNetConfig(embedding_size=8, **CNN_SIZES))
    source.eval().save_pretrained(tmp_path)
    pixels = torch.randint(256, (32, 32), dtype=torch.uint8)
    inputs = torch.layer_norm(pixels.float(), pixels.shape).expand(1, 3, -1, -1)
    if processor_options is not None:
        processor = transformers.ViTImageProcessor(do_resize=False, **processor_options)
        processor.save_pretrained(tmp_path)
        inputs = processor(pixels.repeat(3, 1, 1).numpy(), return_tensors="pt").pixel_values.float()
    run("split", tmp_path, tmp_path, "--layer", "encoder", "--findings", "a", "--image-size", 32)

    clinic = load_task(tmp_path / "task.toml").clinic
    assert (clinic.normalization, clinic.pixel_mean, clinic.pixel_std) == expected_settings
    head = build_graph_module((tmp_path / "head.json").read_bytes()).eval()
    head.load_state_dict(load_file(tmp_path / "head.safetensors"))
    activations = head(preprocess_pixels(257 * pixels.numpy().astype("u2"), clinic)[None])
    expected = source.embedder(inputs)
    assert (activations - expected).norm() < 1e-5 * expected.norm()


@pytest.mark.parametrize(("option", "expected_rate"), [("--classes", 0.1), ("--findings", 0.04)])
def test_local_rate_of_a_batch_norm_tail_with_small_weights(tmp_path, option, expected_rate):
    source = transformers.ResNetModel(transformers.ResNetConfig(embedding_size=8, **CNN_SIZES))
    for parameter in source.encoder.parameters():
        if parameter.ndim > 1:
            parameter.data = 0.0205 * parameter.data.sign()
    source.save_pretrained(tmp_path)
    run("split", tmp_path, tmp_path, "--layer", "encoder", option, "a,b", "--image-size", 32)
    assert load_task(tmp_path / "task.toml").merge.local_learning_rate == expected_rate


def test_torchvision_that_fails_to_import_is_not_used(tmp_path):
    (tmp_path / "torchvision.py").write_text("raise RuntimeError('torchvision::nms is missing')")
    transformers.Dinov2Model(transformers.Dinov2Config(**VIT_SIZES)).save_pretrained(tmp_path)
    transformers.ViTImageProcessor().save_pretrained(tmp_path)
    arguments = ["split", tmp_path, tmp_path, "--layer", "layernorm", "--findings", "a"]
    environment = os.environ | {"PYTHONPATH": prepend_import_path(tmp_path)}
    subprocess.check_call([sys.executable, "-m", "cutlayer", *arguments], env=environment)
    assert load_task(tmp_path / "task.toml").clinic.pixel_std == 0.5


@pytest.mark.parametrize("device", ["gpu", "cuda:99", "meta"])
def test_unusable_device_is_refused(device):
    assert (
        f"'{device}' is unusable" in CliRunner().invoke(main, ["train", "--device", device]).output
    )


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ([], "either --classes or --findings"),
        (["--classes", "a"], "2 or more distinct names"),
        (["--findings", "a,A"], "distinct names"),
        (["--findings", "a"], "cannot be loaded as an image classifier"),
    ],
)
def test_bad_arguments_write_nothing(tmp_path, options, message):
    result = CliRunner().invoke(main, ["split", str(tmp_path), str(tmp_path / "task"), *options])
    assert result.exit_code and message in result.output
    assert not (tmp_path / "task").exists()
