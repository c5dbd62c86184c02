# Layers in bfloat16

**Result: with `precision = "auto"`, a server spends 10-19% less CPU time on a sample of the reference
task than in float32, and a step of the ResNet-18 tail takes about 160 ms instead of 400.** The
reference tail's pass is still at a quarter of its roofline.

Times are CPU milliseconds on a 32-vCPU AMD EPYC (Zen 5, 1 MiB of L2) that other work kept more than
full. Variants took turns in one process, and only figures of one table are comparable.
`python -m experiments.replica_step` compares a replica's step with plain PyTorch.

## The problem and the roofline

With compact wire formats the CPU binds. A bfloat16 matrix product reaches about 290 GFLOP/s on one of
these vCPUs, so 32 rows need 2.4 ms in the reference tail and 89 ms in the ResNet-18 tail.

| PyTorch's own forward and backward pass | Reference | ResNet-18, fastest of four |
|---|---|---|
| float32 | 14.8 | 276 |
| Autocast | 10.7 | 121 |
| Autocast, channels-last inputs | 12.4 | 162 |
| bfloat16 weights | 10.1 | 118 |
| bfloat16 weights, all channels-last | 11.3 | 144 |

The medians for ResNet-18 were 397 in float32 and 211 under autocast. Channels-last loses in PyTorch,
yet `int4` decodes to that layout, so the plain path pays for two transposes.

## What was built

`tail/cpu/` replaces the `forward` of plain `Linear`, `Conv2d` and `GroupNorm` layers. Every product is
a `torch.mm` or `torch.bmm`. The loops between them are plain Python compiled by Numba, so a server
needs no compiler. `torch.compile` needs one, took 15-53 s for one batch size, and was slower in all
three runs of a 32-row pass: 15.0-17.7 ms with bfloat16 weights against our 10.4-13.8, and 19.9-24.2 in
float32 against PyTorch's 15.2-20.8.

- Each weight matrix has a bfloat16 copy, which receives the gradient. The
  [local step](replica-step.md) updates it, so no pass converts weights.
- A convolution gathers 1,024 patches at a time and multiplies them.
- GroupNorm includes the ReLU after it.
- `int4` batches and replayed rows are decoded straight to channels-last bfloat16. A batch with offsets
  too large for 8 bits of precision stays float32, so that its channels can be standardized first.

| Each by itself, forward and backward, 32 rows | PyTorch, channels-last | Ours |
|---|---|---|
| First reference convolution; 256, 512, 1,024 and 2,048 patches | 6.0 | 4.9, 4.6, 4.8, 5.3 |
| Second reference convolution | 3.1 | 1.6 |
| Both GroupNorms and ReLUs, from two profiles | 2.5 | 0.9 |
| A 512-channel ResNet convolution, as the sum of its parts | 63 | 31 |

At first `"auto"` covered predictions and duplicates too, so their values depended on the server's CPU
and differed from the export's. They use float32 now. Teacher passes stay bfloat16.

A tail that calls `view` on a convolution's output fails on channels-last tensors. A worker finds that
out with one dummy batch, and then changes only its linear layers.

**Wrong guess: the parts add up to a factor of 1.8.** A whole step on an `int4` batch fell from 15.7 to
13.2 ms, and the bare pass is no faster than autocast on contiguous inputs (11.8 both). Only 44% of
the time is in generated code, and 35% in the convolutions' products. Python, the dispatcher and malloc
take the rest, presumably because each large operation evicts their code from L2: a step of one row
costs 5.9 ms, where 32 rows cost 14.4. No line of that glue takes 2%, apart from autograd's engine.
Copying runs of adjacent taps instead of single positions gained nothing.

## One autograd node for consecutive layers

Consecutive convolution, GroupNorm, ReLU, Flatten and Linear layers of a `Sequential` now exchange NumPy
arrays inside one autograd node. A hook ends such a chain, so replay, which clips rows by hooks, gains
little. **Wrong guess: this saves a fifth of a step.** It saves 6-8%, and
[4% of a server](replica-step.md#later-variants).

The variants below ran as processes that took 60 turns on the same vCPU. A step includes the `int4`
codec. Identical processes differed by up to 7% in a fixed order, so the last run used a random order.

| Each by itself | CPU time of a step, as a ratio: fixed order | Random order |
|---|---|---|
| The chain | 0.94 | 0.92, 0.94 |
| 512 patches for each product, in one reused buffer | 1.00 | 1.01 |
| 256 or 340 patches | 1.02 | 1.07 |
| No bias in the products, which bounds the gain of fusing it | 0.97 | 0.98 |
| `numpy.take` to gather the patches | 1.00 | |
| No fast bins in malloc | 1.00 | |
| Huge pages for the heap | 0.90 | 0.97, 0.99 |

Gathering takes about 0.15 ms for each pass in a loop and 0.5 ms within a step, so I attribute its cost
to cache misses. The convolutions' products are now 27% of a step, all generated code 46%, and the
Python interpreter 18%.

## Winograd's algorithm

The ResNet tail is two thirds products, so only fewer operations help. For the products of one layer:

| | 32 rows | 128 rows |
|---|---|---|
| Patches | 33.5 | 151 |
| One product for each tap, which skips the padding | 25.5 | 112 |
| F(2x2, 3x3) | 17.7 | 54 |

With its transforms, which are bound by memory:

| Rows, channels, size | Patches | Winograd |
|---|---|---|
| 16, 512, 4 | 17.3 | 21.9 |
| 8, 512, 7 | 26.9 | 30.0 |
| 32, 512, 4 | 33.8 | 27.5 |
| 128, 512, 4 | 159 | 88 |
| 32, 256, 8 | 37.1 | 26.6 |
| 32, 128, 16 | 78.6 | 65.3 |
| 16, 64, 32 | 26.3 | 46.8 |

So it is used from 128 channels and 448 positions. Its relative error is 0.5%, against 0.2%. Summing
four terms in each pass of the transform was no faster. Frozen BatchNorm is 1% of this tail's pass, so
it is not folded into the weights.

## oneDNN's cache of kernels

With batches of 1 to 128 rows in turn, a step took 48-55 ms against 33 at a fixed mean size, because
the default cache of 1,024 kernels thrashed. With 4,096 it took 31-32, and no more memory.

## Learning

The ResNet tail was trained in one process on synthetic features, with one seed. Held-out AUROC after
25, 50, 75 and 100 steps was .986, .998, .998 and .999 in float32, and .986, .997, .999 and .998 with
these layers. [replica-step.md](replica-step.md) has the reference tail's runs.

No CPU with AMX was measured. There oneDNN's own convolutions may be the faster ones.
