"""How often the forgetting warning appears when some clients truly lose points. No servers."""

import click
import numpy as np

from cutlayer.protocol.scores import PairedCounts
from cutlayer.replay.drop_estimates import estimate_drops

LABEL_COUNT = 32
CHURN = 0.02
"""The fraction of labels that is lost, and also gained, without any true loss."""
CASES = [
    # Clients, affected clients, their loss.
    (12, 0, 0.0),
    (600, 0, 0.0),
    (12, 8, 0.1),
    (600, 200, 0.1),
    (600, 20, 0.1),
    (600, 1, 0.1),
    (600, 1, 0.2),
    (600, 1, 0.3),
    (600, 1, 0.4),
]


@click.command("detection-power", help=__doc__)
@click.option("--trials", "trial_count", type=click.IntRange(1), default=200)
def command(trial_count: int) -> None:
    generator = np.random.default_rng(1)
    for client_count, affected_count, drop in CASES:
        drops = drop * (np.arange(client_count) < affected_count)
        rates = [[CHURN + each, CHURN, 1 - 2 * CHURN - each] for each in drops]
        trials = []
        for events in generator.multinomial(LABEL_COUNT, rates, (trial_count, client_count)):
            counts = [
                PairedCounts(LABEL_COUNT, LABEL_COUNT - gained, lost, gained)
                for lost, gained, _ in events.tolist()
            ]
            trials.append([estimate.is_forgotten for estimate in estimate_drops(counts)])
        affected, others = np.split(np.array(trials), [affected_count], axis=1)
        click.echo(
            f"{affected_count} of {client_count} lose {drop:.0%}: "
            f"warning in {affected.any(axis=1).mean():.0%}, "
            f"named {affected.sum(axis=1).mean():.1f}, "
            f"wrongly named {others.sum(axis=1).mean():.2f}"
        )
