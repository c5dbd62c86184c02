# What a round waits for

**Result: no change to the round's schedule gained more than the noise, and both that were built are removed. Two
gaps in the replacement of a slow coordinator are closed.**

## Method

41 VMs of 4 cores with bfloat16 ran clusters of 9, 21 and 33 servers under the default load, with 400 clients, 200 absent
ones and a full cache. Servers of 8 cores have shorter latencies. A wrapper recorded each node's events and switched
variants every 7 s, three times each. The *commit wait* runs from a step's arrival at its node, computed, to the
commit. It is given for the followers, in ms, and is far less noisy than a client's latency.

## The trace

These are medians of the three phases without a variant.

| Stage, ms | 9 servers | 21 | 33 | 9, saturated at 48,000 samples/s |
|---|---|---|---|---|
| Merge | 9 | 10 | 8 | 15 |
| From the proposal until a majority has fsynced | 25 | 28 | 32 | 42 |
| Of that, a follower's apply and fsync | 12 | 9 | 9 | 18 |
| Swap | 11 | 11 | 12 | 15 |
| Round | 50 | 54 | 59 | 84 |
| Commit wait, p50 and p99 | 107, 162 | 111, 178 | 123, 235 | 183, 285 |
| Step p50 and p99 | 160, 281 | 158, 256 | 161, 301 | 422, 840 |
| The coordinator's event loop, % of a core | 58 | 61 | 59 | 43 |

Only the proposal's transit grows with the cluster, by 0.4 ms a server. The commit wait is 2.1 rounds: half of one until
the flush, the rest of that round, and the step's own. At saturation every stage is longer because the node waits for a
core: a merge takes 14 ms for 9 of CPU time. The coordinator's profile is flat. The merge is a quarter of its loop, and
the interpreter's share is spread over messages, TLS and the gateway.

## Options

**Merging during the swap** (e9bbab9, removed by f63c866). The next merge began once the swap was sent and no contribution was
in transit, which nodes announced. Its proposal waited for the swap. It passed 3,000 simulated schedules, and a planted
early proposal failed 79 of 200.

**Summing slots as they arrive** (86de2e5, removed with it). A flush sums the slots on the event loop, before the fsync begins.
That was 3 ms for 33 slots in isolation, but a saturated server of 4 cores had 16, and took 0.6 ms.

| Commit wait, p50 (p99) | Neither | The early sum | Both |
|---|---|---|---|
| 9 servers | 107 (162), 98 (157), 121 (212) | 115 (172), 112 (178), 118 (172) | 100 (165), 101 (149), 96 (142) |
| 21 | 105 (191), 111 (172), 111 (178) | 109 (164), 103 (169), 109 (173) | 106 (218), 109 (164), 108 (169) |
| 33 | 127 (264), 114 (185), 123 (235) | 146 (314), 122 (205), 119 (197) | 118 (557), 125 (203), 131 (224) |
| 9, saturated | 177 (285), 183 (268), 193 (288) | | 172 (267), 203 (316), 199 (302) |
| 9 on one machine, saturated, in separate runs | 123 (196), 95 (147), 95 (139) | | 90 (144), 90 (139), 93 (136) |

**Wrong guess: the overlap saves a merge's duration in each round.** It applied in 50 to 95% of the rounds. But the merge
blocks the loop that reads the swap's answer, so the swap grew from 11 to 14 ms, and at saturation from 15 to 30. Only 9
servers at a moderate load may gain, by about 10 ms, which is inside the range without it.

**The workers' scheduling**, at saturation and on top of both changes:

| Workers | Commit wait, p50 (p99) | Samples/s |
|---|---|---|
| Niceness 5 | 172 (267), 203 (316), 199 (302) | 50,700; 46,800; 48,400 |
| And time slices of 50 ms, so that a waking node preempts them | 197 (302), 208 (352), 203 (289) | 47,700; 49,600; 48,500 |
| `SCHED_IDLE` | 120 (175), 119 (196), 135 (200) | 38,900; 42,900; 40,700 |

`SCHED_IDLE` restores the round of an idle cluster, which shows that the wait for a core is the whole loss. But it costs 16%
of the rate, and the step p99 did not fall. It was not adopted.

The switch from the early sum's absence to its presence crashed 3 of the 21 nodes and 5 of the 33, in the wrapper's own
patch. Their later phases had that many fewer servers, and the pauses planned for that run of 21 were void.

## Against release 0.4.0

Three groups of 9 VMs each ran 0.4.0 and ae0e9e8 in another order, with the release's own load generator, 20,000 samples/s
and no absent clients. These are the second and third phases of 7 s.

| Group | Commit wait p50, 0.4.0 | ae0e9e8 | Step p99, 0.4.0 | ae0e9e8 |
|---|---|---|---|---|
| 1 | 90, 93 | 109, 103 | 342, 271 | 314, 349 |
| 2 | 85, 74 | 101, 95 | 218, 220 | 233, 250 |
| 3 | 102, 107 | 103, 103 | 427, 433 | 405, 325 |

The first phase had a p99 of 386 to 983 ms with either. So the rise from 170 to 194 ms is probably mostly that of measuring a
new cluster first, and no regression of the p99 is established. But in two groups the median commit wait rose by about 16 ms.
0.4.0's replication was 1 to 6 ms shorter, and it had the `FlushRequest` and the write without a rename, which
[were removed](scale-out.md) for lack of a gain in clients' latencies.

**The write without a rename is restored, and the `FlushRequest` is not.** The same traces split the difference. Each
cell has the medians of 0.4.0 and ae0e9e8, in ms.

| Group | A follower's write | Merge | Swap, and the wait for the next merge | Flush to commit, less one round | Commit wait |
|---|---|---|---|---|---|
| 1 | 5.5, 8.4 | 9.8, 11.5 | 16.4, 11.6 | 16, 31 | 90, 105 |
| 2 | 4.3, 6.4 | 9.4, 11.8 | 14.1, 10.4 | 13, 25 | 80, 97 |
| 3 | 5.9, 7.9 | 10.9, 11.7 | 17.7, 11.2 | 20, 29 | 104, 102 |

The rename costs 2 to 3 ms in every group, and a step waits for two writes. The `FlushRequest` flushes 9 to 15 ms
closer to the commit, but lengthens each round by 4 to 7 ms, and a step waits for 1.5 rounds more. With the write and the merge
made equal, it gains about 6, 6 and -3 ms. The merge is 1 to 2 ms longer than 0.4.0's, for an unknown reason.

Both were then restored behind a switch that changed every 1.5 s, on 3 servers of one busy machine at 900 samples/s. Control
messages were delayed by 2 ms, proposals and contributions by 10, and swaps by 5. Each variant had 10 or 11 phases.

| Median, ms (range of the phases) | Neither | `FlushRequest` | No rename | Both |
|---|---|---|---|---|
| Write | 7.2 (5.4-10.0) | 7.6 | 6.1 (4.8-8.3) | 5.7 |
| Round | 55 | 59 | 52 | 54 |
| Commit wait | 111 (86-133) | 123 (104-139) | 103 (86-138) | 108 (93-123) |

These ranges overlap, as did those of a noisier run on 5 servers (180, 189, 180 and 169 ms). So the evidence for the write is the VMs'
stage time, whose ranges do not. The expected gain is about 5 ms of the commit wait, and was not confirmed on VMs.

## A slow coordinator

A host once took 20% of a coordinator's time, the step p99 stayed near 500 ms, and nothing was named
([step-path](step-path.md)). That run has no trace, so its cause is unproven. Two gaps fit it.

- **Every signal was a median**, which bursts of lost time do not move. A node now measures how late its timer fires, less
  the CPU time that the process used meanwhile, so that a merge does not count. Delays over 20 ms add up for 4 s, without the
  longest one. In 160 s on 9 servers, half of them saturated, node 0 never saw a server named for it.
- **The backoff never ended on a busy cluster.** It was reset after 15 s without slowness, but a saturated coordinator counts
  as slow for a tenth of a second every few seconds. One cluster's role moved twice while its clients joined, so a third
  handover would have waited 32 s. Slowness of under 1 s no longer postpones the reset.

In those groups, the coordinator's processes were then stopped for 60 ms of every 300, once with each code.

| Code | Replaced | Commit wait p50 before, and in the next three phases |
|---|---|---|
| Release 0.4.0 | No | 74; 98, 97, 94 |
| ae0e9e8 | No | 103; 144, 133, 126 |
| With the new measurement | After 4.2 s | 93; 124, 94, 88 |

The change to the backoff came after these runs, and has only a scripted test.

## Ten of 21 paused

At 20,000 samples/s, ten servers were paused for 11 s, four times, three of them with the coordinator. The build had both
removed options. The rate held, and no reply was wrong. The slowest steps took 1.96, 1.72, **2.63** and 1.62 s, so the bound of
2 s is still missed at times. In the third pause the new coordinator committed after 0.94 s. But a bare majority waits for its
slowest member in the fsync and again in the swap, while eleven VMs of 4 cores took over half of the clients. Rounds took 110 to
480 ms for the next 2 s, and 28 steps took over 2 s.

With the VMs' clock offsets removed, the traces show one slow VM behind these rounds. Its writes took up to 136 ms, against at most 28
elsewhere, and its event loop stalled six times for 40 to 55 ms. Its partner in the relay group waited for its pieces, and finished up to
41 ms after it. The other eight followers had the proposal after about 25 ms. So sends to paused peers were not the cause, and no schedule
can commit without that VM. One swap of 287 ms is unexplained.

In a pause without the coordinator, the first two rounds took about 250 ms each. Paused peers relay until they have been silent
for 0.3 s, and a lost piece is requested after 0.2 s. That pause met the bound, so this is unchanged.

## The relay in the simulation

`python -m tests.simulation --relay` runs the production `Relay` between 4 to 11 simulated nodes, for every proposal.
Schedules without the option are unchanged. In 600 schedules with 49,818 relayed proposals none failed, and clients recovered
as fast as without it (p99 1.8 s). A planted bug that counts a repeated piece twice fails 92 of 100. The connections and the
choice of what to relay are in `PeerNetwork`, which is not simulated.
