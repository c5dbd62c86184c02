"""The heads that a task can select by name."""

from cutlayer.reference import model, resnet

BUILT_IN_HEADS = {"reference": model.build_head, "resnet18": resnet.build_head}
