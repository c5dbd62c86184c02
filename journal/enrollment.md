# Enrollment at scale

The goals: 600 clinics enrol in under a minute, and 10,000 enrolled clients do not slow a commit.
All runs are `python -m experiments.enrollment` on one shared 32-core AMD EPYC machine, whose load
average ranged from 20 to 170, so only alternated pairs are comparable.

## Joining

One invitation request commits all names, and joins share rounds like steps do. From one process,
600 joins took 27 and 40 s. The guess was the client's eight fsyncs. The profile showed that process
bound by CPU, mostly in TLS handshakes, and led to the livelock in
[client-failover.md](client-failover.md). From four processes they took 6.6 and 7.8 s.

## Commit latency

Median one-row step in milliseconds, alternated with a cluster that has one client:

| Run | Load average | 10,000 clients | Control | While their first cache blocks replicate |
|---|---|---|---|---|
| 1 | about 35 | not measured | 64-70 | 177-197 |
| 2 | about 140 | 71-84 | 56-68 | 240-249 |
| 3 | about 30 | 50-55 | 41-50 | 127 |

Run 1 looked like a commit three times slower. It was the cache: each new client's first step adds a
block, and the benchmark timed steps while 10,000 of them were being synced. It now waits for them.

What remains is about 20%. A delta holds changed entries only, so the commit's size does not grow.
A py-spy profile of run 2 pointed at the cache's periodic scans over all clients, which share the
node's event loop: 7 to 8% of a core in `NodeCache._update_workers` and 2 to 3% in listing block
files. Each worker also polls every client's demand.

## Cheaper periodic passes

The node's pass now keeps the few recent clients instead of the many absent ones, and sums counts
that it updates on a change. With 10,000 clients, three alternated runs of the pass alone took
1.44, 2.41 and 3.56 ms of CPU before, and 0.50, 0.40 and 0.56 ms after. A worker now polls only
the clients for which it holds rows; that was not timed by itself.

The step did not gain measurably. In run 4, at a load average of 11 to 25, it took 50-57 ms against
the control's 46-47 ms, and 137 ms while the first blocks replicated. So about 15% remains
unexplained. Still linear in the client count are the copy of the ledger in each version and, in
each round with a cache command, `update_cache` and the comparison of the two cache listings.

## No scans in a commit

The cache now takes the changed clients from the deltas, and applies the quota to all clients only
when the registry changes (1.1-2.3 ms a merge before, 0.005 after). The benchmark now alternates the
two clusters step by step, which removes most of the noise. One run each, in milliseconds:

| Code | 10,000 clients | Control | While their first cache blocks replicate |
|---|---|---|---|
| Before | 43.6, 42.1, 44.8 | 39.1, 39.5, 41.9 | 179 |
| Without the scans (`d86086b`) | 44.6, 41.2, 41.7 | 40.7, 38.3, 38.5 | 76 |
| With `gc=False` on the tables' entries (`41dd812`) | 39.5, 40.6, 41.3 | 38.1, 39.2, 40.8 | 71 |

Removing the scans hardly moved the median, since few steps meet one. Every step meets the ledger's
copy. With cold caches, copying 10,000 entries took 0.2 ms, freeing the old table 0.2 ms, and each
pass of the garbage collector over the new one 0.3 ms; a step pays that on the coordinator and again
on a follower. A table of untracked entries is skipped by the collector. The remaining 1 ms would
need a persistent map in place of a `dict`, which was not built.
