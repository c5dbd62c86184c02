# The step outside the passes

**Result: nine servers hold 100,000 samples/s with 200 absent clients, where 0.4.0 held 80,000. The target was
150,000. The changes described here save only about 2% of a worker; the rest is presumably from
[shared passes](grouped-passes.md) and [less replay](replay-shares.md).**

## The load

`cutlayer bench --absent-clients` trains every client to a full replay share and quota before it measures. In all
runs with it on VMs, `status` showed 600 clients with 128 cached rows each, before and after. A load process spends
0.33-0.37 ms on a sample, and the busiest of 80 used 76% of a core at 124,000 samples/s. So 40 load VMs would reach
their limit at about 160,000. No run needed that much.

## The profile

These are `py-spy record --nonblocking` samples of saturated workers on three VMs of 8 cores, with shared passes
and before the changes below.

| Part | Share of a worker, % |
|---|---|
| Live and replayed passes, with the local step | 61.4 |
| Encoding gradients | 6.0 |
| Parsing and decoding batches | 6.0 |
| Reading, decrypting and mixing replayed rows | 3.0 |
| Sending frames, of which progress frames are 0.5 | 2.4 |
| Selecting and quantizing rows for the cache | 2.3 |
| The event loop's own code | 2.2 |
| Teacher passes | 1.9 |
| Messages to the node | 1.8 |

The other 13% is in parts of about 1% or less, or in stacks that the profiler read incompletely.
The codec takes about 57 µs a row. Zstandard is 19 of those, and the compiled loops 22, so
even a codec without Python would save 4% of a worker. Removing everything outside the passes would give 1.6 times
the rate. Progress frames, flow control and the messages to the node are each smaller than the noise of a run, and
were left alone.

## Changes

The times are CPU µs for a row, as the range of three runs' medians on a busy Zen 5 machine. The versions ran
interleaved or at the same time. The bytes of requests, replies and cached reference rows stayed the same.

| Change | Before | After | Verdict |
|---|---|---|---|
| Quantize cached rows across their channels | 37-42 | 12-15 | Kept. It applies to 5% of the rows, and to all of a new client's. |
| Transpose by repeated interleaving, in a client's encoder | 9-16 | 5-6 | Kept. The row above needs it too. |
| The same in its decoder | 18-21 | 8-9 | Kept. In the whole encoder and decoder both gains are within the noise. |
| The same in the drawing of replayed rows | 99-107 | 85-106 | No gain, but the mixing kernel is shorter. |
| Cache the parsed header, for a second parse | 4.1-4.8 | 1.7-2.1 | Kept. |
| Compact masked gradient codes 8 at a time (`5fd8e27`) | 10.6-13.0 | 9.1-11.7 | Removed. |
| Parse rows and build CutMix masks in whole arrays (one run) | 89 | 83 | Not kept: with float32 it was 67 against 84. |

**Wrong guess: the scalar loops dominate.** The transpositions mostly wait for memory, and drawing a row is a dozen
small costs, of which opening and reading its files is a fifth.

glibc's allocator is about 7% of a worker. With one worker, three runs gave 2,734, 2,779 and 2,361 samples/s.
Huge pages for the heap gave 2,786, 2,791 and 2,443, and a preloaded tcmalloc 2,918, 2,809 and 2,524. That is 1-7%
for a system library, whose heap the trimmer could not bound, so neither was adopted. A larger thread cache
without fast bins was no faster.

**Shared passes upset the router.** Each step reported its whole pass as its computation, so a busy server seemed to
have slow cores. One of three servers was 55% idle, and the rate swung between 21,000 and 37,000 samples/s. A step
now reports its rows' share.

**Each new row count costs 10 ms**, in which oneDNN generates code. Shared passes with replay batches of any size
have some 200 row counts, or 2 s of a new worker. Replay batches are now multiples of 8, which leaves 32 counts if
the clients' batches are such multiples too.

These are unpaced samples/s of 130 clients on 3 servers, in alternating runs. The VMs became faster during the
series, and in the first round three runs started before all clients had joined, so two rounds remain.

| | Round 2 | Round 3 | p99 of the first 7 s at 30,000, ms |
|---|---|---|---|
| Whole pass reported | 26,400 | 41,600 | 475; 306 |
| Share of the pass | 39,800 | 45,600 | 315; 295 |
| And replay in multiples of 8 | 42,100 | 45,700 | 261; 244 |
| And 6 workers instead of 8 | 43,200 | 39,100 | 279; 275 |

## Nine servers

[Performance](../docs/performance.md#method) has the command. Each cell is samples/s and the step p99 in ms. The
three sets of VMs were new, and every run began with new data directories. The runs of a set came one after
another and were not repeated.

| Offered | Set A | Set B | Set C | 0.4.0 on set A |
|---|---|---|---|---|
| 20,000, twice | 221, 231 | 195, 163 | 189, 194 | 186, 180 |
| Its gradient p99 | 123, 100 | 107, 73 | 86, 91 | 75, 72 |
| 80,000 | 82,600; 613 | 82,100; 556 | 80,700; 450 | 80,200; 434 |
| 90,000 | 90,100; 412 | 89,600; 355 | 90,300; 418 | 89,800; 517 |
| 100,000 | 99,900; 475 | 100,300; 423 | 99,400; 473 | |
| 110,000 | 105,400; 513 | 107,600; 455 | 104,800; 494 | |
| 120,000 | 106,800; 520 | 112,400; 510 | 107,600; 468 | |
| Unpaced, twice | 107,800; 508 | 112,200; 506 | 107,100; 490 | 94,200; 567, once |
| A new cluster's first 10 s at 80,000 | 504 | 468 | 531 | |

The highest paced rates within 500 ms have a median of 107,600, but those clusters had fallen behind the offered rate.
The phase at 80,000 followed that at 20,000, except for 0.4.0, which came from 70,000 and had its 20,000 last.

An earlier round on the same sets still had the [direct convolution](direct-convolution.md). Its highest paced rates
were 124,300, 125,400 and 122,100 at 438-462 ms, and its first 10 s had a p99 of 388, 418 and 419. Its phases at
20,000 came last, with a gradient p99 of 66-76. On set B the step p99 then stayed near 500 ms. The coordinator's
VM had lost 20% of its CPU time to its host, and `status` gave no warning.

## The gaps

- **150,000 on nine servers.** Passes of 128 rows reach 362,000 samples/s on all cores. Workers get 5.8 of 8 cores;
  the tunnels take 0.7, the node and the cache process 0.7, and etcd 0.1. That leaves 262,000. Passes are 61% of a
  worker, which leaves 160,000, and at least a ninth of their rows are replayed, which leaves 142,000. The remaining
  factor of 1.3 was not traced. Real passes are smaller, since a worker has only 5.6 clients, and they keep one weight
  gradient for each batch.
- **45,000 on three.** The sets held 20,100, 35,000 and 30,400, and reached 35,900, 49,200 and 39,000 unpaced. Set B
  was offered no more than 35,000. With 17 clients for each worker, a saturated step takes 350-460 ms at the median,
  so the bound is met only below saturation.
- **Latency at 20,000** is at its bounds, and set A exceeded them. 0.4.0 was faster on that set. These phases ran
  first, on workers that had met few pass sizes, so order and code are confounded.
- **The cold start** fell from 521-702 ms, on other VMs, to 468-531, against 297-339 once warm. It is not fixed. A jump
  in the load costs as much. Code generation is the likely cause of both: the direct convolution cut it to 3 ms, and
  had half the excess. Generating the 32 sizes before a worker serves would delay its start by about 1 s, and was not tried.
- **The dense load** reaches the network's ceiling of 33,400 unpaced. Its p99 was 575 ms at 22,000 and 725 at 28,400,
  which is 85% of it. Nearly all of that passes before the gradient arrives. 0.4.0 had reported 493 at 22,600, with no absent client.
- **Without bfloat16 the rate fell**, where 1.3 times that of 0.4.0 was the target. On an idle machine,
  `cutlayer bench --server-cpus 0-7 --replay-ratio 0 --clients 64 --duration 8` alternately gave 8,706, 8,432 and 8,889
  against 0.4.0's 9,318, 8,078 and 9,311, before passes were shared. That is 2.4 times the gRPC peer's 3,426-3,636 with
  6 threads. On another such machine, with sharing from 40,000 samples, it gave 10,094, 9,855 and 10,641 against 10,562,
  11,224 and 10,619. Float32 layers run once for each batch, so sharing saves little. The loss was not traced.
- **ResNet-18** reaches 12,200 of 14,000. If its workers also get 5.8 cores, their ceiling is 13,100 in passes of 32
  rows and 18,200 in passes of 128, before replay. This run had the direct convolution, which took only its shortcut layer.
