"""`cutlayer leakage` against a real server."""

import base64
import io
import re
import shutil

import numpy as np
import pytest
import torch
from PIL import Image
from safetensors.torch import save_file

from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.bench.cluster.task_variant import write_task_variant
from cutlayer.client.async_client import AsyncClient
from cutlayer.clinic.leakage import decoders
from cutlayer.clinic.leakage.sampling import sample_images
from cutlayer.clinic.scans.image_directory import ImageDirectory
from cutlayer.protocol.task import REFERENCE_TASK_FILE, ClinicSettings
from cutlayer.reference.model import build_head
from tests.cli.clinic.test_training import run, run_json
from tests.scan_files import write_dicom, write_png, write_scans


@pytest.fixture(autouse=True)
def shorten_training(monkeypatch):
    monkeypatch.setattr(decoders, "STEP_COUNT", 40)


def test_page_shows_a_new_heads_leak_and_nothing_is_sent(state_directory, tmp_path, monkeypatch):
    images, _ = write_scans(tmp_path, 60)
    for method in ("encode_step", "predict"):
        monkeypatch.delattr(AsyncClient, method)
    report = run_json("leakage", "--state", state_directory, "--images", images)
    assert (report["verdict"], report["head"]) == ("reidentified", "random")
    assert (report["wire_format"], report["is_head_public"]) == ("sparse", False)
    assert report["baseline"]["reidentification_rate"] == 1 / 30
    assert not (state_directory / "training").exists()

    path = state_directory / "leakage.html"
    page = path.read_text()
    assert path.stat().st_mode & 0o777 == 0o600
    assert "A better attacker may see more" in page and "scan-0" not in page
    tiles = [
        np.array(Image.open(io.BytesIO(base64.b64decode(text))), float)
        for text in re.findall(r'src="data:image/png;base64,(.*?)"', page)
    ]
    assert len(tiles) == page.count("src=") == 36
    original, reconstruction, baseline = (np.stack(tiles[start::3]) for start in range(3))
    assert 0 < abs(reconstruction - original).mean() < abs(baseline - original).mean() / 2


def test_public_and_trained_heads_are_the_ones_measured(tmp_path):
    weights = {name: torch.zeros_like(each) for name, each in build_head().state_dict().items()}
    save_file(weights, tmp_path / "zero.safetensors")
    save_file(build_head(0).state_dict(), tmp_path / "own.safetensors")
    changes = {"clinic": {"head_weights": str(tmp_path / "zero.safetensors")}}
    task_file = write_task_variant(REFERENCE_TASK_FILE, tmp_path / "task", changes)
    images, labels = write_scans(tmp_path, 40)
    with LocalCluster(tmp_path, 1, task_file) as cluster:
        options = ["--state", *cluster.join_clients(["clinic"]), "--images", images]
        own_weights = ["--head-weights", tmp_path / "own.safetensors"]
        reports = [run_json("leakage", *options), run_json("leakage", *options, *own_weights)]
        assert cluster.admin.get_status().sample_count == 0
        run("train", *options, *own_weights, "--labels", labels, "--epochs", 1)
        reports.append(run_json("leakage", *options))
    assert [(report["head"], report["verdict"]) for report in reports] == [
        ("public", "too_few_images"),
        ("file", "reidentified"),
        ("trained", "reidentified"),
    ]
    assert all("initial head is public" in report["assumptions"][0] for report in reports)


def test_few_images_and_a_foreign_output_are_handled(state_directory, tmp_path):
    images, labels = write_scans(tmp_path, 20)
    command = ["leakage", "--state", state_directory, "--images"]
    assert "withheld" in run(*command, images).stdout
    assert "did not write it" in run(*command, images, "--output", labels, exit_code=2).stderr
    write_png(tmp_path / "few" / "only.png")
    assert "--images has 1 distinct" in run(*command, tmp_path / "few", exit_code=1).stderr


def test_sample_has_one_usable_image_of_each_patient(tmp_path):
    generator = np.random.default_rng(0)
    for index, (patient, view) in enumerate([("1", "PA"), ("01", "AP"), ("2", "PA"), ("3", "LL")]):
        pixels = generator.integers(4096, size=(8, 8), dtype="u2")
        write_dicom(tmp_path / str(index), pixels, PatientID=patient, ViewPosition=view)
    shutil.copy(write_png(tmp_path / "scan.png"), tmp_path / "copy.png")
    (tmp_path / "notes.txt").write_text("not an image")
    assert len(list(sample_images(ImageDirectory(tmp_path), ClinicSettings(), {}))) == 3
