"""Tails with the shapes of common pretrained models, and random weights."""

from torch import Tensor, nn
from torch.nn import functional

from cutlayer.reference.resnet import build_stage

CLASS_COUNT = 14
ACTIVATION_SHAPES = {
    "resnet18": [256, 8, 8],
    "resnet50": [1024, 8, 8],
    "wide": [16],
    "narrow": [128],
    "deep": [2048],
    "vit": [17, 768],
}


class Bottleneck(nn.Module):
    def __init__(self, input_width: int, stride: int) -> None:
        super().__init__()
        self.body = nn.Sequential(
            *(_build_convolution(input_width, 512, 1, 1), nn.ReLU()),
            *(_build_convolution(512, 512, 3, stride), nn.ReLU()),
            _build_convolution(512, 2048, 1, 1),
        )
        self.shortcut = _build_convolution(input_width, 2048, 1, 2) if stride > 1 else nn.Identity()

    def forward(self, inputs: Tensor) -> Tensor:
        return functional.relu(self.body(inputs) + self.shortcut(inputs))


class TransformerBlock(nn.Module):
    def __init__(self, width: int = 768) -> None:
        super().__init__()
        self.attention_input = nn.Sequential(nn.LayerNorm(width), nn.Linear(width, 3 * width))
        self.attention_output = nn.Linear(width, width)
        self.feed_forward = nn.Sequential(
            nn.LayerNorm(width), nn.Linear(width, 4 * width), nn.GELU(), nn.Linear(4 * width, width)
        )

    def forward(self, tokens: Tensor) -> Tensor:
        heads = self.attention_input(tokens).unflatten(2, (3, -1, 64)).permute(2, 0, 3, 1, 4)
        attended = functional.scaled_dot_product_attention(*heads).transpose(1, 2).flatten(2)
        tokens = tokens + self.attention_output(attended)
        return tokens + self.feed_forward(tokens)


def build_resnet18() -> nn.Module:
    """The last stage: 34 MB."""
    return nn.Sequential(build_stage(256, 512), _build_classifier(512))


def build_resnet50() -> nn.Module:
    """The last stage: 60 MB."""
    blocks = Bottleneck(1024, 2), Bottleneck(2048, 1), Bottleneck(2048, 1)
    return nn.Sequential(*blocks, _build_classifier(2048))


def build_wide() -> nn.Module:
    """One matrix of 100 MB."""
    hidden = nn.Linear(16, 5000), nn.ReLU(), nn.Linear(5000, 5000), nn.ReLU()
    return nn.Sequential(*hidden, nn.Linear(5000, CLASS_COUNT))


def build_narrow() -> nn.Module:
    """1,500 matrices with 99 MB in all."""
    return _build_stack(128, 1500)


def build_deep() -> nn.Module:
    """24 matrices with 403 MB in all."""
    return _build_stack(2048, 24)


def build_vit() -> nn.Module:
    """The 12 blocks of ViT-Base: 341 MB."""
    blocks = [TransformerBlock() for _ in range(12)]
    return nn.Sequential(*blocks, nn.LayerNorm(768), nn.Flatten(), nn.LazyLinear(CLASS_COUNT))


def _build_convolution(input_width: int, width: int, size: int, stride: int) -> nn.Module:
    convolution = nn.Conv2d(input_width, width, size, stride, size // 2, bias=False)
    return nn.Sequential(convolution, nn.BatchNorm2d(width))


def _build_stack(width: int, depth: int) -> nn.Module:
    hidden = (nn.Linear(width, width) for _ in range(depth))
    return nn.Sequential(*hidden, nn.Linear(width, CLASS_COUNT))


def _build_classifier(width: int) -> nn.Module:
    return nn.Sequential(nn.AdaptiveAvgPool2d(1), nn.Flatten(), nn.Linear(width, CLASS_COUNT))
