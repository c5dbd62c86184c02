# The commit point

## Question

Each version costs a compare-and-swap in etcd after the majority's fsync. The alternative treats
the fsync itself as the commit, fenced by an epoch that etcd only grants.

## What was measured

The safe form of the alternative needs a promise phase at each new epoch, recovery of the highest
accepted candidate, and a new rule for lost disks. Before building that, its best case was
measured: a throwaway patch that skips the swap and nothing else. It is unsafe, and does strictly
less work than the safe form would.

9 servers of 8 cores, 40 load machines, 400 clients, replay off, 33,000 samples/s, alternated:

| | p50 ms | p99 ms |
|---|---|---|
| Swap per version | 224, 218, 224 | 404, 391, 397 |
| No swap (upper bound) | 211, 233 | 422, 439 |

The third run without the swap was not collected.

## Why it gains nothing

The swap takes 12-17 ms of a round of 70-90. Nodes cut their next contribution when a proposal
arrives, and it travels to the coordinator during the swap. Without the swap the next merge starts
sooner, more contributions miss it, and those wait a whole round.

Overlapping the next merge with the swap was rejected on paper for the same reason: it shortens the
wait for the cut by about 6 ms and makes more contributions late.

## Decision

The swap stays. The safe epoch-fenced design was not built, so it has not been through the
simulation or the checker.
