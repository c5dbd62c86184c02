# A shorter commit, and the runs on separate machines

## Problem

T11 asks for a p99 step latency of 200 ms at 20,000 samples/s. With pending steps and int4, but before
the rest, it was 279 ms. All figures are from 9 VMs of 8 vCPUs, 400 clients and the default load.

## A round's trace, and its floor

| Stage | Measured, ms | Floor, ms |
|---|---|---|
| Merge | 7-8 | 7 |
| Proposal of 0.38 MB, until a majority has fsynced | 21-23 | 16: 8 in transit, 6 for the fsync, 2 for the answer |
| Swap | 11-12 | 7: a round trip and an fsync |
| From the commit to the next merge | 3 | 0 |
| Round | 45 | 30 |

## Options

Five variants alternated within one run, three times each, in intervals of 7 s.

| Variant | p50 ms | p99 ms |
|---|---|---|
| As released | 109, 105, 111 | 181, 163, 178 |
| Nodes flush on the proposal, without the `FlushRequest` | 100, 115, 121 | 147, 166, 188 |
| Deltas written with a rename, as in 0.3.0 | 102, 106, 113 | 159, 168, 187 |
| Deltas overwrite a preallocated file with `fdatasync` (a throwaway patch) | 100, 103, 108 | 161, 165, 218 |
| The commit does not wait for the swap (an unsafe patch) | 94, 93, 104 | 163, 158, 179 |

**No variant's p99 is outside the released one's range.** So the `FlushRequest` and the write without a
rename, which were kept after single runs (p50 138 against 157; a follower's fsync 5-10 ms against
8-15), have no established gain. They remained in 0.4.0 because the headline runs had them, and were
removed later ([scale-out.md](scale-out.md)).

The last row stands in for the epoch-fenced commit, which was not rebuilt. It gains about 12 ms of
median, against the 40 ms in [commit-point.md](commit-point.md), because contributions now travel during
the swap. That does not pay for the disk faults that the fenced design survives less well.

**Wrong guess: the coordinator's eight copies share its link, so the fastest majority should get theirs
first** (5998903, removed by faa57bd). Replication took 23-28 ms with it and 21-25 without, in single
runs. The trace showed one copy taking 7-10 ms by itself, so the connection bounds it, not the link.

**Workers at niceness 5** are the one clear gain, at 80,000 samples/s. The values alternated in one run:

| Niceness | p99 ms | Round, ms |
|---|---|---|
| 0 | 485, 445, 480 | 85, 76, 85 |
| **5** | 426, 401, 428 | 71, 71, 70 |
| 10 | 416, 407, 411 | 67, 72, 74 |

Earlier trials found no gain, when the network bound and the cores were not saturated. 5 was chosen so
that workers keep a quarter of a core that another program competes for.

## How the figures moved

These are single runs on one cluster, each with several changes, except for the last row.

| State | At 20,000: gradient p99, step p99 | Unpaced samples/s |
|---|---|---|
| 0.3.0, dense, measured on other clusters | 458-716 for both | 29,200 |
| Pending steps, int4, the cache in its own process | 140, 279 | 59,700 |
| A smaller delta, the `FlushRequest` | 112, 230 | |
| bfloat16 layers, replay after the gradient | 75, 204 | 86,900 |
| The new router | 72, 206 | 87,600 |
| Niceness, chained layers; median of three other clusters | 69, 193 | 92,100 |

ResNet-18 at 5,300 samples/s had a step p99 of 3.3 s at first. When the coordinator waited for announced
contributions it had 3.1-4.1 s, with 11,000 unpaced. With int4 contributions it had 1.7-1.9 s, and 9,800
unpaced. These were three different clusters, and the last ran the generated example.

## Targets

| | Result |
|---|---|
| T1 | 79,700 of 80,000 offered at a p99 of 420 ms, with the load machines at their limit; 92,100 unpaced. 20,000 on 3 servers, on two clusters. |
| T2 | Missed. The dense load reaches the network's ceiling unpaced, but only 69% of it within 500 ms. Passes take 59% of a worker. |
| T3 | Missed: 2.1 and 2.7 times ([replica-step.md](replica-step.md)). |
| T5 | Met for 4 servers killed or paused, and for a slow disk. A slow link needs between 3 and 13 s, and a slow CPU a little over 10 s. One run each, before the niceness and the router's outlier filter. No server was cut off. |
| T11 | Met by the median (69 and 193 ms); the worst cluster had 205. Distance adds about 35 ms. |
| T12 | 135-144 samples/s. The accuracy of overlapped steps together with int4 is unmeasured. |
| T13 | 9,800 samples/s, and both latencies are met. About 66% of the workers' cores' ceiling, against 80%. One cluster. |

## Time to accuracy

The aims were a half and a tenth of 0.3.0's time; the results are 0.56 and 0.24. Two settings were
tried once each, against 23.9 s with the defaults. `decay_start_samples = 1300000` took 21.0 s, and
`learning_rate = 4e-4` took 20.9 s. They point in opposite directions, so the difference may be noise.
Neither was adopted, and the schedule for large merges remains a lead.

## Against 0.3.0 on loopback

One server on 16 vCPUs without bfloat16, each release with its default load, alternately: 10,462, 12,026
and 13,565 samples/s before, and 11,035, 11,810 and 14,497 now. That is no gain. The gains on separate
machines come from fewer bytes, pending steps and bfloat16, and none of them applies there.

## Void runs

- One comparison of variants never started: a server was still compiling its kernels.
- The first runs of time to accuracy and of the learning experiments lacked a package on the machines.
- The first sweep on the three final clusters ran to its end, but most histories were deleted before
  they had been copied. The published runs repeat it on the same VMs with new data directories. That
  left one cluster each for 3 servers, the dense load and ResNet-18, and ended a repeat of the fault run.
