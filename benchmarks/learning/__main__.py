"""`python -m benchmarks.learning EXPERIMENT [VARIANT]...`"""

import click

from benchmarks.learning import (
    concurrency,
    forgetting,
    paper,
    real_films,
    resnet_example,
    small_clinics,
    weight_norm,
)

if __name__ == "__main__":
    modules = (
        concurrency,
        forgetting,
        paper,
        real_films,
        resnet_example,
        small_clinics,
        weight_norm,
    )
    click.Group(commands=[module.command for module in modules])()
