"""The tail of the experiments on real films. Servers get a copy of this file."""

from torch import Tensor, nn

from cutlayer.reference.resnet import build_stage

LABEL_COUNT = 14


class FilmTail(nn.Module):
    """ResNet-18's last stage and a classifier."""

    def __init__(self) -> None:
        super().__init__()
        self.layer4 = build_stage(256, 512)
        self.fc = nn.Linear(512, LABEL_COUNT)

    def forward(self, activations: Tensor) -> Tensor:
        logits: Tensor = self.fc(self.layer4(activations).mean(dim=(2, 3)))
        return logits


def build_tail() -> nn.Module:
    return FilmTail()
