"""Run the servers' quota and eviction code over a simulated year, and check it every day.

    python -m experiments.cache_year [--clients 600] [--budget-mib 512] [--seed 0] [--plot FILE]

Clinics join all year, train in proportion to their scans, go absent for months, and some leave.
"""

import json
from dataclasses import dataclass
from pathlib import Path

import click
import numpy as np

from cutlayer.protocol.cache_records import BlockRef, CacheCommand, CacheEntry
from cutlayer.protocol.records import ClientRecord
from cutlayer.protocol.task import ReplaySettings, load_task
from cutlayer.replay.admission import BLOCK_ROW_COUNT
from cutlayer.replay.block_store import TAG_SIZE
from cutlayer.replay.quota import EMPTY_CACHE_ENTRY, QuotaPolicy
from cutlayer.replay.rows import RowCodec

DAY_COUNT = 365
SCANS_PER_DAILY_BLOCK = 5000


@dataclass
class SimulatedClinic:
    """`expected_row_count` is its share: what it supplied, less what smaller quotas took since."""

    name: str
    scan_count: int
    join_day: int
    leave_day: int
    absent_days: range
    step_id: int = 0
    expected_row_count: int = 0


def create_clinics(client_count: int, generator: np.random.Generator) -> list[SimulatedClinic]:
    clinics = []
    for index in range(client_count):
        join_day = 0 if index < client_count // 6 else int(generator.integers(DAY_COUNT - 30))
        absent_day = join_day + int(generator.integers(1, 120))
        absent_length = int(generator.integers(60, 300)) if generator.random() < 0.5 else 0
        leaves = generator.random() < 0.1
        clinics.append(
            SimulatedClinic(
                name=f"clinic-{index}",
                scan_count=int(5000 * 16 ** generator.random()),
                join_day=join_day,
                leave_day=int(generator.integers(join_day + 1, DAY_COUNT)) if leaves else DAY_COUNT,
                absent_days=range(absent_day, absent_day + absent_length),
            )
        )
    return clinics


def simulate_year(
    client_count: int, budget_mib: float, seed: int, policy_type: type[QuotaPolicy] = QuotaPolicy
) -> list[dict[str, float]]:
    """Return one record a day. The checks use their own arithmetic, not the quota module's."""
    generator = np.random.default_rng(seed)
    task = load_task().task
    row_size = RowCodec(task, (task.class_count,)).uncompressed_row_size + TAG_SIZE
    settings = ReplaySettings(budget_mib=budget_mib)
    policy = policy_type(settings)
    clinics = create_clinics(client_count, generator)
    registry: dict[str, ClientRecord] = {}
    cache: dict[str, CacheEntry] = {}
    days = []
    for day in range(DAY_COUNT):
        for clinic in clinics:
            if day in (clinic.join_day, clinic.leave_day):
                state = "left" if day == clinic.leave_day else "active"
                registry = registry | {clinic.name: ClientRecord(state, "", day)}
        members = [clinic for clinic in clinics if clinic.join_day <= day < clinic.leave_day]
        share = int(budget_mib * 2**20) // len(members) // row_size
        share = min(settings.max_samples_per_client, share)
        commands = []
        for clinic in members:
            rate = 0 if day in clinic.absent_days else clinic.scan_count / SCANS_PER_DAILY_BLOCK
            for _ in range(generator.poisson(rate)):
                clinic.step_id += 1
                count = min(BLOCK_ROW_COUNT, int(generator.integers(1, 4 * BLOCK_ROW_COUNT)))
                block = BlockRef(str(clinic.step_id), "", clinic.step_id, count, count * row_size)
                commands.append(CacheCommand(clinic.name, block))
                clinic.expected_row_count += count
            clinic.expected_row_count = min(clinic.expected_row_count, share)
        commands += commands[::10]  # Resubmissions after a failover.
        changes = policy.update_cache(cache, registry, commands)
        cache = {name: entry for name, entry in (cache | changes).items() if entry}
        days.append(summarize_day(day, share, members, cache))
    return days


def summarize_day(
    day: int, share: int, members: list[SimulatedClinic], cache: dict[str, CacheEntry]
) -> dict[str, float]:
    def count_rows(name: str) -> int:
        return sum(block.row_count for block in cache.get(name, EMPTY_CACHE_ENTRY).blocks)

    def average_rows(clinics: list[SimulatedClinic]) -> float:
        return float(np.mean([count_rows(clinic.name) for clinic in clinics] or np.nan))

    byte_count = sum(block.byte_count for entry in cache.values() for block in entry.blocks)
    return {
        "client_count": len(members),
        "share": share,
        "cache_mib": byte_count / 2**20,
        "below_share": sum(count_rows(c.name) < c.expected_row_count for c in members),
        "above_share": sum(count_rows(c.name) > share for c in members),
        "rows_after_leave": sum(map(count_rows, cache.keys() - {c.name for c in members})),
        "small": average_rows([c for c in members if c.scan_count < 10_000]),
        "large": average_rows([c for c in members if c.scan_count > 40_000]),
        "absent": average_rows([c for c in members if day in c.absent_days]),
    }


def count_violations(days: list[dict[str, float]], budget_mib: float) -> dict[str, float]:
    keys = ("below_share", "above_share", "rows_after_leave")
    counts = {key: sum(day[key] for day in days) for key in keys}
    return counts | {"days_over_budget": sum(day["cache_mib"] > budget_mib for day in days)}


def plot_year(days: list[dict[str, float]], budget_mib: float, path: Path) -> None:
    from matplotlib.figure import Figure

    figure = Figure(figsize=(9, 3.2), layout="constrained")
    size_axes, row_axes = figure.subplots(1, 2)
    size_axes.plot([day["cache_mib"] for day in days], label="cache")
    size_axes.axhline(budget_mib, color="black", linestyle="--", label="budget")
    size_axes.set(xlabel="day", ylabel="MiB per server")
    row_axes.plot([day["share"] for day in days], "k--", label="quota")
    labels = {"small": "under 10,000 scans", "large": "over 40,000 scans", "absent": "absent"}
    for key, label in labels.items():
        row_axes.plot([day[key] for day in days], label=label)
    row_axes.set(xlabel="day", ylabel="mean cached rows per clinic", ylim=(0, None))
    size_axes.legend()
    row_axes.legend()
    figure.savefig(path, dpi=90)


@click.command(help=__doc__)
@click.option("--clients", "client_count", type=click.IntRange(6), default=600)
@click.option("--budget-mib", type=click.FloatRange(0, min_open=True), default=512.0)
@click.option("--seed", type=int, default=0)
@click.option("--plot", "plot_file", type=click.Path(path_type=Path))
def main(client_count: int, budget_mib: float, seed: int, plot_file: Path | None) -> None:
    days = simulate_year(client_count, budget_mib, seed)
    violations = count_violations(days, budget_mib)
    peak_mib = max(day["cache_mib"] for day in days)
    click.echo(json.dumps({"peak_mib": peak_mib, "last_day": days[-1], "violations": violations}))
    if plot_file:
        plot_year(days, budget_mib, plot_file)
    raise SystemExit(any(violations.values()))


if __name__ == "__main__":
    main()
