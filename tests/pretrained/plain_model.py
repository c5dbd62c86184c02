"""The whole models in plain PyTorch, with which test_one_function.py compares cutlayer.

Each takes 8-bit grayscale images. The pretrained ones use no code of cutlayer.
"""

import numpy as np
import torch
import transformers
from torch import nn

from cutlayer.reference import model as reference


def build_batch_norm_tail():
    tail = reference.build_tail()
    tail[1], tail[4] = nn.BatchNorm2d(64), nn.BatchNorm2d(128)
    return tail


class PlainReferenceModel:
    def __init__(self, tail, input_gain=1.0):
        self.head, self.tail, self.input_gain = reference.build_head(), tail.eval(), input_gain

    def load_weights(self, head_weights, tail_weights):
        self.head.load_state_dict(head_weights)
        self.tail.load_state_dict(tail_weights)

    def compute_logits(self, images):
        pixels = torch.tensor(np.stack(images)).unsqueeze(1).float()
        activations = self.head(torch.layer_norm(pixels, pixels.shape[1:]))
        return self.tail(self.input_gain * activations)

    def compute_gradients(self, loss):
        """Return the gradients of the head and of the tail, by name."""
        for part in (self.head, self.tail):
            part.zero_grad()
        loss.backward()
        return [
            {name: parameter.grad for name, parameter in part.named_parameters()}
            for part in (self.head, self.tail)
        ]


class PlainHubModel:
    """The model of transformers, behind its own image processor."""

    def __init__(self, name, class_count):
        self.processor = transformers.AutoImageProcessor.from_pretrained(name)
        self.model = transformers.AutoModelForImageClassification.from_pretrained(
            name, num_labels=class_count, ignore_mismatched_sizes=True
        )
        self.prefix = f"{self.model.base_model_prefix}."
        state = self.model.state_dict(keep_vars=True)
        self.tensors = {name.removeprefix(self.prefix): state[name] for name in state}

    @torch.no_grad()
    def load_weights(self, head_weights, tail_weights):
        self.parts, weights = (head_weights, tail_weights), head_weights | tail_weights
        for name, tensor in self.tensors.items():
            if tensor.shape == weights[name].shape:
                tensor.copy_(weights[name])
            else:  # A grayscale convolution holds the sum of the three channels' weights.
                tensor.add_((weights[name] - tensor.sum(dim=1, keepdim=True)) / 3)

    def compute_logits(self, images):
        images = [image.convert("RGB") for image in images]
        return self.model(**self.processor(images, do_resize=False, return_tensors="pt")).logits

    def compute_gradients(self, loss):
        self.model.zero_grad()
        loss.backward()
        return [
            {
                name: self.tensors[name].grad[tuple(map(slice, weights[name].shape))]
                for name in weights
                if name in self.tensors and self.tensors[name].requires_grad
            }
            for weights in self.parts
        ]
