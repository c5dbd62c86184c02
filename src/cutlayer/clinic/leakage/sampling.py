"""A random sample of a directory's scans, with at most one image of each patient."""

import contextlib
import random
from collections.abc import Generator, Mapping

import xxhash
from torch import Tensor

from cutlayer.clinic.scans.dataset import preprocess_pixels
from cutlayer.clinic.scans.decoder_pool import decode_images, read_headers
from cutlayer.clinic.scans.image_directory import ImageDirectory
from cutlayer.clinic.scans.images import DecodeFailure
from cutlayer.clinic.scans.patients import PatientIds, assign_patients, normalize_patient_id
from cutlayer.clinic.scans.views import ViewSelection
from cutlayer.protocol.task import ClinicSettings

_CHUNK_SIZE = 1100
"""Files read at a time: the command's default count, and spares for unusable files."""


def sample_images(
    directory: ImageDirectory, settings: ClinicSettings, view_aliases: Mapping[str, str]
) -> Generator[Tensor]:
    """Yield a head's inputs in a repeatable order. Unusable files and exact copies are left out.

    A copy among the pairs would overstate the leakage, and one among the candidates understate it.
    """
    names = sorted(directory.paths)
    random.Random(0).shuffle(names)
    views = ViewSelection(settings.views, view_aliases)
    seen: set[str | bytes] = set()
    for start in range(0, len(names), _CHUNK_SIZE):
        chunk = names[start : start + _CHUNK_SIZE]
        results = zip(chunk, read_headers([directory.paths[name] for name in chunk]), strict=True)
        headers = {name: header for name, header in results if header}
        excluded, _ = views.find_excluded({name: [each.view] for name, each in headers.items()})
        stated_ids = [PatientIds("", header.patient) for header in headers.values()]
        patients = {
            name: f"patient {normalize_patient_id(ids.patient)}" if ids.patient else f"file {name}"
            for name, ids in zip(headers, assign_patients(list(headers), stated_ids), strict=True)
        }
        chunk = [name for name in headers if name not in excluded and patients[name] not in seen]
        images = decode_images([directory.paths[name] for name in chunk], settings.image_size)
        with contextlib.closing(images):
            for name, image in zip(chunk, images, strict=True):
                if isinstance(image, DecodeFailure):
                    continue
                if seen.isdisjoint(
                    keys := (patients[name], xxhash.xxh3_128_digest(image.pixels.tobytes()))
                ):
                    seen.update(keys)
                    yield preprocess_pixels(image.pixels, settings)
