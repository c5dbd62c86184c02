"""`cutlayer demo`."""

import signal
import tempfile
from pathlib import Path
from statistics import fmean

import click

from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.bench.demo import run_demo
from cutlayer.cli.server.cluster import count_cores


@click.command("demo")
@click.option("--servers", "server_count", type=click.IntRange(1, 9), default=1, show_default=True)
@click.option(
    "--clients", "client_count", type=click.IntRange(1, 128), default=4, show_default=True
)
@click.option(
    "--duration",
    type=click.IntRange(1, 86_400),
    default=45,
    show_default=True,
    help="Seconds of training. More clients need longer to reach the same accuracy.",
)
def demo_command(server_count: int, client_count: int, duration: int) -> None:
    """Train private heads and one shared tail on synthetic images, on this machine.

    With 3 servers or more, the coordinator is killed midway and then restarted.
    """
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    worker_count = max(1, min(client_count, count_cores()) // (2 * server_count))
    click.echo(f"Starting {server_count} server(s) and {client_count} client process(es).")
    with (
        tempfile.TemporaryDirectory(prefix="cutlayer-demo-") as directory,
        LocalCluster(Path(directory), server_count, worker_count=worker_count) as cluster,
    ):
        reports = run_demo(cluster, client_count, duration)
    click.echo("\nclient       scans  joined at version   steps  slowest step  accuracy")
    for report in reports:
        click.echo(
            f"{report.name:<11}{report.scan_count:>7,}{report.first_version:>19}"
            f"{report.step_count:>8}{report.max_step_seconds:>12.2f} s{report.accuracy:>10.1%}"
        )
    click.echo(f"\nMean accuracy: {fmean(r.accuracy for r in reports):.1%} (chance is 10%).")
    for report in reports:
        if report.step_count != report.ledger_step_count:
            raise click.ClickException(
                f"{report.name} had {report.step_count} steps acknowledged, "
                f"but the ledger has {report.ledger_step_count}"
            )
    click.echo(f"The ledger holds all {sum(r.step_count for r in reports):,} acknowledged steps.")
