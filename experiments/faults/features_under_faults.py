"""Checks gradients, releases, scores and leaves with the convolutional reference tail under faults.

python -m experiments.faults.features_under_faults [--frozen] [--precision bfloat16]
"""

import contextlib
import hashlib
import itertools
import json
import random
import sys
import tempfile
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

import click
import numpy as np
import safetensors.torch
import torch
from torch import Tensor, nn

from cutlayer import Admin, Client
from cutlayer.admin import releases
from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.bench.cluster.task_variant import write_task_variant
from cutlayer.bench.load.head_batches import HeadBatchSource
from cutlayer.bench.run import ClusterSettings, start_local_cluster
from cutlayer.protocol import errors
from cutlayer.protocol.quality import QualityReport
from cutlayer.protocol.task import REFERENCE_TASK_FILE, load_task
from cutlayer.reference.model import build_tail
from cutlayer.replay.held_out import HELD_OUT_STRIDE
from cutlayer.storage.history import FILE_NAME
from cutlayer.transport.blocking import run_blocking

FAULTS = ("kill", "pause", "wipe", "kill-child", "crash-in-merge", "kill-all", "pause-majority")
BATCH_SIZES = (1, 3, 8, 17, 32, 32, 32, 50, 128)
MAX_ROW_ERRORS = {"float32": 0.3, "bfloat16": 0.9}
"""Rounding can flip a ReLU. Another row's gradient has an error of about 1.4."""
MAX_MEDIAN_ERRORS = {"float32": 1e-4, "bfloat16": 0.3}
RETRYABLE_ERRORS = (errors.UnavailableError, errors.OutcomeUnknownError)
TIMEOUT_SECONDS = 300.0
ResultT = TypeVar("ResultT")


def retry_call(call: Callable[[], ResultT]) -> ResultT:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with contextlib.suppress(*RETRYABLE_ERRORS):
            return call()
    return call()


def load_tail(content: bytes) -> nn.Module:
    (tail := build_tail()).load_state_dict(safetensors.torch.load(content))
    return tail.requires_grad_(False)


class FeatureCheck:
    """Each `run_*` method is one thread's workload, and lasts until `stop` is set."""

    def __init__(self, cluster: LocalCluster, is_frozen: bool, precision: str) -> None:
        self.cluster, self.precision = cluster, precision
        self.stop = threading.Event()
        self.violations: list[str] = []
        self.counts: Counter[str] = Counter()
        self.row_errors: list[float] = []
        self._lock = threading.Lock()
        self._frozen_tail = load_tail(cluster.admin.export()) if is_frozen else None
        self._source = HeadBatchSource(load_task().task, seed=0)
        self._release_tails: dict[str, nn.Module] = {}
        self._deleted_releases: set[str] = set()
        self._reports: defaultdict[str, list[float]] = defaultdict(list)
        self._left_clients: set[str] = set()

    def check_promise(self, kind: str, is_kept: object, detail: object = "") -> None:
        with self._lock:
            self.counts[kind] += 1
        if not is_kept:
            self.violations.append(f"{time.strftime('%X')} {kind}: {detail}")

    def run_client(self, name: str, row: int, seconds: float, should_leave: bool) -> None:
        generator, deadline = random.Random(name), time.monotonic() + seconds
        invitation = retry_call(lambda: self.cluster.admin.invite(name))[name]
        directory = self.cluster.directory / name
        label_counts = torch.zeros(10, dtype=torch.int64)
        version, reported_at = 0, 0.0
        with Client.join(invitation, directory, timeout=TIMEOUT_SECONDS) as client:
            while not self.stop.is_set() and time.monotonic() < deadline:
                with self._lock:
                    _, inputs, labels = self._source.make_batch(
                        row, 0, generator.choice(BATCH_SIZES)
                    )
                inputs = inputs.detach()
                send_step = client.submit_step if row % 3 else client.train_step
                step = send_step(inputs, labels, timeout=TIMEOUT_SECONDS)
                label_counts += labels.bincount(minlength=10)
                self.check_promise("version", client.version >= version, name)
                version = client.version
                self._check_gradient(name, inputs, labels, step.gradient)
                if generator.random() < 0.1:
                    self._check_release(client, inputs, generator)
                if time.monotonic() > reported_at + 10:
                    self._report_score(client, generator.random())
                    reported_at = time.monotonic()
            client.flush(timeout=TIMEOUT_SECONDS)
            counts = retry_call(client.get_session).label_counts
            is_equal = list(counts or [0] * 10) == label_counts.tolist()
            self.check_promise("ledger", is_equal, (name, counts, label_counts))
            if should_leave:
                retry_call(client.leave)
                self._left_clients.add(name)

    def run_leavers(self) -> None:
        for index in itertools.takewhile(lambda _: not self.stop.is_set(), itertools.count()):
            self.run_client(f"leaver-{index}", index, 15.0, should_leave=True)

    def run_operator(self) -> None:
        with Admin(self.cluster.admin_directory) as admin:
            for index in itertools.takewhile(lambda _: not self.stop.wait(1), itertools.count()):
                name, caller = f"release-{index}", admin.async_admin
                release = run_blocking(releases.create_release(caller, name, TIMEOUT_SECONDS))
                content = run_blocking(releases.export_release(caller, name, TIMEOUT_SECONDS))
                digest = hashlib.sha256(content).hexdigest()
                self.check_promise("created release", digest == release.digest, name)
                self._release_tails[name] = load_tail(content)
                if len(kept := self._list_kept_releases()) > 4:
                    self._deleted_releases.add(name := kept[1])
                    run_blocking(releases.delete_release(caller, name, TIMEOUT_SECONDS))
                reply = run_blocking(releases.list_releases(caller, TIMEOUT_SECONDS))
                names = {each.name for each in reply.releases}
                self.check_promise("release list", names == {*self._list_kept_releases()}, names)

    def run_monitor(self) -> None:
        with Admin(self.cluster.admin_directory) as admin:
            while not self.stop.wait(0.5):
                with contextlib.suppress(*RETRYABLE_ERRORS):
                    self._check_status(admin)

    def check_final_state(self) -> None:
        admin = self.cluster.admin
        listed = run_blocking(releases.list_releases(admin.async_admin)).releases
        for index in range(self.cluster.server_count):
            directory = self.cluster.get_data_directory(index)
            digests = {path.name for path in (directory / "releases").iterdir()}
            self.check_promise("release files", digests == {each.digest for each in listed}, index)
            content = b"".join(path.read_bytes() for path in directory.glob(f"{FILE_NAME}*"))
            self.check_promise("history file", b"leaver-" not in content, index)
        for client in admin.get_status().clients:
            if client.state == "active":
                latest = self._reports[client.name][-1]
                is_kept = client.quality and client.quality.accuracy == latest
                self.check_promise("latest report", is_kept, client)
                is_scored = client.cache_scores or client.cached_samples < HELD_OUT_STRIDE
                self.check_promise("cache", is_scored and not client.lost_samples, client)

    def _list_kept_releases(self) -> list[str]:
        return [name for name in list(self._release_tails) if name not in self._deleted_releases]

    def _check_gradient(self, name: str, inputs: Tensor, labels: Tensor, gradient: Tensor) -> None:
        if self._frozen_tail:
            inputs = inputs.clone().requires_grad_()
            loss = nn.functional.cross_entropy(self._frozen_tail(inputs), labels)
            expected = torch.autograd.grad(loss, inputs)[0].flatten(1)
            row_errors = (gradient.flatten(1) - expected).norm(dim=1) / expected.norm(dim=1)
            self.row_errors += row_errors.tolist()
            is_close = row_errors.max() < MAX_ROW_ERRORS[self.precision] and (
                len(labels) < 8 or row_errors.median() < MAX_MEDIAN_ERRORS[self.precision]
            )
            self.check_promise("gradient", is_close, (name, row_errors))

    def _check_release(self, client: Client, inputs: Tensor, generator: random.Random) -> None:
        for name in generator.sample(kept := self._list_kept_releases(), min(1, len(kept))):
            try:
                outputs = client.predict(inputs, release=name, timeout=30)
            except errors.InvalidRequestError as error:
                self.check_promise("refused release", name in self._deleted_releases, error)
            except RETRYABLE_ERRORS:
                self.check_promise("unavailable release", True)
            else:
                error_size = (outputs - self._release_tails[name](inputs)).abs().max()
                self.check_promise("release prediction", error_size < 1e-3, (name, error_size))

    def _report_score(self, client: Client, accuracy: float) -> None:
        self._reports[client.name].append(accuracy)
        report = QualityReport(patient_count=50, accuracy=accuracy)
        retry_call(lambda: client.report_quality(report))
        self.check_promise("report", True)

    def _check_status(self, admin: Admin) -> None:
        left_clients = self._left_clients.copy()
        for client in admin.get_status().clients:
            if client.name in left_clients:
                has_scores = client.quality or client.cache_scores or client.label_skill
                self.check_promise("leaver's status", not has_scores, client)
            elif client.quality:
                is_own = client.quality.accuracy in self._reports[client.name]
                self.check_promise("reported score", is_own, client)
            if client.cache_scores:
                self.check_promise("alarm", not (client.forgotten or client.labels_suspect), client)
        series = admin.get_history(left_clients, timeout=5).clients
        self.check_promise("leavers' history", not any(series.values()), series)


@click.command()
@click.option("--servers", "server_count", default=3)
@click.option("--clients", "client_count", default=48)
@click.option("--seconds", default=240.0)
@click.option("--frozen", "is_frozen", is_flag=True, help="Learn nothing, and check gradients.")
@click.option("--precision", type=click.Choice(list(MAX_ROW_ERRORS)), default="float32")
@click.option("--directory", type=Path, help="A new directory to keep the logs in.")
def main(
    server_count: int,
    client_count: int,
    seconds: float,
    is_frozen: bool,
    precision: str,
    directory: Path | None,
) -> None:
    changes: dict[str, dict[str, object]] = {"task": {"balance_labels": not is_frozen}}
    if is_frozen:
        rates = ("learning_rate", "max_learning_rate", "local_learning_rate")
        changes["merge"] = dict.fromkeys(rates, 1e-9)
        changes["merge"]["decay_start_samples"] = 1000  # Passes are shared from the start.
    with contextlib.ExitStack() as stack:
        directory = directory or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        task_file = write_task_variant(REFERENCE_TASK_FILE, directory / "variant", changes)
        settings = ClusterSettings(server_count, 1, task_file, faults=FAULTS, precision=precision)
        cluster, faults = stack.enter_context(start_local_cluster(settings, directory))
        assert faults
        check = FeatureCheck(cluster, is_frozen, precision)
        with ThreadPoolExecutor(client_count + 3) as executor:
            workloads = (check.run_leavers, check.run_operator, check.run_monitor)
            futures = [executor.submit(each) for each in workloads]
            for row in range(client_count):  # Every fourth client is absent in the second half.
                duration = seconds / 2 if row % 4 == 3 else 2 * seconds
                arguments = (f"clinic-{row}", row, duration, False)
                futures.append(executor.submit(check.run_client, *arguments))
            deadline, kinds = time.monotonic() + seconds, itertools.cycle(FAULTS)
            time.sleep(10)
            while time.monotonic() < deadline:
                fault = faults.run_fault(next(kinds), hold_seconds=3.0)
                check.check_promise(f"fault {fault.kind}", fault.recovery_seconds, fault)
                time.sleep(5)
            check.stop.set()
        for future in futures:
            check.check_promise("workload", not future.exception(), repr(future.exception()))
        time.sleep(30)  # Servers delete files, and an idle cluster scores every client.
        check.check_final_state()
    quantiles = np.quantile(check.row_errors or [0], [0.5, 0.999, 1]).tolist()
    result = {"counts": check.counts, "rows": len(check.row_errors), "row_errors": quantiles}
    click.echo("\n".join([*check.violations, json.dumps(result)]))
    sys.exit(bool(check.violations))


if __name__ == "__main__":
    main()
