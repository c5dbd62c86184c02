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

## A relay or shards

Not built. Of the 41 ms, putting 8 copies on the wire is about 14, the round trip about 20 and the
fsync 10. A relay would save about 9 ms of the first and add a one-way trip of about 10. For a large
tail the estimate is the opposite, and sharding is the next step there.

## A large tail

The ResNet-18 example has 34 MB of weights. Its compute ceiling, from the workers' own compute times,
is about 6,400 samples/s.

| | Unpaced samples/s | p50 | Resets |
|---|---|---|---|
| First run | 2,172 | 5.7 s | 8: nodes stalled past the 0.6 s failure timeout |
| Timeouts scaled with the state, 4 merge threads, rebase off the event loop, fewer clients on the coordinator | 3,337 | 3.8 s | 0 |

That is 52% of the ceiling against an aim of 80%. The four changes were not timed apart. A round
still takes over a second, so the clients mostly wait. Scaling the machine's clock, instead of each
timeout, kept the state machines unchanged.

Workers had 128 MiB of gradient slots, which is 4 steps of this tail. That was raised to 1 GiB
before the first run; pages are touched only when used.

## Measurements that went wrong

- The runs with replay off, here and in commit-point.md and load-balancing.md, used builds with the
  generated kernels that were later removed (tail-compute.md), except the first bfloat16 row. Their
  comparisons are between like builds, but 33,000 samples/s is not a figure of the present code.
- A 100-machine rehearsal shared the network during one full run: 9 servers fell from 31,000 to 26,000
  samples/s when it began, and 5 servers rose from 17,500 to 22,000 when it ended. The run on 9 servers
  was repeated. The one on 5 was not, and 1 and 3 servers were not measured.
- One run never started. Clients of the previous run were still retrying, and presented their
  receipts to a cluster restarted from empty disks, which raised its alarm as designed.
- Failover at peak first showed steps of 4.9 s, most of them just after a server returned with cold
  workers. A warm-up pass and a slow start of 10 s, added together, removed that peak (1.6 s after
  a lone server's return). With four of nine down the slowest steps still take 3.1-3.3 s.
