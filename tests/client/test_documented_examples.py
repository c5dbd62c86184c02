"""Every example in the docs that trains is killed and restarted, on a tail that counts samples."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

from cutlayer import Client
from tests.client import example_runner
from tests.client.example_runner import BATCH_COUNT
from tests.client.steps import test_pending_cluster

counting_cluster = test_pending_cluster.counting_cluster

ROOT = Path(__file__).parents[2]
EXAMPLES = {
    f"{path.name}-{index}": source
    for path in [ROOT / "README.md", *sorted(ROOT.glob("docs/**/*.md"))]
    for index, source in enumerate(re.findall(r"```python\n(.*?)```", path.read_text(), re.DOTALL))
    if re.search(r"_step\(|Trainer\(", source)
}


def test_examples_are_found():
    assert {"README.md-0", "client.md-0", "client.md-1"} < EXAMPLES.keys()


@pytest.mark.parametrize("name", EXAMPLES)
def test_restarted_example_trains_each_batch_once(counting_cluster, client_name, tmp_path, name):
    source, first_label = EXAMPLES[name], BATCH_COUNT * list(EXAMPLES).index(name)
    counting_cluster.admin.configure({"task.max_batch_size": 32})
    invitation = counting_cluster.admin.invite([client_name])[client_name]
    if "Client.join" not in source:
        Client.join(invitation, tmp_path / "state").close()
    command = [sys.executable, example_runner.__file__, source, invitation, str(first_label)]
    process = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    exit_statuses = re.findall(r"exit status (\S+)", process.stdout)
    assert exit_statuses == ["-9", "1", "-9", "-15", "0"], process.stderr
    assert process.stderr.count("Traceback") == process.stderr.count("\nKeyboardInterrupt") == 1
    epoch_count = int(match[1]) if (match := re.search(r"epochs=(\d+)", source)) else 1
    labels = range(first_label, first_label + BATCH_COUNT)
    assert test_pending_cluster.read_counts(counting_cluster, labels) == [epoch_count] * BATCH_COUNT
