# The CPU budget of a sample

**Result: RESULT**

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

BUDGET
