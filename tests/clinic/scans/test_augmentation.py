import numpy as np
import torch

from cutlayer.clinic.scans.augmentation import augment_image
from cutlayer.clinic.scans.dataset import preprocess_pixels
from cutlayer.protocol.task import ClinicSettings


def test_peripheral_finding_moves_but_stays_visible_on_its_side():
    torch.manual_seed(0)
    image = torch.zeros(1, 64, 64)
    image[:, 52:58, 6:12] = 1
    variants = torch.cat([augment_image(image, changes_exposure=True) for _ in range(200)])
    assert len(variants.unique(dim=0)) == 200
    assert variants.sum(dim=(1, 2)).min() > 0.7 * image.sum()
    assert not variants[:, :40].any() and not variants[:, :, 24:].any()


def test_fixed_normalization_keeps_the_brightness():
    pixels, settings = np.full((8, 8), 20000, np.uint16), ClinicSettings(normalization="fixed")
    expected = preprocess_pixels(pixels, settings)
    torch.testing.assert_close(preprocess_pixels(pixels, settings, augment=True), expected)
