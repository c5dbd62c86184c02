# The work around a worker's passes

**Result: a server's CPU time for a sample fell by 12-16% in float32, and by 21-29% together with
[bfloat16](bfloat16-layers.md). A worker with a 400 MB tail needs half the memory.** The tail's passes
are 62% of a saturated worker, where T2 asks for 80%, and T3 is missed.

Figures are from an overloaded 32-vCPU Zen 5 machine unless stated.

## Passes over the whole tail

A step flattened its gradient, measured it, scaled it, added it to the slot and subtracted it from the
weights. Autocast converted weights and gradients besides. Now one pass measures the gradient, and one
compiled loop updates the slot, the weights and their bfloat16 copy.

| 32 rows of a perceptron with 400 MB of weights | Step, s | Peak MiB, with one slot |
|---|---|---|
| Before: float32, bfloat16 | 1.7, 0.77 | 3,094, 3,247 |
| One loop, and one gradient at a time | 1.1, 0.38 | 2,302, 2,307 |
| Also one instance of the tail | not compared | 1,613, 1,713 |

A tail of over 128 MiB has one instance, so a worker reloads its weights whenever it changes between
steps and predictions or teacher passes. That cost was not measured on a cluster.

On a GPU the open slot's sum stays on the device until it is submitted. A lightly loaded worker still
submits after every step. No GPU could be had, so this has run only on an emulated device.

## Replay

On separate machines the compute stage took 24 ms, with a p99 of 85, since every fourth step waited
for a replay pass. Replay now has its own turn, and its gradient waits in the open slot for the next
step. Requests pass a waiting replay or teacher pass for 20 times its expected duration. A fixed 0.1 s
came first, and left the ResNet example a queueing p99 of 1.7-3 s; the effect of the factor on that
figure was not measured by itself.

**A fault of the first form:** the waiting gradient was merged after its client's erasure. A worker now
drops it when any client leaves or is suspended. A review found that it also outlasted a restore, and
it is dropped then too. Once it shares a slot with a step, it is merged or withdrawn with that step.

| Option | Gain | Verdict |
|---|---|---|
| Draw a quarter of the active clients' rows, at four times the weight | about 12% of a worker, estimated | Rejected: after the first wave of joiners, absent clients had lost 2.0 points and the worst 6.3, against 0.0 and 1.4. The next two waves showed no such gap, and it was one seed. |
| Passes of 64 rows | 21.3 ms against 30.2 for two; 4% of a worker | Not taken: a step would wait longer behind one. |
| No clipping of rows | 13.4 ms against 15.1; 1.5% of a worker | It stays. |
| Keep rows in their `int4` form | under 2%, which is what quantizing costs | Not built: it needs a second stored format. |

Rows are selected and quantized before the commit, so a pending step holds no batch. One compiled loop
dequantizes and mixes a draw. A small reply is sent in one write instead of four. These three were not
timed by themselves.

## Where a saturated worker's time goes

Thread CPU time, with the default load, replay on and a filled cache:

| | % |
|---|---|
| Forward and backward: live, replay and teacher | 62 |
| Losses, checks and clipping | 6 |
| Local steps and rebases | 4 |
| Decoding and encoding | 9 |
| Drawing, selecting and mixing cached rows | 6 |
| HTTP, TLS, the event loop and messages | 13 |

Nine VMs at 80,000 samples/s showed 59% in passes, 11.5% in the codec, 5.6% in cached rows and 4% in
local steps. **So with free transport the passes would be 74%, and T2's 80% is out of reach** for this
tail. Faster passes lower that share further. Zstandard's part for gradients is 1.3%, so compression
does not follow the link's speed. No line outside the passes takes over 2.5%.

## End to end

Three servers of one worker each ran at the same time, three times: `cutlayer bench --servers 1
--workers 1 --clients 8 --warmup 35 --duration 30`. The figures are server CPU ms for a sample.

| Before (`d61bc03`) | float32 (`d7173d0`) | `"auto"` |
|---|---|---|
| 1.78, 2.03, 1.91 | 1.56, 1.79, 1.60 | 1.26, 1.61, 1.38 |

**Without bfloat16 instructions there is neither a gain nor a loss.** One server on 8 vCPUs with 64
clients and the dense load first gave 8,255 samples/s (7,268-8,386) before and 7,101 (6,917-8,192)
after, in alternate runs of 8 s. That looked like a regression. But when both ran at the same time on a
Zen 3 VM and changed vCPUs in each run, they drifted together by more than that difference:

| Samples/s | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| `d61bc03` | 4,764 | 5,027 | 5,499 | 5,642 | 5,640 | 6,068 |
| `41f5d03` | 5,231 | 5,238 | 5,391 | 5,691 | 5,631 | 5,899 |

## Later variants

Server CPU time for a sample, as the median and range of six ratios between simultaneous runs of the
default load. Zen 5 had one worker and replay, and Zen 3 four workers and no replay.

| Each by itself | Zen 5, bfloat16 | Zen 3, float32 | Verdict |
|---|---|---|---|
| [One autograd node](bfloat16-layers.md#one-autograd-node-for-consecutive-layers) | 0.96 (0.95-1.01) | 1.05 (0.97-1.13) | Kept. Float32 does not run that code, so its ratio shows the noise. |
| Huge pages for the heap, as in `48ce701` | 1.00 (0.99-1.03) | 1.00 (0.89-1.04) | Rejected again. |
| No `ComputeRunner`: compute within the event loop | 0.99 (0.95-1.01) | 0.98 (0.97-1.00) | The runner stays. It costs 1-2%, which is within the noise. |

## Against the gRPC peer

`python -m experiments.grpc_comparison --threads 4 --threads 6 --duration 5 --repeats 1`, three times; on
Zen 3 with 6 and 8 threads. The ceiling is `experiments.ceilings machine` on the same 8 vCPUs: replicas'
steps alone. Only Zen 5 has bfloat16, and there the default load and the ceiling use it.

| Samples/s | Idle VM, earlier code | Zen 3 VM, busy host | Zen 5, load average 21-48 |
|---|---|---|---|
| gRPC, best thread count | 4,331 (4,234-4,509) | 3,539 (3,016-4,046) | 2,211 (1,934-2,646) |
| Dense load | 9,632 (9,446-9,838) | 7,499 (6,576-7,528) | 7,965 (7,918-9,725) |
| Its ratio | 2.22 (2.18-2.23) | 2.13 (1.63-2.49) | 4.09 (3.01-4.40) |
| Default load | 9,915 (9,486-10,720) | 9,434 (8,104-9,843) | 12,318 (10,050-16,002) |
| Its ratio | 2.24 (2.20-2.48) | 2.67 (2.43-2.69) | 5.57 (3.80-8.27) |
| Ceiling | | 13,454 (12,113-14,432) | 17,319 (17,216-25,416) |

**T3 asks for 4, and in float32 the ceiling itself is 3.8 times the peer.** The server reaches 56% and
70% of that ceiling. The Zen 5 ratios do not establish T3: other processes shared those vCPUs, which
slows the peer's synchronized threads most. Its six threads once gave less than one. No idle machine
with bfloat16 was measured.

## Learning

`python -m experiments.learning forgetting quiet-synthetic-replay --seed 1 --scale 0.25`. At this scale
the early clients leave while the tail still learns fast, and neither run meets T9's limits.

| | Early clients' score | Lost at the end: mean, worst | Worst at any moment | Joiners' score |
|---|---|---|---|---|
| Before, float32 | 82.5 | 1.6, 4.1 | 6.4 | 93.9 |
| After, `"auto"` | 81.8 | -0.5, 3.1 | 6.0 | 93.8 |
