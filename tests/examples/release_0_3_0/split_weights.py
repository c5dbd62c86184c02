"""Split ImageNet ResNet-18 weights into the initial weights of the tail and of the heads."""

from pathlib import Path

import click
import torch
from resnet18_tail import build_tail
from safetensors.torch import load_file, save_file

from cutlayer.reference.resnet import build_head


@click.command(help=__doc__)
@click.argument("weights_file", type=click.Path(exists=True, dir_okay=False, path_type=Path))
def split_weights(weights_file: Path) -> None:
    weights = load_file(weights_file)
    # A grayscale image acts like one with three equal channels.
    weights["conv1.weight"] = weights["conv1.weight"].sum(dim=1, keepdim=True)
    tail = build_tail()
    # The 1,000 ImageNet classes give way to the findings, which start at a probability of 5%.
    weights["fc.weight"] = tail.state_dict()["fc.weight"]
    weights["fc.bias"] = torch.full_like(tail.state_dict()["fc.bias"], 0.05).logit()
    for role, module in (("head", build_head()), ("tail", tail)):
        path = Path(__file__).with_name(f"{role}.safetensors")
        save_file({name: weights[name] for name in module.state_dict()}, path)
        click.echo(f"wrote {path}")


if __name__ == "__main__":
    split_weights()
