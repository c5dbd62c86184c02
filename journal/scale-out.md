# More servers

## Problem

With release 0.4.0, 21 servers had a step p99 of 285 ms at 20,000 samples/s, against 170 ms with 9.
T17 asks for T11's 200 ms, and for 90% of 21/9 of the rate of 9 servers. Every server must keep
voting, because the promises count a minority of all machines.

## Method

A wrapper around `cutlayer server` recorded each node's messages, writes, merges and swaps. The
heartbeats' shortest transit in each direction aligned the clocks. The wrapper also switched variants
every 6 or 8 s, at the phase boundaries of `cutlayer bench --rate 20000,20000,...`, so variants
alternated within one run. A new cluster's first phase is left out below.

| Set | Servers | Load |
|---|---|---|
| Small | 9, 21 or 33 of the same VMs, with 4 cores | 400 clients on 5 VMs of 4 cores. None was absent, and the cache was still filling. |
| Large | 9 or 21 of the same VMs, with 8 cores | 400 clients and 208 absent ones on 16 VMs of 8 cores, with a full cache |

All had bfloat16. The baseline is this release's workers with 0.4.0's commit path. Release 0.4.0 itself
did not run on these VMs, so its 285 ms and the final 175 ms differ by the machines too. The small set
drifted by 10 to 30% within a run, which is more than most of the gains.

## What grew

Medians in ms, on the small set. With 9 and 21 servers, deltas were written with a rename.

| Stage | 9 servers | 21 | 33 |
|---|---|---|---|
| Merge | 11 | 12 | 13 |
| From the proposal until a majority has fsynced | 23 | 28 | 36 |
| Swap | 17 | 23 | 29 |
| Round | 52 | 65 | 80 |
| A contribution's transit | 9 | 13 | 17 |
| Contributions in a round | 8 | 16 | 20 |

A step waits about two rounds. The slowest 3% mostly belong to contributions that just missed a merge.

- **Fan-out.** The coordinator sends its copies of 390 kB in turn, at 0.75 ms each. The first of 20
  arrived after 8 ms, and the last after 22.
- **Fan-in.** Sixteen contributions of 254 kB take 12 ms of a link that receives 350 MB/s.
- **Wrong guess: a large etcd cluster slows the swap.** The `FlushRequest` made all contributions
  travel during the swap. Without it the swap takes 13, 15 and 16 ms, so etcd adds only 3 ms from 9
  to 33 members, and every server keeps its member.
- **Wrong guess: all-to-all heartbeats matter.** A third as many, and no comparisons of etcd's
  databases, saved 4 to 5% of a core on a follower. No stage changed by more than 2 ms. They stay.

## Options

Step latency in ms, one value for each phase. Rows within one table alternated.

| 9 small servers | p50 | p99 |
|---|---|---|
| Baseline | 156, 136 | 295, 216 |
| No `FlushRequest` | 157, 153, 151 | 284, 239, 239 |
| Deltas written with a rename | 149, 148, 144 | 326, 244, 232 |
| The large tails' relay, with one group | 154, 146, 142 | 270, 235, 232 |

| 21 small servers, first run | p50 | p99 |
|---|---|---|
| Baseline | 198, 179 | 355, 282 |
| No `FlushRequest` | 213, 164, 167 | 406, 242, 250 |
| Deltas written with a rename | 200, 178, 158 | 346, 270, 239 |
| The relay with one group | 204, 180, 181 | 346, 353, 326 |
| Fewer heartbeats and no comparisons | 189, 175, 155 | 667, 291, 238 |

| 21 small servers, second run | p50 | p99 |
|---|---|---|
| No `FlushRequest` | 165, 170, 150 | 242, 266, 230 |
| And int4 contributions | 178, 146, 147 | 296, 213, 222 |
| And a tree: 5 peers forward whole copies | 183, 155, 171 | 289, 235, 263 |
| And a prototype of relay groups | 173, 154, 159 | 310, 248, 400 |
| And int4 with groups | 165, 140, 135 | 272, 458, 215 |
| int4, groups and the `FlushRequest` | 142, 145, 136 | 217, 476, 240 |

In that run the first value of rows two to five still shows the cluster's start.

| 33 small servers, cumulative | p50 | p99 | Round |
|---|---|---|---|
| Baseline | 232, 210, 172 | 414, 379, 271 | 80 |
| No `FlushRequest` | 277, 206, 203, 160 | 575, 293, 342, 266 | 76 |
| int4 contributions | 189, 184, 174, 176 | 355, 290, 272, 285 | 68 |
| The prototype of groups | 188, 157, 160 | 414, 248, 261 | 58 |

**Other schedules gained nothing.** With int4 on 21 small servers, flushing on the proposal had a p99
of 188 to 217 ms. Against that:

| Variant | p99 |
|---|---|
| The `FlushRequest` | 204 to 209 |
| The fastest peers get the proposal first | 208 to 214 |
| Small contributions are announced and awaited too | 198 to 273 |
| A node flushes after its acknowledgement | 214 to 267 |
| The last three together | 192 to 224 |

Summing contributions in a tree was not built: one rejected step would void several nodes'
contributions. Merging during the previous swap was not built either. On paper it saves 20 ms of the
longest wait, but needs about 90% of the coordinator's event loop.

## Decisions

**The `FlushRequest` is removed**, and so is **the write without a rename**. The rename adds 1.3 to
1.6 ms to a follower's write, which no step latency showed. The commit wait did, so that write
[was restored](round-overlap.md#against-release-040).

**The `FlushNotice` stays.** ResNet-18 ran on 15 small servers at 6,000 samples/s, in alternating phases
of 14 s. The p99 from a step's arrival at its node to the commit was 2.8, 2.6 and 2.5 s with the notice,
and 4.2, 3.1 and 3.5 s without. The step p99 was 4.2, 3.9 and 3.6 s against 5.7, 4.2 and 4.8.

**Contributions are int4 once the coordinator receives 2 million hidden values in a round.** The rule
used to count one contribution. The reference tail now uses int4 from 10 servers. By itself that
shortens a round by 4 ms with 21 servers and by 8 ms with 33. The step latencies' ranges overlap, so the
rounds, of which each variant had hundreds, are the evidence.

Its cost in accuracy was emulated. In one process, 16 reference heads each sent one batch a round as its own
contribution, merged one round late. Mean held-out accuracy after 400 rounds, for three seeds:

| Data | int8 | int4 |
|---|---|---|
| Synthetic | 91.45, 92.09, 91.78 | 91.39, 91.80, 91.31 |
| Fashion-MNIST | 86.06, 85.76, 86.99 | 85.81, 85.60, 86.74 |

All six pairs favour int8, by 0.25 points on average. After 100 and 200 rounds, int4 led in 8 of 12.
A cluster of ten servers has more clients than that, so the emulation was repeated with 64 heads, four
batches in each of 16 contributions, 240 rounds and two new seeds:

| Data | int8 | int4 |
|---|---|---|
| Synthetic | 92.22, 92.28 | 92.23, 92.39 |
| Fashion-MNIST | 88.05, 87.86 | 88.29, 88.04 |

There int4 loses nothing, so it stays. It was not measured with hundreds of clients, with replay or on a
running cluster. Clusters of up to 9 servers keep int8 for this tail.

**Small proposals are relayed through groups**, once all copies together reach 6 MiB. For the reference
tail that is from about 17 servers. With one group, each of 20 peers waits for all 20 relays, and the
95th percentile of the transit was 60 to 100 ms. With four groups of five, a majority needs only two or
three of them. The prototype still had spikes, probably because a late relay held its group for the
100 to 200 ms of the progress timer. A node therefore now requests its missing pieces as soon as it
hears of the commit. On the 21 large servers:

| | Direct | Groups |
|---|---|---|
| At 20,000: p50 | 123, 117, 122 | 120, 111, 119 |
| At 20,000: p99 | 189, 172, 173 | 185, 175, 174 |
| At 20,000: the coordinator's event loop, % of a core | 76, 79, 80 | 65, 63, 69 |
| 180,000 and 220,000 offered: samples/s | 177,100; 207,600 | 175,600; 193,400 |
| Their p99. The coordinator changed in the first direct phase. | 778, 403 | 422, 449 |
| 260,000 offered, or unpaced: samples/s | 217,100; 207,200; 215,400 | 222,000; 216,500; 211,200 |
| Their p99 | 459, 467, 433 | 386, 383, 405 |

So groups gain at saturation and with 33 servers, and nothing at 20,000 samples/s on 21.

## Faults on 21 servers

At 20,000 samples/s, ten of the large servers were paused, the coordinator among them. Thirteen seconds
later an eleventh was paused for 5 s. The rate held with ten paused, nothing was acknowledged with
eleven, and training resumed within 3 s. The run's 533,767 steps had no violation.

That run found a cost of the groups. Paused peers remained relays until their connections timed out,
so rounds took 280 ms for 5 s, and the slowest step took 2.5 s. A peer that has been silent for 0.3 s
now relays nothing. This was checked only on loopback: with 9 of 19 servers paused, the slowest step
took 0.8 s, and in the next 4 s the slowest took 87 ms.

The simulation passed 5,000 schedules without the `FlushRequest`, and 200 more with 21 servers. It does
not include the relay, which it treats as a network that loses and delays messages.

## Results and gaps

One cluster of each size, on the large set. Their workers had a direct convolution kernel that saved about
8% of a worker's time and was removed afterwards, so the release's rates are lower. The ratio compares
like builds.

| | 9 servers | 21 servers |
|---|---|---|
| Step p99 at 20,000 samples/s, ms | 150, 150 | 185, 175, 174 |
| Gradient p99 there, ms | 72, 77 | 63, 65, 58 |
| Merge, replication, swap and round there, ms | 8, 17, 9, 34 | 9, 22, 11, 45 |
| Highest paced rate, and its p99 | 120,300 at 359 ms | 222,000 of 260,000 offered, at 386 ms |
| Unpaced samples/s | 128,000; 128,100 | 216,500; 211,200 |
| Unpaced: round, and median gradient latency, ms | 85, 88 | 96, 51 |

**T11 is met with 21 servers. The rate is not:** 214,000 is 72% of 21/9 of 128,000, against 90%.

The commit is not what limits it. The saturated round is only 11 ms longer than with 9 servers, and a
step's 275 ms hold 5 of a client's pending steps, far fewer than its window. But a client waits for each
gradient, so 400 clients with batches of 30.6 cannot exceed 12,240 samples per gradient latency. At the
measured 51 ms that is 240,000 samples/s, and the target of 269,000 needs 45 ms, where an idle cluster
takes 30. Two things lengthen it, and they were not separated:

- The load processes used 0.31 ms a sample, which is 69% of a core on average and 88% for the busiest.
- The load was uneven. The nine VMs that each served 360 to 540 steps/s as a saturated cluster served
  170 to 540 as part of the 21. With 2.4 clients a worker, workers idle while others have a queue.

A run with more load machines, and one with 930 clients, would tell these apart.

**ResNet-18 on 15 large servers is unmeasured.** The run was void: filling the cache ended up to 20 s
after the load's starting time. On 15 small servers at 6,000 samples/s, a round took 1.13 s: 280 ms for
the merge, 375 for replication, 50 for the swap and 450 waiting for contributions. Their 62 MB need at
least 180 ms on the coordinator's link, and the write limit allows a round of 0.41 s. A step's p99 is over
two such rounds plus its gradient, so 3 s at 20,000 samples/s is doubtful.

## Forming a cluster

New clusters of 21 took 9 to 30 s to form. One traced start took 42 s: 21 s until the slowest server had
imported and compiled its kernels, 2 s to agree on the founding disks, and **18 s inside etcd**.

A founding etcd opens its ports, and then asks each peer in turn whether the cluster exists, with a
timeout of 1 s (`isMemberBootstrapped`). It answers nobody until it has finished. Members that start
together therefore wait 1 s for each of the others. It is a race, and did not occur in one start of 9
VMs or three on loopback.

The other servers now start etcd once server 0's member answers, which is the one that they ask first,
or after 5 s. In eight starts of 9 to 33 VMs, the first server was available 0.5 to 1.0 s after the first
etcd began. What remains is the slowest server's start: 4 to 10 s, and 13 to 21 s the first time.

An admin's commands gave up after 15 s, silently until then. They now retry for 60 s, as `export`
already did, and after 2 s most say what they wait for. `status` keeps its 5 s.

## Void runs

The first run on 21 small servers never started its load, because the cluster formed too late. The
coordinator's trace of the comparison of schedules was not collected, so it has only clients' figures.
