"""A joiner whose positives differ from an absent client's leaves that client's sensitivity."""

import pytest
import torch
from safetensors.torch import save_file

from cutlayer import Client
from cutlayer.bench.cluster.local import LocalCluster, wait_until
from tests.admin.harness import get_client_status

FEATURE_COUNT = 1024
"""The features outnumber the cached rows, so the tail can memorize those."""
TASK = f"""
merge = {{rule = "sum", learning_rate = 0.02, local_learning_rate = 0.02}}
[task]
tail = "linear:build_tail"
activation_shape = [{FEATURE_COUNT}]
"""
TAIL = f"""
import torch

def build_tail(output_count=1):
    tail = torch.nn.Linear({FEATURE_COUNT}, output_count)
    tail.weight.data.zero_()
    tail.bias.data.zero_()
    tail.weight.data[-1, 0] = 1
    return tail

def build_softmax_tail():
    return build_tail(2)
"""


def draw_rows(generator, row_count, is_joiner, separation, site_distance):
    """The joiner's negatives differ from the absent client's positives only in feature 2."""
    classes = torch.arange(row_count) % 2
    activations = 0.3 * torch.randn(row_count, FEATURE_COUNT, generator=generator)
    activations[:, 0] += separation * (1 if is_joiner else 2 * classes - 1)
    activations[:, 1] += 4 * classes * is_joiner
    activations[:, 2] += site_distance * is_joiner
    return activations, classes


MULTILABEL = 'loss = "multilabel"\nclass_count = 1'
SOFTMAX = 'loss = "cross_entropy"\nclass_count = 2'
FROZEN_HEAD = 'head = "own:build_head"\nhead_weights = "head.safetensors"\nfreeze_head = true'
OVERLAP_MARK = pytest.mark.xfail(reason="the specificity falls to about 0.82", strict=True)
SOFTMAX_MARK = pytest.mark.xfail(reason="no fitted offsets without freeze_head", strict=True)


@pytest.mark.parametrize(
    ("settings", "distances"),
    [
        (MULTILABEL, (1, 2)),
        (f"{MULTILABEL}\nbalance_labels = false", (1, 2)),
        (SOFTMAX, (1, 2)),
        pytest.param(MULTILABEL, (0.5, 1), marks=OVERLAP_MARK),
        (MULTILABEL, (1, 0)),
        pytest.param(SOFTMAX, (1, 0), marks=SOFTMAX_MARK),
    ],
    ids=[
        "multilabel",
        "without_offsets",
        "cross_entropy",
        "overlapping_cases",
        "equal_cases",
        "equal_cases_cross_entropy",
    ],
)
def test_absent_client_keeps_its_sensitivity(tmp_path, settings, distances):
    check_recalls(tmp_path, settings, distances)


def test_absent_client_keeps_its_sensitivity_with_cross_entropy_and_frozen_heads(tmp_path):
    save_file({"weight": torch.ones(1)}, tmp_path / "head.safetensors")
    check_recalls(tmp_path, SOFTMAX, (1, 0), FROZEN_HEAD)


def check_recalls(tmp_path, settings, distances, clinic_settings=""):
    is_softmax, generator = "cross_entropy" in settings, torch.Generator().manual_seed(0)
    task = TASK.replace("build_tail", "build_softmax_tail") if is_softmax else TASK
    clinic_table = f'\n[clinic]\nwire_format = "float32"\n{clinic_settings}'
    (tmp_path / "task.toml").write_text(task + settings + clinic_table)
    (tmp_path / "linear.py").write_text(TAIL)

    def train_steps(client, step_count, is_joiner):
        for _ in range(step_count):
            activations, classes = draw_rows(generator, 32, is_joiner, *distances)
            client.train_step(activations, classes if is_softmax else classes[:, None].float())

    def measure_recalls(client, is_joiner):
        activations, classes = draw_rows(generator, 1024, is_joiner, *distances)
        logits = torch.cat([client.predict(batch) for batch in activations.split(128)])
        predictions = logits.argmax(dim=1) if is_softmax else logits[:, 0] > 0
        return (predictions == classes).float().view(-1, 2).mean(dim=0)

    with LocalCluster(tmp_path, 1, tmp_path / "task.toml") as cluster:
        directories = cluster.join_clients(["absent", "joiner"])
        with Client(directories[0]) as absent, Client(directories[1]) as joiner:
            train_steps(absent, 32, is_joiner=False)
            wait_until(lambda: get_client_status(cluster, "absent").cached_samples == 384)
            train_steps(joiner, 600, is_joiner=True)
            assert measure_recalls(absent, is_joiner=False).min() > 0.89
            assert measure_recalls(joiner, is_joiner=True).min() > 0.85
