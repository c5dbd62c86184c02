from pathlib import Path

import numpy as np
import onnxruntime
import pytest
import torch
from msgspec.structs import replace
from PIL import ExifTags, Image
from torch import nn

from cutlayer.clinic import onnx_export
from cutlayer.clinic.offline_model import ModelHeader, OfflineModel
from cutlayer.clinic.scans.dataset import preprocess_pixels
from cutlayer.clinic.scans.images import WHITE, decode_image, resize_image
from cutlayer.clinic.thresholds import Thresholds
from cutlayer.protocol.errors import ConfigurationError
from cutlayer.protocol.task import ClinicSettings
from tests.clinic.test_classifier import describe_task


def create_model():
    torch.manual_seed(0)
    clinic = ClinicSettings(image_size=8, normalization="fixed")
    header = ModelHeader(describe_task(clinic, class_count=3), (5, 0, 50), frozenset())
    return OfflineModel(header, nn.Conv2d(1, 2, 3), nn.Sequential(nn.Flatten(), nn.Linear(72, 3)))


@pytest.mark.parametrize("shape", [(1, 1), (5, 8), (47, 48), (49, 1031)])
def test_resampling_is_that_of_the_commands(shape):
    image = np.random.default_rng(0).random(shape, np.float32)
    rows, columns = (onnx_export._compute_resampling(length, 8).numpy() for length in shape)
    np.testing.assert_allclose(rows @ image @ columns.T, resize_image(image, 8) / WHITE, atol=1e-5)


@pytest.fixture(scope="module")
def session():
    return onnxruntime.InferenceSession(onnx_export.encode_onnx(create_model()))


@pytest.mark.parametrize("value", [255, -1, np.nan])
def test_pixel_that_is_no_brightness_is_refused(session, value):
    images = np.zeros((2, 1, 8, 8), np.float32)
    images[1, 0, 3, 3] = value
    with pytest.raises(Exception, match="images must have values from 0 to 1"):
        session.run(None, {"images": images})


def test_untrained_class_is_never_predicted(session):
    probabilities, prediction = session.run(None, {"images": np.ones((1, 1, 8, 8), np.float32)})
    assert (probabilities[0, 1], prediction[0]) == (0, probabilities.argmax())


def test_threshold_near_zero_gives_the_decisions_of_predict():
    model, images = create_model(), torch.rand(64, 1, 8, 8).mul(WHITE).round() / WHITE
    clinic = model.header.description.clinic
    description = describe_task(clinic, class_count=3, loss="multilabel")
    header = ModelHeader(description, (50,) * 6, frozenset())
    nn.init.constant_(model.tail[1].bias, -21)
    classifier = OfflineModel(header, model.head, model.tail).create_classifier()
    expected = classifier.predict((images - clinic.pixel_mean) / clinic.pixel_std)
    thresholds = expected.quantile(0.5, dim=0)
    assert thresholds.max() < 1e-8

    header = replace(header, thresholds=Thresholds(tuple(thresholds.tolist()), frozenset(), ""))
    content = onnx_export.encode_onnx(OfflineModel(header, model.head, model.tail))
    _, prediction = onnxruntime.InferenceSession(content).run(None, {"images": images.numpy()})
    np.testing.assert_array_equal(prediction, expected >= thresholds)


@pytest.mark.parametrize("orientation", [1, 6])
def test_documented_program_equals_predict_on_a_large_jpeg(tmp_path, monkeypatch, orientation):
    page = (Path(__file__).parents[2] / "docs/releases.md").read_text()
    (program,) = (block for block in page.split("```") if "InferenceSession(" in block)
    model, exif = create_model(), Image.Exif()
    exif[ExifTags.Base.Orientation] = orientation
    pixels = np.random.default_rng(0).integers(2, size=(27, 21), dtype="u1") * 255
    monkeypatch.chdir(tmp_path)
    Image.fromarray(pixels.repeat(7, 0).repeat(7, 1)).save("film.jpg", exif=exif)
    Path("model.onnx").write_bytes(onnx_export.encode_onnx(model))
    variables = {}
    exec(program.removeprefix("python"), variables)
    decoded = decode_image(Path("film.jpg"), 8).pixels
    image = preprocess_pixels(decoded, model.header.description.clinic)
    expected = model.create_classifier().predict(image[None])
    np.testing.assert_allclose(variables["probabilities"], expected, atol=1e-5)


def test_file_that_differs_from_predict_is_refused(monkeypatch):
    monkeypatch.setattr(onnx_export, "WHITE", 1)
    with pytest.raises(ConfigurationError, match="differ from those of `predict`"):
        onnx_export.encode_onnx(create_model())
