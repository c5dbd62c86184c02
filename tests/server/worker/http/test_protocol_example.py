"""Runs the curl example of docs/protocol.md."""

import json
import os
import re
import subprocess
import sys
from pathlib import Path

import safetensors.torch

DOCUMENT = Path(__file__).parents[4] / "docs" / "protocol.md"


def test_curl_example_trains_a_step(cluster, client, make_batch, tmp_path):
    client.train_step(*make_batch())
    script = re.search(r"```sh\n(.*?)```", DOCUMENT.read_text(encoding="utf-8"), re.DOTALL)[1]
    environment = os.environ | {
        "STATE": str(client.state_directory),
        "SERVER": str(cluster.addresses[0]),
        "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
        "no_proxy": "*",
    }
    output = subprocess.check_output(["sh", "-ec", script], cwd=tmp_path, env=environment)
    result = json.loads(output.partition(b":")[2])
    assert (result["step_id"], result["duplicate"]) == (2, False)
    gradient = safetensors.torch.load_file(tmp_path / "gradient.safetensors")["gradient"]
    assert gradient.shape == (8, 64, 16, 16) and gradient.any()
