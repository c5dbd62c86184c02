# Pending steps in the client

## The problem

Two thirds of a step were the wait for its commit. A rural clinic's upload and download took turns,
and with clients 40 ms away the p99 was 900 ms at a quarter of the cluster's capacity.

All timings below come from one 32-core machine at load averages of 50 to 165, so they understate the
rates. An attempt to repeat them on an idle machine failed: it had no nftables, and the accuracy runs
exceeded their time limit.

## The window

One task per client runs only while steps are pending. Each of its rounds is one call of the channel's
retry loop, and ends with the next acknowledgement. So stall detection, failover, backoff and
certificate renewal are those of `train_step`.

| Question | Choice | Rejected |
|---|---|---|
| Other calls while steps are pending | They wait for an empty window. Versions stay ordered, and a session or prediction includes every submitted step. | A second channel, whose replies could arrive out of version order. |
| A timeout with pending steps | Always an unknown outcome, since the client goes on resending. | "Not applied" after refusals, which the next resend would falsify. |
| A conflict after the gradient | An error that lists the steps. | New IDs, which the caller has already seen. |
| An ID that an abandoned step may still take | That one call waits for its commit, and can take the next ID. | The first version returned early, and a fault run lost a batch to a conflict. |
| The record's `fdatasync`, 4-8 ms on a VM | Skipped for a pending step with an explicit ID, whose program reads the ledger after a restart. | Overlapping it for all steps, which could train a batch twice after a power loss. |

## Slow links (T12)

A trained head sends about 3 KB a sample and receives 2. In turns, 5 Mbit/s and 80 ms allow about 92
samples/s before any computation. With both directions busy, the upload allows about 190.

`python -m experiments.train_link train clinic.overlap_above_seconds=0.2 clinic.overlap_above_seconds=inf`
times a new clinic's first 2,000 images, with loading the codec and the final flush. Alternating, and
with overlap from the fourth step on:

| | Samples/s |
|---|---|
| In turns | 55, 57, 72, 51 |
| Overlapped | 75, 80, 107, 104 |

With the final rule, which overlaps from step 21, a new clinic's first 5,000 images ran at 95, 85 and
106 samples/s. Those young heads uploaded 3.7-4.3 KB a sample, which allows 146-169. A trace showed 4 s
for the first step and 150 ms of the clinic's time in each, so the busy machine is the likely gap. T12's
100 samples/s is not established.

Sending a batch as two steps with one head update needs no late gradient, but its ceiling is about 106
samples/s before computation. It was not built.

An earlier experiment with a lone clinic had found late gradients free, and overlap was made automatic
on that basis. That was wrong. `python -m experiments.learning.late_gradients` trains 4 founders for 300
steps and 2 joiners for 150 on one sequential float32 tail. The table has the change in points against
prompt gradients with the same seed, and its standard error.

| Variant | Seeds | Founders | Joiners |
|---|---|---|---|
| Fashion-MNIST, late | 3 | -0.2 ± 0.2 | +0.4 ± 0.4 |
| Synthetic, late | 7 | -2.9 ± 0.9 | -3.4 ± 0.8 |
| Synthetic, late with predicted weights | 8 | -2.7 ± 1.0 | -2.9 ± 0.9 |
| The same after 100 prompt steps | 6 | -0.4 ± 0.7 | -0.5 ± 0.6 |
| **The same after 20 prompt steps** | 8 | -0.8 ± 0.6 | -0.7 ± 0.3 |
| **That with `--scale 2`**: 600 and 300 steps | 3 | +0.1 ± 0.1 | +0.2 ± 0.1 |

With Adam, the next update is mostly 0.9 times the last one, so the overlapped forward pass uses that
prediction of the weights. After four seeds it seemed to recover two thirds of the loss; over the seven
common seeds it recovered 0.6 and 1.1 points. Most of the harm comes from a new head's first updates,
which therefore never overlap by themselves. The rest was gone in the longer runs, which equal two to
four epochs of the smallest clinic. The prompt start was not measured without the prediction, and no
run used the cluster's merge or `int4`.

## Distance

Plain TCP with 100 KB up and 55 KB down every 0.6 s, a 40 ms round trip and 1,500-byte packets; the
median of 21 exchanges, in two runs:

| Congestion control | ms |
|---|---|
| Reno, which restarts after idle as CUBIC does | 228, 247 |
| Reno with `tcp_slow_start_after_idle=0` | 54, 60 |
| BBR | 93, 90 |
| **Reno, switched to BBR on the open socket** | 100, 92 |

The restart costs four round trips, and only the sysctl turns it off. BBR was slower on a saturated
local network ([transport](transport.md)), so a stream switches only from a minimum round trip of 20 ms.

`python -m experiments.train_link bench --mbit 1000 --round-trip-ms 40 --sysctl tcp_congestion_control=reno`
with 8 clients at 400 samples/s, two alternating runs, in ms:

| | Gradient p50 | Gradient p99 | Step p50 | Step p99 |
|---|---|---|---|---|
| `train_step` | 335, 329 | 589, 1,085 | 335, 329 | 589, 1,085 |
| Pending steps, with the switch | 222, 165 | 507, 276 | 311, 215 | 597, 343 |

A move used to cost three round trips (TCP, TLS, health) inside a step. A window now makes them in the
background, and sends its first step with the stream's headers. That gain was not timed by itself. The
new connection still starts slowly: its first exchange took 235-360 ms with any algorithm.

With forced moves, a fault run showed a step of 2.3 s: the move's target had failed together with the
coordinator, and the client detected that only after the failover. A commit that takes three times as
long as the one before, and over the failure timeout, now cancels a prepared move.
