# Comparing a worker's passes with the export

Several bugs had one cause: the worker assumed that a tail is a pure function of its flat weights, and that PyTorch's
kernels are right for any memory format. Nothing compared the two. Now `init` and each worker do, in `tail/comparison.py`.

The served instance first runs two large batches, and its weights then change. A newly built module loads them as an export.
Outputs, the activations' gradient and a sample of each weight's gradient must agree within 0.1% in float32 and 25% in bfloat16.

## What had to be tolerated

- **Rounding can switch a ReLU,** which changes one row's gradient by much. A mismatch must repeat on three batches.
- **Some gradients are zero,** as for a bias before a normalization. Errors count against at least 1% of the largest gradient.
- **Dropout and random depth.** Both modules get the same seed, but a private generator or another memory format draws otherwise.
  So the limit grows by four times the plain module's difference from itself. One such sample for each batch would refuse some
  tails that skip a layer at random, so the last batch takes twelve.
- **PyTorch is itself wrong for one row,** and two copies are another function for a tail that mixes rows. The reference therefore
  gets the [same correction](bug-one-row-gradient-through-normalization.md), which the tests check against two copies.

Of 18 small architectures from `transformers` with random weights, three fell back in bfloat16 at first. They showed a
[real defect](bug-bfloat16-layer-norm-gradient.md), and pass since its fix.

## Cost

Each figure is one run of constructing a `Replica` with `precision = "auto"`, in CPU time on a busy AMD EPYC.
`init` takes about as much longer.

| Tail | Start before, s | After, s | Peak memory before, MB | After, MB |
|---|---|---|---|---|
| Reference | 0.07 | 0.4 | 400 | 432 |
| ConvNeXt-T's last stage, from `cutlayer split` | 0.8 | 2.7 | 885 | 986 |
| ResNet-18's last stage, with its own block class | 1.4 | 2.1 | 680 | 594 |
| Twelve ViT-Base blocks with their own class, 341 MB | 1.4 | 8.6 | 1,056 | 1,697 |

Steps of the reference tail and of the tails from `cutlayer split` took no longer. A submodule under `torch.compile` is compiled for
more shapes and modes, and can reach PyTorch's limit of recompilations, after which it runs uncompiled.

The comparison is a probe: it cannot see a defect that needs more rows or rare values. That is why state is restored, passes are
shared and kernels are chosen by rules that do not depend on it.
