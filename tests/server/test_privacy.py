"""Images, their metadata and head weights never leave the clinic (P5).

The traffic is recorded before TLS encrypts it. Servers can learn nothing that is not in it, but
their files, logs and metrics are searched as well.
"""

import ssl

import numpy as np
import pytest
import torch
from click.testing import CliRunner
from PIL import Image

from cutlayer.bench.cluster.local import LocalCluster, wait_until
from cutlayer.cli.main import main
from experiments.erasure import read_disk
from tests.scan_files import write_dicom
from tests.server.raw_http import send_request

WINDOW_SIZE = 32
TEXT_MARKER = "Zq7marker"


class Recorder:
    """Collects the plaintext that this process sends, and what the head's layers see and hold."""

    def __init__(self):
        self.traffic = bytearray()
        self.markers = {TEXT_MARKER.encode()}

    def add_array(self, array):
        """Mark a window of the array's bytes. Random data makes it unique."""
        self.markers.add(np.ascontiguousarray(array).tobytes()[:WINDOW_SIZE])

    def add_tensor(self, tensor):
        self.add_array(tensor.detach().numpy())
        self.add_array(tensor.detach().bfloat16().view(torch.int16).numpy())

    def observe_layer(self, layer, inputs):
        if isinstance(layer, torch.nn.Conv2d):
            self.add_tensor(layer.weight)
            self.add_tensor(layer.bias)
            for image in inputs[0] if layer.in_channels == 1 else ():
                self.add_tensor(image)

    def find_markers(self, content):
        return {marker for marker in self.markers if len(set(marker)) > 4 and marker in content}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Not the shared cluster, whose files would take long to search."""
    with LocalCluster(tmp_path_factory.mktemp("privacy")) as local_cluster:
        yield local_cluster


@pytest.fixture
def recorder(monkeypatch):
    recorder, write = Recorder(), ssl.SSLObject.write

    def record_write(self, content):
        recorder.traffic += content
        return write(self, content)

    monkeypatch.setattr(ssl.SSLObject, "write", record_write)
    with torch.nn.modules.module.register_module_forward_pre_hook(recorder.observe_layer):
        yield recorder


def write_marked_scans(directory, recorder, seed):
    generator, lines = np.random.default_rng(seed), ["image,label,patient"]
    (directory / TEXT_MARKER).mkdir()
    for index in range(40):
        pixels = generator.integers(256, size=(64, 64), dtype="u1")
        path = directory / TEXT_MARKER / f"{TEXT_MARKER}-{index}.{'png' if index % 2 else 'dcm'}"
        if index % 2:
            Image.fromarray(pixels).save(path)
        else:
            write_dicom(path, pixels, bits_stored=8, PatientName=TEXT_MARKER)
        recorder.add_array(pixels)
        lines.append(f"{path.name},{index % 2},{TEXT_MARKER}-{index}")
    (directory / "labels.csv").write_text("\n".join(lines))
    return ["--images", directory / TEXT_MARKER, "--labels", directory / "labels.csv"]


@pytest.mark.parametrize(
    ("seed", "wire_format", "row_size"), [(0, "float32", 2**16), (1, "int4", 2**11)]
)
def test_markers_reach_no_traffic_file_log_or_metric(
    cluster, state_directory, client_name, recorder, tmp_path, seed, wire_format, row_size
):
    dataset = write_marked_scans(tmp_path, recorder, seed)
    for command in (
        ["train", *dataset, "--epochs", "1", "--wire-format", wire_format],
        ["evaluate", *dataset],
        ["predict", *dataset[:2], "--output", tmp_path / "predictions.csv"],
        ["doctor"],
    ):
        result = CliRunner().invoke(main, [*map(str, command), "--state", str(state_directory)])
        assert result.exit_code == 0, result.output
        # Already after `train`: the later commands' traffic must not hide unrecorded steps.
        assert len(recorder.traffic) > 30 * row_size
    get_status = cluster.admin.get_status
    wait_until(lambda: any(c.cached_samples for c in get_status().clients if c.name == client_name))

    assert b"POST /v1/step-stream " in recorder.traffic and len(recorder.traffic) > 40 * 2**16
    assert len(recorder.markers) > 120
    contents = read_disk(cluster.get_server_directory(0))
    contents |= {"traffic": recorder.traffic, "log": cluster.get_log_file(0).read_bytes()}
    for operation in ("status", "metrics", "export", "backup"):
        path = f"/v1/admin/{operation}"
        status, contents[path] = send_request(cluster, cluster.admin_directory, "GET", path)
        assert status == 200
    assert [name for name, content in contents.items() if recorder.find_markers(content)] == []


def test_search_finds_weights_that_a_head_copies_into_its_activations(client, recorder, make_batch):
    layer, (activations, labels) = torch.nn.Conv2d(1, 16, 3), make_batch()
    layer(torch.zeros(1, 1, 4, 4))
    activations.view(-1)[100 : 100 + 144] = layer.weight.detach().flatten()
    client.train_step(activations, labels)
    assert len(recorder.find_markers(recorder.traffic)) == 1
