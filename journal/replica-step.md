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
drops it when any client leaves or is suspended.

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

## End to end

Three servers of one worker each ran at the same time, three times: `cutlayer bench --servers 1
--workers 1 --clients 8 --warmup 35 --duration 30`. The figures are server CPU ms for a sample.

| Before (`d61bc03`) | float32 (`d7173d0`) | `"auto"` |
|---|---|---|
| 1.78, 2.03, 1.91 | 1.56, 1.79, 1.60 | 1.26, 1.61, 1.38 |

**An idle machine without bfloat16 instructions showed no gain.** One server on 8 vCPUs with 64 clients
gave 8,255 samples/s (7,268-8,386) before and 7,101 (6,917-8,192) after, in runs of 8 s. The two slow
runs were the only ones whose vCPUs waited seconds for the host, but the cause is not established.
Restricted to AVX2, simultaneous pairs on Zen 5 gave 2.21, 2.50 and 2.43 ms before, and 2.04, 2.37 and
2.38 after.

On that idle machine, `python -m benchmarks.grpc_comparison --threads 4 --threads 6 --duration 5
--repeats 1`, three times. Both loads were computed in float32.

| | Samples/s | Ratio (T3 asks for 4) |
|---|---|---|
| gRPC, 6 threads | 4,331 (4,234-4,509) | |
| Dense load | 9,632 (9,446-9,838) | 2.22 (2.18-2.23) |
| Default load | 9,915 (9,486-10,720) | 2.24 (2.20-2.48) |

## Learning

`python -m benchmarks.learning forgetting quiet-synthetic-replay --seed 1 --scale 0.25`. At this scale
the early clients leave while the tail still learns fast, and neither run meets T9's limits.

| | Early clients' score | Lost at the end: mean, worst | Worst at any moment | Joiners' score |
|---|---|---|---|---|
| Before, float32 | 82.5 | 1.6, 4.1 | 6.4 | 93.9 |
| After, `"auto"` | 81.8 | -0.5, 3.1 | 6.0 | 93.8 |
