"""`python -m benchmarks.learning EXPERIMENT [VARIANT]...`"""

import click

from benchmarks.learning import concurrency, forgetting, paper, resnet_example, small_clinics

if __name__ == "__main__":
    modules = (concurrency, forgetting, paper, resnet_example, small_clinics)
    click.Group(commands=[module.command for module in modules])()
