# The tail's compute

**Result: the forward and backward pass is still PyTorch's own, and no faster than at `baseline`.**
No arrangement of library calls beat it. Kernels of our own did, and were rejected. The merge
arithmetic takes half the time (see `merge-rule.md`), and bfloat16 is a switch.
[bfloat16-layers.md](bfloat16-layers.md) has the later work on that precision.

Times are CPU milliseconds for 32 rows of the reference tail, on PyTorch 2.13 and two 32-vCPU VMs:

- **Zen 3**: AMD EPYC, AVX2, nothing else running. Ranges are over three runs' medians.
- **Zen 5**: AMD EPYC, AVX-512 with bfloat16, shared with other work. Its times drift by up to 50%,
  so variants took turns within one process, and only figures of one run are compared.

`python -m experiments.tail_compute [--compile]` repeats the main comparisons.

## The problem and the roofline

On loopback the CPU binds. In a profile of a loaded worker (py-spy, Zen 5) the tail's layers took
about 53% of the samples, TLS and aiohttp 20%, and safetensors with the digest 4.5%.

A sample costs 22 MFLOP in three passes, so a batch costs 0.70 GFLOP.

| | Zen 3 | Zen 5 |
|---|---|---|
| The same operations as oneDNN products inside the L2 cache | 8.1-9.4 | about 4.3 (165 GFLOP/s) |
| PyTorch's forward and backward | 13.0-14.2 | 10.6-15.3 |
| Share of the roofline | about 65% | 30-40% |
| The same pass with 30 processes running it | 24.7-25.4 | |

The last row matters most: 30 busy vCPUs do the work of 17 lone ones, presumably because vCPUs are
hyperthreads. A CPU-second on a full machine is worth little more than half of one on an idle one.

oneDNN's verbose log shows where Zen 5 loses its time. The convolution kernels are fast, but each
activation is reordered between three layouts, and the first layer's 2 MiB do not fit in L2. The
input gradient comes out channels-last, is copied, and is then transposed by a slow generic copy.
Reorders and copies were a third of the pass.

## Options from the libraries

| Option | Zen 3 | Zen 5 | Verdict |
|---|---|---|---|
| PyTorch as it is | 13.7-14.2 | 13.1 | kept |
| Channels-last weights | 14.6-15.5 | 16.7 | slower: the wire layout costs two transposes, and the weight gradient's kernel is slower |
| `torch.compile` | not run | 18.0 | slower, and it needs a compiler on every server |
| bfloat16 autocast | 239-242 | 10.2 | a switch |

Single operations promised much. Timed alone on Zen 5, the first convolution's three products fell
from 8.3 to 5.0 ms when run on 8 samples at a time, channels-last, with `channel_shuffle` as a fast
transpose. **That was a wrong guide.** Inside the whole pass the gain vanished. The likely reason is
that each extra PyTorch call runs from cold caches: with 8 rows, a few more calls cost 0.85 ms.
Commit `bae07b6` has all formulations, each checked against autograd. On Zen 3:

| Forward, input gradient, weight gradient; chunk; layers changed | 1 process | 30 processes |
|---|---|---|
| PyTorch as it is | 14.0-14.1 | 24.7-25.4 |
| Only the input gradient channels-last; whole batch; first | 14.2-14.4 | 24.9-25.7 |
| The same; 512 KiB; first | 14.3-14.9 | 25.5-25.9 |
| All three in chunks, input gradient channels-last; 1 MiB; first | 14.4-14.6 | 25.0-25.8 |
| The same; 512 KiB; first | 15.0-15.5 | 26.0-26.3 |
| The same; 512 KiB; both | 15.2-15.5 | 26.2-27.1 |
| The same; 256 KiB; first | 16.5-17.1 | 27.8-28.4 |
| Forward channels-last too; 512 KiB; first | 15.2-15.5 | 25.0-26.0 |
| Input gradient as an OpenBLAS product and a fold; 256 KiB; first | 16.5-17.2 | 27.0-28.0 |
| Weight gradient as an unfold and an OpenBLAS product; 256 KiB; first | 16.4-16.9 | 27.6-28.0 |
| All three as OpenBLAS products; 256 KiB; both | 16.5-16.9 | 27.8-29.0 |
| All three as oneDNN products; 256 KiB; both | 18.4-18.5 | 29.0-30.3 |

None won on Zen 5 either (19.1-28.7 against 18.5). Also tried there:

- **Prepacked oneDNN weights** save 0.05-0.14 ms per convolution, and nothing measurable in the
  whole pass. The weights change after every batch, so a packed copy is used only once anyway.
- **oneDNN for the large linear layer** halves that layer's 0.6 ms alone, with no gain in the pass.
- **The weight gradient as a dilated convolution**: 4.7 ms against 2.9.
- **Huge pages for the heap** (`glibc.malloc.hugetlb=1`): within the drift.

A second attempt on Zen 5 shuffled the variants' order 100 times or more and took the median ratio to
PyTorch as it is, which resolves 1%. The last column restricts oneDNN to AVX2.

| Variant | 8 rows | 32 rows | 64 rows | 32 rows, AVX2 |
|---|---|---|---|---|
| Input gradients channels-last, transposed by `channel_shuffle` | 1.10 | 1.00 | 0.98 | 1.02 |
| The large linear layer in oneDNN | 1.05 | 1.01 | 0.99 | 1.01 |
| Channels-last, with two fast transposes | 1.11 | 1.07 | 1.11 | 1.03 |
| Channels-last on the wire and in the weights, so no transpose at all | | 1.03 | | 0.98 |

Alone, a convolution with the batch as the innermost spatial axis was up to 4 times slower, and the
input gradient as four sub-pixel convolutions no faster. `ATEN_CPU_CAPABILITY=avx512`, a larger malloc
thread cache and flushing denormals each changed `Replica.train` by 2% at most.

## Several small batches in one pass

A pass has a fixed cost of about 2.4 ms, so there is something to gain. But each batch needs its own
weight gradient for clipping, and its own normalization statistics, so that its gradient depends on
no other batch. Four batches of 8 rows on Zen 5, from `experiments.tail_compute`:

| | ms |
|---|---|
| In turn, as the server does | 19.2 (16.7-23.0) |
| `vmap`, which keeps the batches apart | 18.3 (16.7-32.4); 21.6 against 20.1 in an earlier run |
| One forward pass, and a backward pass for each batch | 36.4 (30.3-46.9) |
| One plain pass: no clipping per batch, and wrong under BatchNorm | 12.0 (9.7-16.8) |

No exact form is measurably faster. The plain pass would save 11% on two batches of 32 rows (20.1 ms
against 22.7), and would also drop the local step between them.

## Fewer copies: kept, but not an established gain

The gradient is flattened straight into its shared-memory slot, it is scaled only when the factor is
not 1, and the activations are cloned only if the first layer might work in place. `Replica.train`
on Zen 3, alternately: `baseline` 15.39, 14.77, 14.56; `69ed8fb` 15.23, 14.79, 14.45. That is inside
the old range. Everything around the pass now costs 0.7-1.1 ms, so little is left.

Decoding a batch took 0.35 ms and encoding its gradient 0.27 ms, so a zero-copy codec looked worth
at most 2% of a step. That guess was wrong: see [step-cpu-time.md](step-cpu-time.md).

## bfloat16: a switch

`precision = "bfloat16"` saves 22-27% of the pass on Zen 5 (10.2 against 13.1, and 9.8 against 13.4).
Without the instructions PyTorch falls back to a path that is 17 times slower, so it cannot be the
default. In the simulation described in `merge-rule.md` it reached 85.1, 85.5 and 85.3% against
85.1, 85.7 and 85.6% for float32.

## Generated kernels: faster, and rejected

Commit `2152147` emitted two AVX-512 kernels through llvmlite: a matrix product that gathers its rows
through index tables, and a transpose. They ran a convolution a few samples at a time inside L2,
skipped the padding, and prefetched the next chunk. On Zen 5 the pass took 10.6 ms against 14.8
(10th percentiles 7.4 and 10.6), and 12.0 without the prefetch. On Zen 3 they were switched off;
forced on, their 512-bit tiles took 26-37 ms against 13.2-13.7, so each instruction set would have
needed tiles of its own.

Commit `b00eea8` removed them. Hand-scheduled SIMD on raw addresses is native code of our own,
whichever language emits it, and this system is written in Python on maintained libraries.

## What this means for T3

`python -m experiments.grpc_comparison --threads 4 --threads 6 --threads 8 --duration 8 --repeats 1`,
three times at `69ed8fb` on Zen 3. Medians and ranges:

| Server | Samples/s | Per CPU-second |
|---|---|---|
| gRPC, one core | 1,551 (1,525-1,572) | 1,555 (1,527-1,574) |
| gRPC, 4 threads | 3,390 (3,147-3,659) | 738 |
| gRPC, 6 threads | 4,051 (3,690-4,104) | 611 |
| gRPC, 8 threads | 2,799 (2,798-2,803) | 352 |
| cutlayer, 8 vCPUs | 8,314 (8,153-8,567) | 1,041 (1,027-1,072) |

The ratios are 2.05 and 0.67, against targets of 4 and 1.25. Both servers run the same pass, and it
is two thirds of the peer's 20.6 ms a batch. If everything but `Replica.train` were free, and eight
busy vCPUs were as fast as one, cutlayer would reach 4.3 and 1.39. It spends 31 ms a batch.

A later comparison at `2081358`
separates the machine's share of that excess. The peer itself goes from 19.6 ms a batch to 24.6 when
eight copies run at once, and cutlayer then spends 26.0.
