import numpy as np
import onnxruntime
import pytest
import torch
from torch import nn

from cutlayer.clinic import onnx_export
from cutlayer.clinic.offline_model import ModelHeader, OfflineModel
from cutlayer.clinic.scans.images import WHITE, resize_image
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


def test_file_that_differs_from_predict_is_refused(monkeypatch):
    monkeypatch.setattr(onnx_export, "WHITE", 1)
    with pytest.raises(ConfigurationError, match="differ from those of `predict`"):
        onnx_export.encode_onnx(create_model())
