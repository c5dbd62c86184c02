# The merge path

## Problem

With 400 clients that each have one step in flight, throughput is 400 x 31 samples / step time, and
a step waits 2.3 rounds. So the round sets the throughput as much as the network does. A coordinator
that sends the whole state (3 MB) to 8 peers needs 340 ms a round on paper, which allows 14,000
samples/s. That hub was not built.

## Changes, in order

9 servers of 8 cores, 400 clients. One run each unless stated, on VMs whose speed drifts by 10-20%
within an hour, so only large differences count. The load-balancing changes are in load-balancing.md.

| Change | Replay | Result |
|---|---|---|
| Deltas in bfloat16: 972 kB out, 486 kB in | off | 31,950 unpaced with 340 clients, p50 282 ms |
| Deltas in int8: 509 kB out, 254 kB in (merge-rule.md) | off | 33,542 unpaced with 400 clients, p50 307 ms. Not comparable, and not shown to gain here. |
| 40 load machines instead of 20 | off | 33,000 at p99 391-404 ms (three runs) |
| Replay on | on | 30,700-31,300 unpaced; p99 593 ms at 30,000; merge 31 ms |
| The merge on the event loop | on | 34,155 unpaced; p99 433 ms at 30,000; merge 11 ms |

The last two rows differ in the cache as well: full, and 40% full.

**Wrong guess: a thread keeps the merge off the critical path.** It computes for 5 ms, but releases
the GIL about a hundred times, and the cache's traffic keeps the event loop busy. Merges of a state
up to 8 MiB now run on the loop.

At the maximum a round is: merge 10 ms, sending and fsync 41 ms, swap 16 ms, and about 15 ms in the
coordinator's loop. Its process uses 85% of a core.

## A large tail: the first attempt

The ResNet-18 example has 34 MB of weights, a delta of 17 MB and contributions of 8.5 MB. Its compute
ceiling, from the workers' own compute times, was about 6,400 samples/s. For 80% of that, 400 clients
may take 2.4 s a step, of which about 1.6 s are left for the commit.

| | Unpaced samples/s | p50 | Resets |
|---|---|---|---|
| First run | 2,172 | 5.7 s | 8: nodes stalled past the 0.6 s failure timeout |
| Timeouts scaled with the state, 4 merge threads, rebase off the event loop, fewer clients on the coordinator | 3,337 | 3.8 s | 0 |

That is 52% of the ceiling against an aim of 80%. The four changes were not timed apart. A round
still took over a second, so the clients mostly waited. Scaling the machine's clock, instead of each
timeout, kept the state machines unchanged.

Workers had 128 MiB of gradient slots, which is 4 steps of this tail. That was raised to 1 GiB
before the first run; pages are touched only when used.

**Wrong guess: the 4 merge threads were used.** They were PyTorch's, while the matrix products are
NumPy's, whose OpenBLAS a server limits to one thread. Once followers applied deltas in the same
thread, PyTorch's idle threads spun, and a follower took 720-1,180 ms of CPU a round instead of 340.

## A large tail: the round, part by part

The test bed was 9 servers on one machine, each in a network namespace limited to 300 MB/s each way
(`tc tbf`; no added delay, since the kernel lacked netem). Their data was in memory, with an fsync
that slept 2 ms plus 1 ms per 200 kB. The tail had the example's parameters but slept 150 ms instead
of computing, and 36 clients ran unpaced. Other jobs kept the machine's 32 cores at a load of 17 to
60, so only the rows marked as alternated compare well. The stages are means in milliseconds, which
include a few short rounds of enrollment.

| | Round | Merge | Until a majority has fsynced | A step's wait for its commit |
|---|---|---|---|---|
| Hub, one run | 1,461 | 460 | 469 | 3,526 |
| Relay, one run under a profiler | 1,355 | 600 | 327 | 3,041 |
| Alternated: all changes but the relay | 950, 997, 1,116 | 248, 247, 334 | 544, 493, 500 | 1,756, 1,949, 2,104 |
| Alternated: all but the wait for contributions | 513, 660, 1,055 | 207, 294, 448 | 221, 245, 381 | 1,403, 1,583, 2,193 |
| Alternated: all | 596, 709, 860 | 191, 249, 275 | 218, 241, 247 | 1,081, 1,297, 1,526 |

The last three rows also have the followers' apply during the fsync, and a cut on every proposal. In
a traced round of 580 ms the merge took 210, the relay 105, the fsync and its acknowledgement 160,
the swap 20, and the last contributions 75 more.

### The relay

`server/node/replication/relay.py`. The coordinator deals a proposal to its peers in pieces of about 256 kB, and each
peer forwards its pieces to the others. Every link then carries about one copy each way: 17 MB in
105 ms, where the hub's link carried 136 MB. By itself it halves the time until a majority has
fsynced, and takes 0.6 s off a step.

| Option | Why not |
|---|---|
| A pipelined chain or tree | A slow node delays all below it, and the tree must be rebuilt to avoid it. |
| A parity piece | It covers one slow relay for 14% more bytes, but a minority is up to four, so the fallback is needed anyway. |
| The hub, a majority first | At best it halves the hub's time, and the other nodes' clients wait for the rest. |
| A fixed timeout for missing pieces | It would fit one link speed only. |

These were judged on paper. Every recipient needs every relay, so one bad relay would stop a whole
round. Three rules bound that:

- A recipient compares each 100 ms with its best so far. Below a quarter, it requests the missing
  pieces from the coordinator. That catches dead and trickling relays alike, within 0.1-0.2 s.
- A relay whose pieces half of the recipients requested is left out for 10 s. One recipient's
  requests are not enough, because its own link may be the slow one.
- The state machine's retransmission goes directly. No commit depends on the relay, and the state
  machines and their simulation do not know of it.

One server at 25 MB/s cannot keep up with 17 MB a round, and falls behind with either design. The
others' steps waited 1,852 ms with the relay and 1,920 with the hub (one run each, at a load of 73
and 85). With the relay forced on for the counting tail, `cutlayer bench --faults` found no violation
on 5 servers in 200 s, nor on 7 in 180 s.

### The arithmetic

`python -m experiments.merge_round --task FILE` times the stages. Here old and new code took turns in
one process on a busy Zen 5 machine, with OpenBLAS's AVX2 kernels. Medians in milliseconds:

| | `encode_sum` | `compute_update` | `apply_update` | `get_training_weights` |
|---|---|---|---|---|
| ResNet-18, before | 40 | 892 | 60 | 20 |
| Span by span, results without a copy | 18 | 758 | 30 | 10 |
| And the matrices in 4 threads | 18 | 295 | 25 | 9 |
| Reference tail, before | 0.99 | 9.2 | 1.42 | 0.29 |
| Span by span, results without a copy | 0.90 | 8.7 | 1.00 | 0.33 |

Both versions of `apply_update` gave the same bytes in every round of these runs. Without
Newton-Schulz, the large `compute_update` fell from 250 to 105 ms. Squaring the Gram matrix as
`G @ G.T`, of which NumPy computes one triangle, then took 11% off Newton-Schulz for 512x4608 and 6%
for 128x576.

The reference tail gained little, and its profile is flat: Newton-Schulz is 28% of a whole merge,
decoding nine sums 16%, encoding 14% and the application 9%.

What failed:

- **Threads for the elementwise work too.** It is thousands of calls of 30 µs, and each takes the GIL
  again. On the busy machine 4 threads took 397 ms where one took 117, or 196 with spans four times
  as long. An idle machine was not available, but a loaded server is not idle either.
- Spans of 64 Ki and 1 Mi values were no faster than 256 Ki.
- `G @ (F @ F.T)` for `F @ G @ F` saves a half product on paper. It was no faster for 512 rows, and
  raised the error at rank 8 from 0.04% to 1.1%.
- An eigendecomposition of a 512x512 Gram matrix takes 30 ms against about 70 for the iterations, but
  it can fail to converge, and was slower for the reference tail. It was only timed.
- oneDNN's products were twice as fast, until it turned out that the machine's environment set
  `OPENBLAS_CORETYPE=Haswell`. With AVX-512 kernels for both, or AVX2 for both, OpenBLAS is as fast or
  faster. On CPUs with AVX-512, leaving that variable unset halves Newton-Schulz.

### Waiting for contributions

Followers cut when a proposal arrives. Their 68 MB need 230 ms on the coordinator's link, and the
commit takes only 180 ms more, so most contributions arrived just after the next merge had begun.
The coordinator now waits for the nodes of the previous round, until twice the merge's duration after
the proposal at most (capped at 0.2 s, scaled by the state's size). That deadline needs no setting: the
reference tail's passes before its commit does.
Rounds get longer, and steps shorter by 0.3-0.7 s in each of three alternated pairs, though the
ranges overlap. A slow server can hold a round until the deadline.

### Sharding over nodes

Not built at this point; large-tails.md has the later attempt. It would divide the merge's 210 ms and the 68 MB that the coordinator receives. But a
round cannot be shorter than 0.51 s under the default bound on disk writes (32 MiB/s, 2.9 TB a day),
and it is now about 0.6 s. Every round would also need all shard owners, instead of a majority.

## Hub against relay on separate servers

9 servers of 8 cores and 400 clients, on VMs about 20% slower than those of the first attempt.

| Reference tail, replay on, alternated | Unpaced samples/s | p99 ms at 32,000 |
|---|---|---|
| Hub | 36,012; 36,916; 36,278 | 531; 472; 425 |
| Relay | 38,038; 34,571; 30,851 | 445; 472; 546 |

The relay gains nothing for a delta of 509 kB, and varies more. It would save about 9 ms of sending,
and adds a one-way trip of about 10. Deltas below 2 MiB therefore stay with the hub; the crossover
itself was not measured.

| ResNet-18, replay off, two intervals of one run | Unpaced samples/s | p99 s |
|---|---|---|
| Hub, at `5eb7dee`, before the wait for contributions | 4,165; 3,954 | 5.0; 5.5 |
| Relay, the same commit | 4,102; 4,076 | 5.6; 5.3 |
| Hub, with that wait | 3,452; 3,990 | 5.9; 5.5 |
| Relay, with that wait | 3,982; 4,132 | 5.4; 4.8 |

On these servers the relay gains far less than on the test bed, and the ranges nearly meet. They
were short of CPU: a batch took 430 ms, so 4,132 samples/s kept 58 of the 72 cores in the tail's own
pass. The coordinator sent 32-42 MB/s with the relay, and 143-155 with the hub.

`python -m experiments.ceilings machine` gave 6,373 samples/s for this tail on those servers, so the
relay reaches 62-65% against the aim of 80%. Under load the merge took about 600 ms instead of 295.

**A fault in the exclusion.** In a third interval, with one server slowed, both designs gave about
3,400 samples/s, and the relay's coordinator sent 161 MB/s: it had fallen back to the hub. The likely
cause is that a stall of the coordinator, or of the recipients, made every relay look late. Now a
request that lacks most relays' pieces excludes none, exclusions end once they cover most peers, and a
recipient ignores an interval in which its own event loop stalled. On the test bed, with one server
at 12 MB/s, the others then requested pieces in 4 of 48 rounds, and their steps waited 1,451 ms.

## A merge thread that hangs

Heartbeats come from the event loop, so a coordinator whose merge thread hung was never replaced. A
timeout that kills the node would also kill the legitimate merge of a very large matrix, on every node in
turn. So after 1.5 s (scaled with the state like the other timeouts: 4.8 s for ResNet-18) the node only
stops leading. If the merge ends, it may lead again, with twice the timeout. After 40 times the first
timeout it exits. In the first version the next coordinator's deltas queued behind the hung merge, and
the node fell behind until it exited; the pool now has a second thread.

## Measurements that went wrong

- The runs with replay off, here and in commit-point.md and load-balancing.md, used builds with the
  generated kernels that were later removed (tail-compute.md), except the first bfloat16 row. Their
  comparisons are between like builds, but 33,000 samples/s is not a figure of the present code.
- A 100-machine rehearsal shared the network during one full run: 9 servers fell from 31,000 to 26,000
  samples/s when it began, and 5 servers rose from 17,500 to 22,000 when it ended. The run on 9 servers
  was repeated. The one on 5 was repeated only on the final commit.
- One run never started. Clients of the previous run were still retrying, and presented their
  receipts to a cluster restarted from empty disks, which raised its alarm as designed.
- Failover at peak first showed steps of 4.9 s, most of them just after a server returned with cold
  workers. A warm-up pass and a slow start of 10 s, added together, removed that peak (1.6 s after
  a lone server's return). With four of nine down at 28,000 samples/s the slowest steps still took 3.1-3.3 s.
