"""Random changes of position and exposure, such as occur between two films of one chest.

There is no flip, which would move the heart to the right, and no enlargement, which would cut off
the apices and the costophrenic angles.
"""

import math

import torch
from torch import Tensor
from torch.nn import functional

MAX_ROTATION_DEGREES = 7
MAX_SHIFT_FRACTION = 0.03
MIN_SCALE = 0.9
MAX_GAMMA = 1.25


def augment_image(image: Tensor, *, changes_exposure: bool) -> Tensor:
    """Return a random variant of a (1, size, size) image with values from 0 to 1."""
    rotation, zoom, shift_x, shift_y, exposure = torch.empty(5).uniform_(-1, 1).tolist()
    angle, scale = math.radians(MAX_ROTATION_DEGREES * rotation), MIN_SCALE ** abs(zoom)
    cosine, sine = math.cos(angle) / scale, math.sin(angle) / scale
    max_shift = 2 * MAX_SHIFT_FRACTION  # The grid's coordinates run from -1 to 1.
    matrix = [[cosine, -sine, max_shift * shift_x], [sine, cosine, max_shift * shift_y]]
    grid = functional.affine_grid(torch.tensor([matrix]), [1, *image.shape], align_corners=False)
    # A black border would shift the statistics of per-image normalization.
    image = functional.grid_sample(image[None], grid, padding_mode="border", align_corners=False)[0]
    return image.pow(MAX_GAMMA**exposure) if changes_exposure else image
