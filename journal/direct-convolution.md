# Convolutions without patches

**Result: [built and removed](#why-it-was-removed). With AVX-512's bfloat16 instructions, a pass through the reference tail takes 13% less time, and a
saturated worker [8% less for a sample](grouped-passes.md#what-each-change-gains).** Timings are median CPU
milliseconds of variants that took turns on a busy Zen 5 machine.

## The problem

Once batches shared a pass, the two convolutions took 17 ms of its 31, for 160 rows. At 350 GFLOP/s they need
9.7. The rest was gathering and summing patches, and about 40 calls of oneDNN.

| 160 rows, first convolution | Outputs | Input gradient | Weight gradient |
|---|---|---|---|
| 1,024 patches for each product | 4.1 | 3.6 | 4.4 |
| 512 | 4.6 | 3.8 | 4.8 |
| 256 | 6.3 | 4.7 | 5.5 |
| oneDNN's convolution, channels-last | 3.4 | 4.0 | 5.7 |
| 350 GFLOP/s | 2.2 | 2.2 | 2.2 |

## The kernel

All three results are sums of small matrix products over (input position, tap, output position) triples, so
one kernel computes them from three indexes of those triples. Padding has no triple, and costs nothing. The
kernel keeps a tile of 6 by 64 sums in registers. Numba cannot emit the dot product instruction, so the tile's
loop is LLVM IR, built from Python.

| 32 rows, all three results | Patches | Direct |
|---|---|---|
| 64 to 64 channels, 16x16, stride 2 | 3.3 | 2.2 |
| 64 to 128, 8x8, stride 2 | 0.92 | 0.73 |
| 256 to 512, 8x8, stride 2 | 14.7 | 17.1 |
| 512 to 512, 4x4 | 31.9 | 26.6 |

Winograd's algorithm takes about 17 ms for the last row. So only layers with up to 512 KiB of weights and
multiples of 64 channels use the kernel, and the ResNet-18 example gains almost nothing. CPUs with AMX keep
oneDNN's products; none was measured.

| A whole pass | Patches | Direct |
|---|---|---|
| One batch of 32 rows, two runs | 8.8, 8.0 | 7.6, 7.7 |
| Four batches and a replay batch, two runs | 33.3, 30.2 | 28.8, 26.1 |

## Float32: built and removed

Commit `1d0918b` has the same kernel with fused multiply-adds, and the next commit removes it.

| Four batches and a replay batch | PyTorch | Direct |
|---|---|---|
| AVX-512 | 68.8 | 55.3 |
| Numba, oneDNN and PyTorch restricted to AVX2 | 101.4 | 101.7 |

The servers without bfloat16 that we have measured are Zen 3, which has only AVX2. The gain would go to older
Intel servers alone, at the price of a second set of replaced layers.

## Why it was removed

Commit `0e62d79` has the bfloat16 kernel. Its inner loop is LLVM IR with one line of inline assembly. Python
builds that IR, but it is native code of our own, and the project takes its speed only from Python and
from libraries. It also had no bounds checks, used private parts of Numba, and served one family of CPUs.
The removal costs a saturated worker about 8% with the reference tail, and almost nothing with ResNet-18.
