# The CPU budget of a sample

**Result: without bfloat16 a server is 1.4 times as fast as 0.4.0, where it had been 5% slower. With bfloat16 the
passes and the codec take a fifth less time, but a whole worker gained only 3-14%. That will not give 150,000 samples/s on
nine servers, which were not measured again.**

Unless stated, times are CPU µs for a live row on a busy Zen 5 machine with 1 MiB of L2 for each core. The
variants of one table row ran at the same time on the same vCPU. That cancels the machine's drift, which is up to
a factor of 2, and two identical processes then differ by 1%. Only figures of one row are comparable. "The path" is
decoding three `int4` batches of the load's sizes, their shared pass with 32 replayed rows for each 256 live ones,
the local step, a rebase after every third pass, and encoding the gradients.

## How large are the passes?

Two saturated workers had 5.5 clients each, as in the nine-server runs, and a third of the clients was absent.

| Live batches in a pass | 0 | 1 | 2 | 3 | 4 | 5 | 6 to 8 |
|---|---|---|---|---|---|---|---|
| Share of 1,500 passes, % | 10 | 26 | 23 | 19 | 12 | 7 | 4 |

The mean was 2.3 batches, with 75 live and 9 replayed rows. **Wrong guess: the limits bind.** Five passes reached 8
batches. A client sends its next batch only after its gradient, so a worker alternates between two halves of its
clients. The rule that a pass is shared only on the latest version affected 0.4% of the passes, so it costs nothing
measurable. Six batches in each pass instead of three would take the path from 486 to 446.

## Where the time went

In a saturated worker `perf` found only 37% of the time in generated code, which is oneDNN's products and all compiled
loops. The interpreter had 23%, the rest of PyTorch 16%, libc 9%, NumPy 5%, Zstandard 4%, the kernel 3% and TLS 0.6%.
Hashing and aiohttp had under 1% each.

Two causes explain most of it, and both are cache misses. The L3 cache is shared with other VMs, so whatever leaves
L2 costs a memory access.

- **A product evicts PyTorch's own code.** The next `split`, `view` or `empty` then takes 30 to 110 µs, against 1 to 4 in
  a loop. A pass made some 280 such calls.
- **Patches were gathered in the order of the outputs**, which reads three input lines in turn and defeats the
  prefetcher. For the first layer that took 2.5 from L2, and 12.7 from memory. Sorted by input position it takes
  5.5. Summing the patches fell from 10.0 to 4.5 in the same way.

## What each change gains

| Change to the path | Before | After |
|---|---|---|
| Sequential patches, no concatenation or copy of the batches, no input gradient for replayed rows | 337, 341 | 329, 330 |
| The same on a busier machine | 566 | 574 |
| Then operands that are created once, and 512 patches for each product | 574 | 483 |
| The same with 256 or 1,024 patches | 483 | 514, 484 |
| Huge pages for the heap | 515, 520 | 476 |
| Float32: the bfloat16 operations on channels-last arrays, with oneDNN's convolutions | 966 | 799 |
| The same with AVX2 only | 1,272 | 1,009 |
| Float32: patches instead of those convolutions | 799 | 810 |
| The same with AVX2 only | 1,009 | 917 |

**Wrong guess: the first row would save 10%.** Its kernels did, but each batch now had its own views and patch buffer,
which cost as much. It pays only with the reused operands.

Huge pages had been tried three times, for 1-3%, and rejected. They matter more now that misses are a larger share.
NumPy requests them for any large array, so allocating and freeing one marks the heap. `GLIBC_TUNABLES` gains 1% more
(469), but must be set before the process starts.

**Float32** had been 5% slower than in 0.4.0. It converted `int4`'s channels-last batches to the plain layout and back,
and ran each layer once for each batch and concatenated the results. A product of patches is faster than oneDNN's own
convolution: for both layers' three results, 218 without the gathering against 358, and with AVX2 324 against 523.
MKL ignores AVX-512 on AMD CPUs, which costs the path 948 against 797. With AVX2 it beats oneDNN, at 999 against 1,237. So the
library depends on the CPU. AVX2 was emulated by restricting oneDNN and Numba. No Intel CPU was measured.

## What did not help

| Option | Result |
|---|---|
| oneDNN's bfloat16 convolution for the outputs | 392 against 406, before the reused operands gained far more. Its weight gradient takes 99 against 68. |
| oneDNN's inner product for bfloat16 | 540 against 477 |
| Kernels compiled for a constant channel count | 14.6 against 11.4 for the gathering |
| No fast bins in malloc | 481 against 477 |
| A larger thread cache in malloc, with huge pages | 439 against about 450. It needs `GLIBC_TUNABLES` too. |
| Other Zstandard parameters | Decoding takes 10 to 13 in all of them, and uploads grow by 3-17%. |

The chain of layers in one autograd node stays: float32 and the separate batches now depend on it.
A step of the ResNet-18 tail is unchanged: 341 and 359 ms before, and 344 and 358 after.

Learning is unchanged as far as one small check shows. A replica took 100 shared passes of 96 rows on a trained head's
activations, with three seeds. Its held-out accuracy was 73.1-76.8% before and 73.7-77.0% after, and in float32
71.6-80.4% and 74.2-77.1%. The only intended difference is that a bfloat16 convolution adds its bias after rounding.

## Whole servers

One worker with bfloat16, 6 clients and 3 absent ones ran beside the code from before these changes. The new code also had
[fewer replayed rows](replay-shares.md). It served 2,137, 2,411 and 3,145 samples/s against 2,081, 2,198 and 2,761.
That is less than the path's gain. One reason is that the path's variants shared a vCPU, which adds cache misses.
Another is that only 14 MiB of the worker's heap were huge pages, since it first reuses blocks from before its fork.

An idle machine without AVX-512 alternated with 0.4.0, on 8 vCPUs with 64 clients and no replay. Each of three
rounds ran `"auto"` and `"float32"`, which are the same there. No idle machine with bfloat16 was measured.

| Samples/s | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| 0.4.0 | 9,819, 9,790 | 9,814, 10,288 | 8,635, 9,411 |
| Now | 13,557, 13,125 | 15,134, 14,714 | 13,091, 13,843 |
| Now, dense load | 10,218 | 11,024 | 10,092 |
| gRPC peer, 6 threads | 4,350 | 4,002 | 4,056 |
| gRPC peer, 4 threads | 4,188 | 3,670 | 3,754 |

So T3 is at 3.4 there, against a target of 6. The products alone, at about 0.3 ms a row with AVX2, would allow about 6.5.

## The budget that remains

Two saturated workers with bfloat16 spent 437 µs on a sample (`py-spy --nonblocking`, 5,469 stacks).

| Stage | Share, % | µs | Floor, µs | The floor's source |
|---|---|---|---|---|
| The convolutions' products | 22.6 | 99 | 73 | 300 GFLOP/s, as oneDNN's log shows for these shapes |
| Patches, biases and their sums | 7.3 | 32 | 19 | The kernels alone, from memory |
| Linear layers | 5.3 | 23 | 4 | 230 GFLOP/s; each batch writes a gradient of 256 KiB |
| GroupNorm | 3.3 | 14 | | |
| Norms and local step | 3.3 | 14 | | |
| Losses, autograd, row clipping and set-up | 13.4 | 59 | | No item exceeds 3% |
| Parsing and decoding | 8.3 | 36 | 14 | Zstandard 10, dequantizing 4 |
| Encoding | 6.1 | 27 | | A scalar loop removes the masked values |
| Selecting rows, and teacher passes | 8.9 | 39 | | 4% on nine servers, where replication limits it |
| Drawing replayed rows | 1.3 | 6 | | |
| HTTP, TLS, messages, the loop, rebases, incomplete stacks | 20.2 | 88 | | |

Generated code is now 40% of a worker. The cache process took 14 µs a sample. The node took 0.67 cores, since a
single server runs rounds without a pause; half of that is the merge, which does not grow with the load.

With 5.8 cores for the workers of each of nine servers, 150,000 samples/s allow 348 µs a sample, and those VMs spent 484.
A gain of 3-14% would give 111,000 to 123,000. The rest is the interpreter and PyTorch's dispatch running from cold caches,
in dozens of pieces of about 1%. Not tried, with estimates: one loss call for a pass (2%), selecting cache rows from fewer
steps (1.5%), and a pass without autograd (4%).

The load generator spends 0.20-0.37 ms on a sample and was left alone. Of that, 61% is the client library's codec, and
only 11% makes and checks batches. More load machines are the way to more load.

## The dense load's latency

Three servers in network namespaces had 600 Mbit/s each way (`tbf`, 100 ms of queue) and a tail that computes almost nothing.
Thirty clients sent 2,200 samples/s, which is 64% of that. Other work shared the CPUs, so the runs are noisy.

| | Gradient p99, ms | Step p50 minus gradient p50, ms |
|---|---|---|
| BBR, 7 runs | 527 (488-1,128) | 81-229 |
| Reno, 7 runs | 593 (480-832) | 114-221 |
| BBR, with priority for traffic among servers, 2 runs | 767, 740 | 36, 16 |
| A model: Poisson arrivals that share an uplink and then a downlink equally | 621 | |

**Wrong guess: commits that wait behind batches cause the tail.** They do wait, but priority left the p99 as it was.
**Wrong guess: BBR does.** The first two pairs showed a factor of 2, and a switch to Reno was built. Five more pairs showed
none, and it was dropped. The transfers' own queueing explains this experiment. At the VMs' bandwidth the same model gives a
gradient p99 of 229 ms at two thirds of the ceiling, and 523 ms at 85%. So T2 cannot be met while transfers share a link equally.
Granting uploads one after another would be the next thing to try. The model explains less than half of the 575 ms
measured on VMs, and the rest was not reproduced.
