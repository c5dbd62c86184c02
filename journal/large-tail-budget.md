# The CPU time of a pretrained tail

**Result: a saturated ResNet-18 worker spends 14-33% less CPU time on a sample than before these changes, and
32-43% less than release 0.4.0. In float32 its step takes half as long. Matrix products are now about two thirds of a pass.**

All times are from a Zen 5 machine whose other work changed a core's speed by up to a factor of two. Variants
therefore took turns in random order on one vCPU, and a ratio is the median over those turns. Identical variants
differed by 2%. Tails are from `cutlayer split`. T13 and T17 were not measured on separate machines here.

## The budget

A row of the ResNet-18 example needs 805 MFLOP, or 428 with Winograd's algorithm. A large bfloat16 product reached
290 GFLOP/s, so the roofline is 1.5 ms a row, and 1.7 ms a live row with the least replay. Memory gave 11-16 GB/s.
This is a saturated worker of a running server, sampled by `py-spy` before the changes:

| Part | Share | Its bound |
|---|---|---|
| Matrix products | 46% | They ran at 200-250 GFLOP/s. |
| Winograd's transforms | 19% | A third of that, by memory |
| Clipping norms and the local step | 8% | 170 MB a pass and 34 MB a batch: at the bound |
| Rebase and packing | 6% | 34 MB for each unmerged slot, and 100 MB |
| Transport, wire format and cache | 8% | |
| PyTorch's elementwise layers and conversions | 7% | |

Replayed rows are a ninth of the rows in these parts. Teacher passes for a filling cache were 6%, mostly within them.
The node took 0.6-0.8 cores as the coordinator, half of it in Newton-Schulz, and 0.26 as a follower. The cache
process took 0.03. On nine servers of 8 cores that is 4-5% of the CPU time, so the work went into the workers.

Afterwards, a pass of four batches with 120 rows and 16 replayed rows took 320 ms where the roofline is 200: products 204,
transforms about 35, the local step 22, norms 6 and everything else about 50. What remains is mostly memory traffic for each
batch's own weight gradient, which clipping needs.

## Each change

| ResNet-18 unless stated | Ratio of the time |
|---|---|
| Transforms compiled for each matrix: 32 rows; that shared pass | 0.94; 0.90 |
| Batches decoded straight to bfloat16, on top of that | 1.00; 0.96 |
| Six unmerged slots subtracted span by span: a rebase | 0.91 |
| Winograd from 256 positions instead of 448: 8 (forced), 16 and 24 rows | 1.14, 1.00, 0.80 |
| A channels-last gradient of the pooling | 0.97 by the operators' times. Whole passes could not resolve it. |
| Winograd in float32, with AVX2 only: 8, 16 and 32 rows | 0.71, 0.65, 0.49 |
| Attention as two products: ViT-Base from block 10, 16 rows | 0.87 |
| All changes of that period: ResNet-50, 32 rows | 0.95 |
| All of them but the pooling: 16, 24 and 32 rows; the shared pass, twice | 0.83, 0.73, 0.89; 0.95, 0.89 |

Gradients now count as bfloat16 against a pass's memory, so eight batches may share it instead of five. That was not
timed by itself. Against float32, the gradient of the unfused attention has an error of 0.50% for ViT-Base and 1.0% for
DINOv2, where the fused kernel has 0.52% and 0.90%.

Three servers of one worker ran at the same time on 5 vCPUs, three times, each with `cutlayer bench --workers 1
--clients 8 --processes 1 --warmup 16 --duration 20` and sharing from the first sample. The last row includes other
changes to the layers, and lacks the pooling.

| The worker's CPU ms for a live sample | 1 | 2 | 3 |
|---|---|---|---|
| Release 0.4.0 | 6.40 | 4.60 | 6.27 |
| Before | 5.50 | 3.91 | 4.83 |
| After | 4.37 | 2.63 | 4.14 |

**Without bfloat16 this release was slower than 0.4.0** before the float32 transforms: 632, 805 and 761 samples/s against 768,
875 and 855, with 3 servers on 24 idle vCPUs and 130 clients. The cache was filling throughout, and the loss was not traced.
With the final code in float32 and AVX2, the runs of one worker above took 11.0, 12.1 and 11.3 ms a sample, against 21.4, 17.9 and 18.7.
On 16 idle vCPUs without bfloat16, one server of 16 workers with 40 clients gave 1,244, 1,263 and 1,369 samples/s, alternating with 0.4.0's
804, 759 and 700. Those runs lasted 8 s after a warm-up of 6, with a filling cache. A smaller [run on 3 servers](independent-check-of-0.5.0.md#three-servers-in-float32) gained too.

## What failed

- **One kernel with the matrix as an argument** gained 25-30% on the transforms, where constant matrices gain 50%. The price is about
  12 s of compilation at a machine's first start, so only tails that need the kernels compile them.
- **Keeping a weight gradient's tiles in the L2 cache.** Products for 128 outputs at a time took 9.4 ms with their transform,
  against 6.6. A layout with each tile's 16 values adjacent took 9.2. The transform as a matrix product was no faster than the old kernel.
- **Huge pages for the whole heap** gave ratios of 0.93-0.99.
- **Unrolling the taps in the local step** took 30 ms against 25. Without any transposition it takes 20.
- **F(4x4, 3x3)** has 36 products for a 4x4 image instead of 64, but they ran at 110-210 GFLOP/s, and the weights' tiles are 2.25 times
  as large. On paper it saves a tenth of a layer for several times the error, so it was not built.
- **Each batch's norm from Gram matrices** would avoid the separate gradients. On paper it costs as much from 48 rows on.

## Which tails gain from shared passes

ResNet-50 takes about 20 ms a row, ViT-Base 70 and DINOv2-small 40, so a batch of 32 is beyond a shared pass's 0.5 s. Their fixed
cost is under 5% of it. DINOv2 also fails the probe, because its layer scales are parameters outside any layer. Fixing that would gain nothing.

Sharing from the first sample was tried for fine-tuning: ResNet-18 at 96 pixels behind a frozen head, real films, 16 clients on two saturated
workers, and 32,000 samples. The default shares only the second half of those.

| Three seeds | Mean AUROC | Seconds |
|---|---|---|
| From the first sample | .9620, .9636, .9594 | 104, 108, 77 |
| The default | .9629, .9624, .9650 | 113, 114, 88 |

It saves 5-12% of the time, and the runs cannot exclude a loss of 0.002. Trained heads were not tried. The default stays.

## The merge of many small matrices

Four threads made thousands of calls of microseconds, and mostly handed over the GIL. Shards of one shape are now orthogonalized
as one stack, and only one thread at a time runs the elementwise calls of short shards. Seconds for 100 MB from nine contributions, on 5 vCPUs:

| | 382 of 256x256 | 1,526 of 128x128 | 6,000 of 64x64 |
|---|---|---|---|
| Four threads | 3.2-4.1 | 5.3-8.6 | 15-18 |
| One thread | 2.0-2.3 | 3.0-3.1 | 3.6 |
| Stacks | 0.5-0.6 | 0.8-0.9 | 1.3-1.5 |

Larger matrices did not change beyond the noise. The cost for each matrix remains, so a tail of over about 6,000 can still exceed T13's 3 s.
