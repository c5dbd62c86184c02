# The commit point

## Question

Each version costs a compare-and-swap in etcd after the majority's fsync, 13 ms of a round of about
80 on 9 loaded servers. The alternative treats the fsync itself as the commit, fenced by an epoch
that etcd only grants. It is commit 20c9467, which f7ced3e reverts.

## A first, misleading measurement

A throwaway patch skipped the swap and nothing else. It was unsafe, and was taken for an upper bound.
9 servers of 8 cores, 40 load machines, 400 clients, replay off, 33,000 samples/s, alternated:

| | p50 ms | p99 ms |
|---|---|---|
| Swap per version | 224, 218, 224 | 404, 391, 397 |
| No swap | 211, 233 (a third run was not collected) | 422, 439 |

Nodes cut their next contribution when a proposal arrives, and it travels during the swap. Without
the swap the next merge started sooner, more contributions missed it, and those waited a whole round.
Overlapping the next merge with the swap was rejected on paper for the same reason.

The wrong guess was that this bounds the safe design. It bounds only that schedule.

## The fenced design

| Part | Rule |
|---|---|
| Commit | A majority acknowledges a candidate in its epoch. Acknowledgements go to all nodes, so no follower waits for the coordinator to announce the commit. |
| Record | The latest epoch, the process that holds it, and the version at which the last epoch *opened*. |
| Promise | A voting node's heartbeat, which carries its record and its last accepted candidate. It costs no fsync, because a starting node reads the record before it votes. |
| Recovery | A new coordinator takes the latest version or candidate among a majority's promises, copies a candidate to a majority again, and opens its epoch there with one swap. |
| Lost disk | The node raises the epoch, waits until a later epoch has opened without it, and fsyncs that version. An intact restart raises no epoch. |
| Detecting a loss | The *tip*: an empty file, named after the last write and its own creation time. It is renamed before each write's directory sync, so it adds no fsync. |
| Read | A swap of the record for itself, and then the coordinator's latest proposed number. The committed number is too low, as a follower may see the majority first. |
| Schedule | After a commit, the merge waits for the nodes of the last two rounds, for at most a quarter of the time that the commit took. Other limits were not timed. |

It adds 506 lines of source and removes 181.

The tip is the real price. With the swap, etcd names the latest version, so no node has to know
whether its versions are complete. Here a node that has lost a write and does not know it makes a
false promise.

## Simulation and checker

The simulation counts a version as committed once a majority has *sent* acknowledgements, even if no
node receives them. It has two more checks: a new epoch includes every commit, and a node that
votes again holds what it acknowledged. One assumption is weaker: a restored copy arrives without a
valid tip, which a test of the real store covers.

**50,000 schedules, none failed** (1.4 million commits, 211,000 epochs). Every client trained again
within a median of 0.4 simulated seconds, a p99 of 1.65 and a maximum of 3.95. `cutlayer bench --servers 3
--workers 1 --faults` found no violation in 71,098 acknowledged steps and 30 faults, and the fault
tests passed. These ran before the last rebases, which merged the wait for contributions with a
similar one; the commit and simulation tests were repeated after that merge.

All 12 planted bugs were still caught, and 14 new ones. Counts are schedules in 1,000:

| Rule | Planted bugs |
|---|---|
| Promise | acknowledge after a promise 18; forget promises at a restart 7; count a promise of another epoch 11; count that of a lost disk 2 |
| Recovery | from a minority 32; without the accepted candidate 239; without copying it 160; drop candidates when an epoch is granted 198 |
| Lost disk | vote before the raised epoch opens 26; trust a copy 18; trust a damaged disk 10; a snapshot lowers the tip 5 |
| Read | from a deposed coordinator 5; without the latest proposal 28 |

The first version passed 2,000 schedules at once, which proved little: three of these bugs passed
1,000 too. They needed faults of their own, such as a proposal held back until the next epoch opens.
The stricter simulation then found three real bugs:

| Bug | Fix | With the swap too? |
|---|---|---|
| A recovering node crashed between its snapshot's rename and the directory sync, restarted, saw a valid tip and voted. A power loss would have undone its recovery. | Vote only after a snapshot of this process. | No |
| With more than 228 stored deltas, a node loaded an older version, and so took its intact disk for lost. | Apply each delta as it is loaded. | Yes, as a needless fetch |
| A slow apply kept a lagging node from using the versions that it had fetched (1 of 50,000). | Wait for it for 1 s at most. | Yes |

## Timings

9 servers of 8 vCPUs, 40 load machines, 400 clients, replay on with the cache still filling. Commit
5eb7dee against the same with the fenced design, three alternating runs of 8 s a rate, no violation:

| Samples/s | Swap p50 ms | Fenced p50 ms | Swap p99 ms | Fenced p99 ms |
|---|---|---|---|---|
| 30,000 | 264, 233, 225 | 232, 226, 237 | 516, 449, 433 | 457, 453, 457 |
| 32,000 | 284, 261, 229 | 230, 234, 244 | 531, 472, 425 | 439, 460, 485 |
| 34,000 | 303, 271, 281 | 233, 235, 273 | 547, 467, 530 | 454, 482, 534 |

Unpaced, the swap reached 36,012, 36,916 and 36,278 samples/s, and the fenced design 37,844, 37,030
and 35,336. In the second run at 34,000, a follower's step waited 174 ms for its commit with the
swap, and 131 without. Inbound links and CPU bound the throughput either way.

A lone client on loopback, with batches of 64 (`cutlayer bench --servers 3 --workers 1 --clients 1
--duration 6 --warmup 2`, a busy 32-core AMD EPYC virtual machine), had a p50 of 74, 78 and 79 ms
with the swap and 89, 67 and 75 without. Two earlier pairs gave 97 and 90 against 86 and 84. The
expected gain is below that machine's noise.

## Where the fenced design is weaker

These follow from the code; none was reproduced.

| Failure | Swap | Fenced |
|---|---|---|
| One node's `versions/` alone is rolled back at block level, while the other holders of the last commits are down | Waits for a holder | Loses acknowledged steps; only a client's receipt raises the alarm |
| A single server's `versions/` alone is restored from a copy | Refuses | Continues from the old version, with the same alarm |
| A whole disk is rolled back at block level | Peers remember it to about 1 s | To a few seconds, as etcd writes less often |
| `versions/` is damaged on a majority, and etcd is intact | Recovers from any good copy | Stops until a backup is restored |
| The file system reorders two renames at a power loss | No effect | An intact disk looks lost |
| A replaced machine resumes, and a coordinator is still connected to it | No promise to break | It may promise in its successor's name |
| A read | One swap | Also needs the coordinator, and waits for the version in flight |

Recording the version in etcd every 0.25 s, off the critical path, would limit the first three to that
window. It was not built. In its favour, the fenced design keeps training while etcd is slow or down.

## Decision

The swap stays. The fenced design's median is about 40 ms lower near saturation, but its p99 and
throughput, which are the targets, overlap the swap's range, and it survives fewer disk faults.
Two of its faults stay in the simulation: the late proposal and the coordinator that is deposed unnoticed.
