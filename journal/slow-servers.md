# Slow servers

## Problem

In 0.3.0, a slowed coordinator cut nine servers from 20,000 to 9,100 samples/s, and kept its role:
only silence caused an election. T5 asks for the rate and its p99 within 10 s.

## What to measure

Only the last option was built. The others were rejected by reasoning.

| Signal | Verdict |
|---|---|
| The round's duration against its own past | More load lengthens a round too, and a coordinator that was always slow has no better past. |
| How soon each follower acknowledges | The coordinator is in every sample, and has none of its own. |
| The time of a merge against that of an apply | Different work. |
| **Round trips, write times and compute times, each against the median server's** | Every server has all three, whatever its role, so they also name a slow follower. |

A server's round trip is the one that completes a majority, among those that its peers report, so one
bad observer accuses nobody. Write and compute times are the server's own reports. Compute time must
double both per row and per step, because batch sizes alone can double either. The ratio of 2 is above
the 1.6 by which equal virtual machines differed.

## The handover

The successor raises the epoch, as after a failure. That voids at most one proposal, whose
contributions are sent again, so it needs no new message and nothing from the slow server.

If the role itself makes a server slow, it would move every 3 s. Remembering each former coordinator's
times would still visit all servers. The delay is multiplied by 4 instead, and in the scripted scenario
the role moves after 3, 12 and 45 s, and not again within 120 s.

## Runs with real processes

Three servers of one worker and nine clients, on a 32-core virtual machine with a load average of 120
to 170 from other jobs. The coordinator was slowed. These runs show that the mechanism works; their
latencies say nothing about an idle machine. In each, the steps acknowledged equalled those applied.

| Fault | Handover after | Steps/s before, and in the next intervals of 5 s |
|---|---|---|
| Link capped at 100 Mbit/s with `tc tbf` | 6.9 s | 22; 14, 16, 19 |
| All processes on one core, with six busy loops | 3.7 s | 16; 6, 12, 18 |
| 300 ms added to each fsync of the node and etcd, with `strace` | 10.2 s | 40; 5, 14, 34 |
| The same, after the changes below, two runs | 3.9 and 4.5 s | 54; 19, 45, 53 and 56; 20, 52, 51 |

With the slow CPU, single steps took 5 s until the third interval.

**The first version found a slow disk late.** Every swap waits for the disk of etcd's leader, which is
the coordinator's. Rounds then take over a second, and a window of 2 s has fewer than the three writes
that a median needed. The scripted tests had missed it, because their swaps are instant. The last three
writes now always count. The successor also takes etcd's leadership as soon as the disk is found slow,
so that its own swap does not wait for it. The two changes were not timed separately.

A write's time first included its wait for earlier writes, so one long snapshot made several slow
samples. It now starts when the previous write ends.

## Limits

A cap on bandwidth shows only while it builds a queue. After the handover, the capped server was no
longer named, and it could be chosen again later. A cap that delays no small packet, such as one with
fair queueing, is not detected at all.

## The failure timeout

One value sets the nodes' timeouts, etcd's election timeout and the clients' silence limit, since
raising one alone leaves the others to fail over. Five servers ran behind TCP proxies that delayed every
connection, on the same busy machine. With a round trip of 20 ms and the default, and with 200 ms and
2 s, the coordinator kept its role under 45 s of load, and no server was named at the end. The timeouts
of single calls, 0.5 s and more, do not scale, and longer round trips were not tried.
