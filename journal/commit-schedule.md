# The schedule of a round

## Problem

At 30,000 samples/s a step spent 155-180 of its 240 ms waiting for its commit. All figures here are
from 9 servers of 8 vCPUs and 40 load machines, with 400 clients and replay on. These VMs drift: the
same code had a p99 of 698 and 454 ms at the same rate, within two minutes.

Every node logged its events for a trace, at 25,600 samples/s:

| Coordinator | ms from the merge's start | Follower | ms from the proposal's arrival |
|---|---|---|---|
| Proposal sent | 14 | Delta applied, contribution sent | 5 |
| 4th contribution received | 44 | Fsynced and acknowledged | 20 |
| A majority has fsynced | 54 | Commit received | 42 |
| 7th contribution received | 55 | Workers told | 46 |
| Swap done | 68 | Next proposal | 68 |

## Kept (`0da383d`)

- **A follower verifies the delta during its fsync**, and after its cut. Before, the 2.6 ms of
  arithmetic came first. For a large tail it also left the event loop.
- **The previous commit's messages leave before the next merge.** uvloop writes between iterations,
  and the merge, which runs on the loop for 10 ms, had been scheduled in the same iteration.
- **A follower cuts on every proposal**, with at most two contributions outstanding. Before, one that
  missed its round also blocked the next cut, so twice as many steps were late.
- **The coordinator cuts its own contribution just before the round**, since it does not travel. Its
  own clients' wait fell from 184 to 105 ms. The simulation then found requests that were never
  answered, in 12 of 4,000 schedules: the deadline covered submitted steps only, and a stalled
  coordinator no longer submits. It now covers the open contribution too.

Three alternating runs. The new side also had the faster merge arithmetic and the cache's work off the
loop, and the four changes were not timed apart, except that the second alone was within the drift.

| | Before | After |
|---|---|---|
| p50 ms at 30,000 samples/s | 302, 277, 246 | 249, 229, 234 |
| p99 ms | 628, 569, 496 | 543, 494, 429 |
| Unpaced samples/s | 33,386, 34,483, 34,427 | 34,628, 37,898, 36,344 |

## No gain

Each was switched on and off within one run, in intervals of 10 s. The neighbouring intervals without
it are in brackets.

| Option | p50 ms | p99 ms |
|---|---|---|
| Workers under `SCHED_IDLE` | 280, 297 (238-260) | 532, 654 (468-510) |
| Node and etcd under `SCHED_FIFO`: their wait for a core fell from 23% to 1% | 280 (259) | 603 (510) |
| Gradients paced at 30 MB/s, so that deltas queue less behind them | 254, 299 (238-260) | 468, 681 (486-510) |
| Upload windows clamped to 256 KiB | 377, 351 (250-306) | 736, 809 (454-698) |
| Upload windows clamped to 512 KiB | 294, 289 (250-306) | 617, 618 (454-698) |
| Deltas appended to one file with `O_DSYNC`: 2.4 ms against 4.3 on an idle disk | 287, 304, 274 (281-309) | 692, 737, 637 (612-739) |
| A latency tolerance of 4% instead of 12% in the router | 242-269 (250-258) | 454-560 (454-591) |

With the 34 MB tail, workers at niceness 19 gave 4,250, 4,672 and 4,173 samples/s, between intervals
of 3,759, 4,253, 4,019 and 3,680 without. That is likely a gain, since the merge's threads compete
with the workers, but it is inside the old range, and niced workers would lose to any other program.

Starting the next merge during the swap was rejected on paper again: the slower half of the
contributions would miss it. The design without a swap is in [commit-point.md](commit-point.md).

## Wrong guess: the network can be tuned

A plain TCP echo against one such server carried 233-291 MB/s each way, whatever the congestion
control, the write size, the send buffer, the segment size, pacing or the number of connections.
Uploads alone reached 348 MB/s, and downloads alone 576. The VM's tunnels and the host's work for
them took about three of its eight cores.

So the inbound link binds, and the CPU right behind it. At the unpaced maximum each follower carries
275-320 MB/s, of which 10 are cache blocks and 8 are deltas, and the coordinator carries about half
as many batches. That leaves about 37,000 samples/s for nine servers. 40,000 in float32 needs faster
links.

Dropping the zeros that a ReLU leaves would halve an upload without loss. It was not built: the
headline is defined at 64 KiB a sample, and bfloat16 already halves both directions at no measurable
cost in accuracy.

## The final runs

All on `2081358` and one cluster, with a full cache. Every attempt is listed.

| Attempt | Highest rate with p99 under 500 ms | Unpaced samples/s | |
|---|---|---|---|
| 1 | 30,000, at 490-494 | 33,234; 32,810; 25,554 | The coordinator's VM was among the slowest: merges took 14-17 ms, and the followers waited 340 ms for a commit. Synced writes took 10 ms on most VMs. |
| 2 | | 23,000-25,700 | Void. A script's mistake started 1,000 clients, and a leftover fault script killed 4 servers. There was no violation. |
| 3 | 30,000, at 479-485 | 37,905; 32,322; 35,283 | Another coordinator. One follower's fsync took 65-78 ms, and it kept a third of its share. |
| 4 | | | Void. Two VMs had been replaced, and started too late. |
| 5 | 34,000, at 476-544 | 36,258; 35,367; 36,117 | With the two replacements. |

In attempt 5, two intervals paced at 32,000 came straight after unpaced ones. The clients made up for
lost time and reached 34,500 samples/s, at a p99 of 563 and 595 ms, so they do not count for 32,000.

Attempt 1 shows a gap: nothing moves the role off a slow coordinator. Its own steps are the fastest in
the cluster, so the router sees no fault. Handing the role to the server with the shortest compute
time was not built.

A repeat of the large tail on this commit was void too: some load machines started late. With fewer
clients it gave 3,300-3,700 samples/s, and 3,297 with one slow server, during which the coordinator
sent 35 MB/s and so kept relaying.
