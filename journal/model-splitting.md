# From a model's name to a task

## The problem

The ResNet example needed hand-written stages, a tail module and a script that split the weights. Any
other model needed all three again, and its head's source had to reach each clinic by hand, because a
clinic runs no code that it receives.

## Options

| Option | Why not |
|---|---|
| Clinics get the model's name or configuration, and build it with timm or transformers | Every clinic and server needs those libraries, in releases that agree. timm 1.0 imports torchvision, whose PyPI build does not import beside the CPU build of PyTorch 2.13. A cut needs code for each family, since `forward` is no list of layers. |
| Clinics get a `torch.export` archive or TorchScript | Loading one is not safe for untrusted input. Neither gives the `nn.Conv2d` and `nn.Linear` instances that the CPU kernels, Muon and the frozen statistics look for. |
| Trace once with `torch.export`, and write a JSON graph of standard layers and listed operators | Chosen, and the only one built. |

transformers loads both its own models and timm's. Layers are recognized by their operator and not by
their class, so subclasses such as timm's `BatchNormAct2d` become plain layers. A cut is valid where one
tensor is live. `split` runs both parts on another batch size than it traced, and compares their output
with the original's. That catches what the conversion loses, such as a write through a view.

The trace of a transformers ViT holds an attention mask that admits every token. It is dropped.

These split and reproduced their outputs. With published weights: ResNet-18 (timm and Microsoft),
ResNet-50, DINOv2-S and ViT-B. With random weights: ConvNeXt, Swin, MobileNetV2, and timm's DenseNet-121,
ViT-S and ConvNeXt-T. A random EfficientNet-B0 was refused because the comparison gave NaN; its published
weights were not tried.

## The tail's CPU time

`Replica.train` on ResNet-18's last stage, 32 rows, bfloat16. Each figure is the median thread time of 25
steps, with the variants interleaved, on a heavily loaded machine with 32 vCPUs.

| Tail | ms a step |
|---|---|
| The hand-written module | 179, 165, 175 |
| The description | 181, 172, 165 |
| The description, with frozen heads | 167, 166, 157 |

The first two do not differ beyond their ranges, and both pack the same six weight matrices.

## Learning rates

The settings in [fine-tuning](fine-tuning.md) were found for `timm/resnet18.a1_in1k`. Models differ in scale:

| Model | Median RMS of the tail's matrices | L1 norm of the classifier's input: noise, films |
|---|---|---|
| timm/resnet18.a1_in1k | 0.205 | 74, 208 |
| microsoft/resnet-50 | 0.21 | 82, 236 |
| microsoft/resnet-18 | 0.018 | 237, 603 |
| facebook/dinov2-small | 0.018 | 1,313, 1,416 |

First, frozen heads: 8 clinics, one server, 4,096 samples of the 782 films of docs/pretrained.md,
mean AUROC on fold 0, one run each.

| Model | `learning_rate` | `local_learning_rate` | AUROC |
|---|---|---|---|
| microsoft/resnet-18 | 1e-2 (not scaled) | 1 | 0.805 |
| | 9e-4 | 1 | 0.815 |
| | 9e-4 | 0.01 | 0.831 |
| dinov2-small | 9e-4 | 1 | 0.786 |
| | 9e-4 | 0.01 | 0.822 |
| | 2.7e-4, and a lower rate of the classifier | 0.01 | 0.813; 0.815 with bfloat16 on the wire instead of int4 |

So `split` scales the merge's rate with the RMS, and at first the local SGD rate with its square
([threshold-oscillation](threshold-oscillation.md) changed that).

The guess that this was enough was wrong. Next, `cutlayer train` with a head that trains: one clinic,
upright against supine films of the same collection, 423 training films, 3 epochs, `--samples 1300`, 154
held-out films. DINOv2 had 112 pixels and ResNet-50 had 128. One run each.

| Model and settings | Loss by epoch | Balanced accuracy |
|---|---|---|
| DINOv2, `head_learning_rate_scale` 0.01 | 2.47, 1.18, stopped | |
| The classifier's rate also divided by the features' norm | 0.80, 0.69, 0.68 | 0.50 |
| Also a head scale of 0.001 | 0.57, 0.38, 0.34 | 0.77 |
| As `split` now writes it: a head scale of 0.00085 | 0.60, 0.44, 0.28 | 0.66 |
| ResNet-50, with the classifier's rate a tenth higher than now | 0.60, 0.41, 0.26 | 0.73 |
| ResNet-50, as `split` now writes it | 0.62, 0.41, 0.35 | 0.72 |

The classifier's rate and the head's are therefore scaled too. Two nearly equal DINOv2 runs differ by 0.11,
so these runs show only that the tasks learn. A [later comparison](fine-tuning.md#trained-heads) with ordinary
fine-tuning lowered both rates again.
