import numpy as np
import torch

from cutlayer.clinic.scans.dataset import preprocess_pixels
from cutlayer.clinic.scans.images import WHITE
from cutlayer.protocol.task import ClinicSettings


def preprocess(values, **settings):
    return preprocess_pixels(np.array([values], np.uint16), ClinicSettings(**settings))[0, 0]


def test_default_normalization_removes_the_exposure():
    for values in ([0, WHITE], [30000, 30100]):
        torch.testing.assert_close(preprocess(values), torch.tensor([-1.0, 1]), atol=1e-3, rtol=0)
    assert preprocess([7, 7]).tolist() == [0, 0]


def test_fixed_normalization_keeps_the_exposure():
    assert preprocess([0, WHITE], normalization="fixed").tolist() == [-2, 2]
