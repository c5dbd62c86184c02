"""Generators of image files and label files for the clinic's tests."""

import numpy as np
import pydicom
from PIL import Image
from pydicom import uid


def create_dicom(pixels, bits_stored=12, photometric="MONOCHROME2", **elements):
    dataset = pydicom.Dataset()
    dataset.SOPClassUID = uid.DigitalXRayImageStorageForPresentation
    dataset.set_pixel_data(pixels, photometric, bits_stored)
    dataset.update(elements)
    return dataset


def write_dicom(path, pixels, **options):
    create_dicom(pixels, **options).save_as(path, enforce_file_format=True)
    return path


def write_report(path):
    dataset = pydicom.Dataset()
    dataset.SOPClassUID, dataset.SOPInstanceUID = uid.BasicTextSRStorage, "1.2.3"
    dataset.save_as(path, implicit_vr=True, enforce_file_format=True)
    return path


def write_png(path, seed=0):
    path.parent.mkdir(parents=True, exist_ok=True)
    Image.fromarray(np.random.default_rng(seed).integers(256, size=(8, 8), dtype="u1")).save(path)
    return path


def write_scans(directory, count, class_names=("0", "1")):
    """Write `count` scans, two per patient, and return (image directory, label file).

    The left half is bright in the first class, and the right half in the second. Every third
    file is an inverted DICOM file without an extension.
    """
    images = directory / "images"
    images.mkdir()
    generator = np.random.default_rng(0)
    lines = ["image,label,patient"]
    for index in range(count):
        label = index % 2
        pixels = generator.integers(100, size=(32, 32), dtype="u1")
        pixels[:, 16 * label : 16 * label + 16] += 150
        name = f"scan-{index:03}" + (".png" if index % 3 else "")
        if index % 3:
            Image.fromarray(pixels).save(images / name)
        else:
            write_dicom(images / name, 4095 - 16 * pixels.astype("u2"), photometric="MONOCHROME1")
        lines.append(f"{name},{class_names[label]},patient-{index // 2:03}")
    labels = directory / "labels.csv"
    labels.write_text("\n".join(lines) + "\n")
    return images, labels
