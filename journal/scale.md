# The whole network in one scenario

## Problem

The load generator sends random tensors from a few processes, and each fault test has one fault. That
leaves open what 1,000 real heads on separate machines do to the servers when faults, leaves and
joins overlap. docs/scale.md has the result.

## Design of the scenario

| Question | Choice | Why |
|---|---|---|
| Who drives the clients | Nobody: each derives the timeline from four options | No control connection has to survive the faults. |
| When a fault happened | Gaps in each server's own usage samples | Injection from outside is late: by 15 s in the rehearsal and by 8 s for the region in the full run. With planned times the P8 check would have accused correct servers. |
| File format of the samples | Unbuffered JSON lines | The sampler loses power with its server, and a gzip stream would lose its tail. |
| Size of the histories | Times rounded to milliseconds | 28 bytes a call; 15 MB for the run. |
| Leavers | 10 extra clinics | Otherwise only 990 could train at the end. |
| A missing history | Counts as violations | A clinic that crashed must not look like one that passed. |

The first local run reported a lost update for the leaver: 0 samples in the ledger against 4,408
acknowledged. The tombstone keeps only the last step ID, by design. The leaver now reads its sample
count from the ledger just before it leaves, and its last step ID is still checked at the end.

## Rehearsal

5 servers of 4 vCPUs, 505 clients on 75 VMs, 200 s: no violation in 34,582 calls. The servers
were saturated almost throughout, at 5,600 samples/s. The faults came 15 s late, so the leavers left
before the power loss and the run ended during the recovery from the lost majority.

- **The capacity controller oscillated at saturation.** Capacities swung between 0.4 and 2.4 of 4, and
  the mean wait for a replica was 0.08 s on one server and 1.8 s on another. The first guess was that
  this explained the low throughput. A queue simulation around the real router said otherwise (9
  servers, 1,000 clients, two seeds; a throwaway script):

  | Controller | Share of the servers' capacity | p99 s |
  |---|---|---|
  | Integrating, as it was | 98%, 98% | 2.1, 1.8 |
  | None | 89%, 85% | 4.0, 6.2 |
  | Proportional above 0.4 s, exponent 0.5 | 91%, 97% | 1.4, 1.6 |

  So it costs latency, not throughput. It was damped before the full run (`7a9432c`).
- **Why 4-vCPU servers were so slow is not established.** A batch took 40-55 ms against 23-30 on
  8 vCPUs, and three servers carried nearly as much as five. The cache was filling for most of the run.
- **The report took each regional client's longest step for the interrupted one**, and so measured the
  loss of the majority. It now looks only before the power loss.

## The run on 1,000 machines

- **T4 was missed: 28,300 samples/s against 34,000.** 800 paced clients reached the same figure, so
  the servers were the limit. Their processes used about 4.7 of 8 cores while the VMs were 96-99% busy;
  the rest is the kernel and the tunnels. Against 400 clients at 30,000 samples/s, an upload took
  100-730 ms instead of 36, and replicating a delta 132 ms instead of 40. The wait for a replica stayed
  at 2-110 ms. Deltas queue behind batches in the network, so there were only 5 rounds a second.
- **Throughput did not recover after the lost majority**: 17,400 samples/s for the last minute.
  Uploads took 400-900 ms and replication 225 ms, with fewer busy cores than before. Followers lost the
  coordinator for 0.1-0.7 s every few seconds, and several contributions were voided, some as duplicates.
  Those are too few to explain the loss. The cache was complete within seconds, so it was not refetching
  either. Candidates, none tested: congestion in the tunnels after 1,000 clients probed all 9 servers,
  and clients that fail over from a slow upload and send it again. The next run should last longer
  after this event, and count reconnects and TCP retransmissions.
- **One clinic's VM disappeared**, with its history. Its ledger entry has 914 steps, and the other
  lossy clinics' have 688-941, so it trained to the end or nearly. Collecting histories during the run
  would have saved most of it.
- **Absent clinics were not fully cached when they left**: 106 of 128 rows on average and 48 at least,
  because 610 clinics need 130 s at the replication limit. The queued blocks completed them afterwards.
- **The block queue grows with the clients.** It is bounded by one block a client on each node, and
  clients move between nodes, so it reached 0.48 GB a server.
- **Five calls on 2 Mbit/s links passed their 60 s timeout**, four of them across a power loss. All
  were resent, and none applied twice.

## Overload

The run's records ruled out several explanations of the slow last minute:

| Guess | Evidence against |
|---|---|
| Leaked uploads, or a storm of probes | A server held about 450 descriptors, before as after. |
| Clients in lockstep after the outage | Steps per version had the same distribution: median 189 before, 175-183 after. |
| Resent steps | 0.7% of the calls were duplicates. |

So the same 1,000 clients went through the same cycle, and every network stage of it was slower.
Three things in our code grow with the network's delay, and add to it:

- **Moves.** Connections swung between 70 and 250 a server, also before the outage, and the fullest
  server was the one with slow uploads. See [load-balancing.md](load-balancing.md#too-many-moves).
- **Probes.** A connection that took over 0.3 s started handshakes with further servers.
- **Swaps.** One that took over 0.1 s was resent to further etcd members. On the restarted servers a
  swap took twice as long as before, which fits a remote member having become the preferred one.

`python -m experiments.link_overload` has 550 unpaced clients on 5 rate-limited links with 200 ms queues.
Versions ran at the same time on one busy machine; the ranges cover both phases of every run.

| Code | Runs | New connections a second | Share of the links, before and after a lost majority |
|---|---|---|---|
| Before | 3 | 101-138 | 0.80-0.83, 0.78-0.84 |
| Moves in proportion to the excess (`00fa1f3`) | 1 | 29-44 | 0.85, 0.79 |
| And probe delays that stretch (`82f52ac`) | 3 | 7-31 | 0.83-0.84, 0.80-0.84 |

The resend interval of swaps now stretches too (`ae044a0`); that was not timed. **The benchmark
reproduced the waste but not the loss of throughput**: here a new connection costs a few packets. On
the 1,000 machines it could also cost a new tunnel, since tunnels were opened on demand there and
closed after 30 s of silence, and the outage made every clinic open one to every server. That fits
the slow recovery, and is not proven.

Limiting concurrent uploads was not built. A server cannot hold back a batch that fits in its socket
buffer, so it would need a congestion controller on the acknowledgements. After the three changes, 9
servers under 40 load machines took 38,600-39,500 samples/s from 1,000 unpaced clients, and
36,000-36,900 from 400 (`30a5fea`).

## On one machine

With 300 clinics, those behind the TCP proxy took up to 61 s to enroll and 97 s for a step. The proxy
shared its process, and so its GIL, with one usage sampler for each server. They are processes now.

## The repeat on 120 machines

All 1,010 clinics again, 10 to a machine, at `6e7c44f`, with 160 s after the majority's return in
place of 70. Histories were fetched at once at the end. Making them survive a lost VM was not built:
its clinics would be lost with it, and the checker needs whole histories.

| 1,000 unpaced clinics | Before the lost majority | After | After, on 1,000 machines |
|---|---|---|---|
| Samples/s | 33,600 | 34,100 | 17,400 |
| New connections a second on each server | 3.5-4.3 | 3.2-3.8 | not counted |
| Followers' mean upload | 150-310 ms | 210-280 ms | 510-750 ms |
| Times that a server lost the coordinator, once all were back | 0 | 0 | every few seconds |

Code and network both changed, since a cluster of this size keeps its tunnels open. So the run does
not say which of the two removed the slow last minute.

- **The servers are still the limit**: the five busiest VMs were at 98-100% CPU, and there were 5
  rounds a second.
- **Swaps are still slower on restarted servers**: 106-140 ms against 56-86 on the others. The longer
  resend interval did not remove that, so a preferred remote member is probably not its cause.
- **One follower merged nothing for 15 s.** It began when the 4 restarted servers raised the epoch
  three times within 0.9 s, and ended with the timeout "the servers commit nothing". A guess from
  reading the code, not reproduced: a proposal that an epoch change voids still lets a node cut its
  next contribution. With 5 or more unmerged, a resend overflows the connection's queue of 4, which
  drops the oldest, and that one must merge first. The independent check saw a like stall after two
  quick epoch changes. Cutting on every proposal (commit-schedule.md) had made 5 easy to reach, and the
  simulation's network has no such queue. `837d521` allows 4; a unit test shows the overflow without
  it. The stall itself was not reproduced, before or after.
- **Absent clinics held 96 of 128 rows on average when they left**, and 64 at least. The queued blocks
  completed them. The longest queue was 86 MB, and about 10 MB once the cache was full.
