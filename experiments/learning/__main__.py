"""`python -m experiments.learning EXPERIMENT [VARIANT]...`"""

import click

from experiments.learning import (
    concurrency,
    detection_power,
    film_forgetting,
    film_sets,
    fine_tuning,
    forgetting,
    paper,
    radiographs,
    resnet_example,
    small_clinics,
    weight_norm,
)

if __name__ == "__main__":
    modules = (
        concurrency,
        detection_power,
        film_forgetting,
        film_sets,
        fine_tuning,
        forgetting,
        paper,
        radiographs,
        resnet_example,
        small_clinics,
        weight_norm,
    )
    click.Group(commands=[module.command for module in modules])()
