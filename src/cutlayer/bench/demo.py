"""The demo: client processes with private heads train on synthetic images in a local cluster."""

import time
from collections.abc import Sequence
from concurrent.futures import Future
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean
from typing import Never

import numpy as np
from torch import nn
from tqdm import tqdm

from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.bench.cluster.process_pool import create_process_pool
from cutlayer.client.client import Client
from cutlayer.clinic.head_rules import adjust_logits, create_head_optimizer, step_head_optimizer
from cutlayer.protocol.records import ClientName
from cutlayer.reference.images import SyntheticClinic
from cutlayer.reference.model import build_head

_BATCH_SIZE = 32
_TEST_SAMPLE_COUNT = 500
_SCAN_COUNTS = (5_000, 20_000, 10_000, 80_000, 40_000)
_TIMEOUT_SECONDS = 60.0

# Fractions of the duration.
_LAST_JOIN_TIME = 0.2
_KILL_TIME = 0.5
_RESTART_TIME = 0.6


@dataclass(frozen=True)
class ClientReport:
    """One client's run. `accuracy` is balanced over the classes, on held-out images."""

    name: ClientName
    scan_count: int
    first_version: int
    step_count: int
    ledger_step_count: int
    max_step_seconds: float
    accuracy: float


def run_demo(cluster: LocalCluster, client_count: int, duration: float) -> list[ClientReport]:
    """Train for `duration` seconds while clients join, and show the progress on stderr.

    With 3 servers or more, the coordinator is killed midway and then restarted.
    """
    invitations = cluster.admin.invite([f"clinic-{index + 1}" for index in range(client_count)])
    with create_process_pool(client_count) as pool:
        pool.submit(time.monotonic).result()  # Keeps the imports out of the duration.
        start_time = time.monotonic()
        futures = [
            pool.submit(
                _run_client,
                index,
                invitation,
                cluster.directory / name,
                start_time + duration * _LAST_JOIN_TIME * index / client_count,
                start_time + duration,
            )
            for index, (name, invitation) in enumerate(invitations.items())
        ]
        with tqdm(total=duration, bar_format="{l_bar}{bar}| {elapsed}{postfix}") as bar:
            if cluster.server_count >= 3:
                _show_progress(cluster, futures, bar, start_time, _KILL_TIME * duration)
                coordinator = cluster.get_coordinator()
                cluster.kill(coordinator)
                bar.write(f"Killed the coordinator, server {coordinator}.")
                _show_progress(cluster, futures, bar, start_time, _RESTART_TIME * duration)
                successor = cluster.get_coordinator()
                cluster.start(coordinator)
                bar.write(f"Server {successor} took over. Restarted server {coordinator}.")
            _show_progress(cluster, futures, bar, start_time, duration)
        return [future.result() for future in futures]


def _show_progress(
    cluster: LocalCluster,
    futures: Sequence[Future[ClientReport]],
    bar: "tqdm[Never]",
    start_time: float,
    until_seconds: float,
) -> None:
    """Update `bar` until `until_seconds` after `start_time`. Raises a failed client's error."""
    while bar.n < until_seconds:
        time.sleep(min(0.5, until_seconds - bar.n))
        for future in futures:
            if future.done():
                future.result()
        status = cluster.admin.get_status()
        losses = [client.loss for client in status.clients if client.last_step_id]
        bar.n = min(time.monotonic() - start_time, until_seconds)
        bar.set_postfix_str(
            f"{len(losses)} clients, {status.sample_count:,} samples, "
            f"version {status.version}, loss {fmean(losses or [0]):.2f}"
        )


def _run_client(
    index: int, invitation: str, state_directory: Path, join_time: float, stop_time: float
) -> ClientReport:
    clinic = SyntheticClinic(index)
    scan_count = _SCAN_COUNTS[index % len(_SCAN_COUNTS)]
    generator = np.random.default_rng(index)
    head = build_head()
    optimizer = create_head_optimizer(head)
    first_version = step_count = 0
    max_step_seconds = 0.0
    time.sleep(max(0.0, join_time - time.monotonic()))
    with Client.join(invitation, state_directory) as client, client.use_task_wire_format():
        client.get_session()
        while not step_count or time.monotonic() < stop_time:
            images, labels = clinic.generate_samples(generator.choice(scan_count, _BATCH_SIZE))
            activations = head(images)
            send_time = time.monotonic()
            pending = client.submit_step(activations, labels, timeout=_TIMEOUT_SECONDS)
            max_step_seconds = max(max_step_seconds, time.monotonic() - send_time)
            activations.backward(pending.gradient)
            step_head_optimizer(optimizer, pending.step_id)
            first_version = first_version or pending.wait(_TIMEOUT_SECONDS).version
            step_count += 1
        client.flush(timeout=_TIMEOUT_SECONDS)
        session = client.get_session()
        return ClientReport(
            name=session.name,
            scan_count=scan_count,
            first_version=first_version,
            step_count=step_count,
            ledger_step_count=session.last_step_id,
            max_step_seconds=max_step_seconds,
            accuracy=_measure_accuracy(client, head, clinic, session.label_counts),
        )


def _measure_accuracy(
    client: Client, head: nn.Module, clinic: SyntheticClinic, label_counts: Sequence[int]
) -> float:
    images, labels = clinic.generate_test_samples(_TEST_SAMPLE_COUNT)
    logits = client.predict(head.requires_grad_(False)(images), timeout=_TIMEOUT_SECONDS)
    predictions = adjust_logits(logits, label_counts, balanced=True).argmax(dim=1)
    return (predictions == labels).float().mean().item()
