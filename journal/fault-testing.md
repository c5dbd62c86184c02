# Fault testing from the clients' side

## The problem

A ledger that says "step 7 was applied once" proves nothing about the weights: the update can be
lost while the entry survives, or be summed twice under one entry. A version number proves nothing
either, and the client library discards a reply whose number goes backward, so a check on numbers
alone can never fail. The checker had to see the weights, on the real server, with no test switches
in it. Bugs that the simulation and the disk tests found are in [etcd](etcd.md) and
[disk loss](disk-loss.md).

## The counting tail

| Option | Verdict |
|---|---|
| One weight per (client, step) | An hour at 10 steps a second needs 36,000 weights a client, and every commit writes them all. |
| A ring of 64 counters a client, by step ID | The library chooses the step ID after a crash, so the sender does not know its counter. A refused batch and its replacement would share one. |
| **A ring by batch number** | Each payload has its own counter within 64 batches: 1 if acknowledged, 0 if refused, 0 or 1 if unknown. 256 KiB for 1,024 clients. |

A ring could hide a loss and a duplicate that hit the same counter. Every gradient closes that gap:
it shows the client's own total, which must equal the step ID minus one.

Recording all 1,024 totals of each gradient would be 4 KiB a step. The client instead compares them
with the previous gradient's at once, and records its own count, the sum and one random other row.
The checker bounds those without clocks: a step is in the version that its reply names, and in no
version that its client had seen before sending it.

Replay would also move the counters. The marker that makes a sample count is 2^-10 beside a 1 in the
same channel, which the cache's int8 rounds to 0. So the same check runs with replay on.

## Injecting faults

- **Partitions.** A proxy cannot stand between servers, because they dial advertised addresses. The
  benchmark restarts itself in a user and network namespace, and routes between one namespace a
  server. `ip rule ... blackhole` would save the dependency on nftables, but it reports an error to a
  local sender, so it cannot silence the clients' path.
- **Slow links.** The test kernel has no netem, so a proxy adds the delay and the rate limit.
- **Crash points.** The commit state machine takes events and returns actions, so a wrapper around
  five of its methods, `os.replace` and `os.fsync` reaches every stage. Drawing points at random
  covered them slowly, at about 10 s a fault; the least used one is now taken, and one run of 48
  faults reached all 18 merge points and all 6 recovery points.
- **Client crashes** cancel the call and reopen the state directory in the same process.
  `tests/cli/clinic/test_training.py` kills a real one.

## Does the checker see bugs?

`python -m experiments.faults.planted_bugs`; 10 s each, and 90 s for the last.

| Planted in a copy of the server | Violations |
|---|---|
| Nothing | 0 |
| A resent last step trains again | P1 523, P9 1,171 |
| No claims, and no ledger check at the merge | P1 827, P9 1,772 |
| No check of the payload's digest | P1 5, P2 196, P3 94, P9 8 |
| Steps are acknowledged before their commit | P1 15, P2 169, P4 252, P9 9 |
| A contribution lists all its steps but holds only the last gradient | P2 524, P4 4,032, P9 12 |
| Duplicates use stale weights | P2 49, P4 147 |
| Gradient rows are reversed | P3 846 |
| An unknown outcome is reported as "not applied" | P1 38 |

The last one shows only because faulty clients drop a refused batch and send another. A client that
resends it cannot tell the two errors apart.

The first version of the early acknowledgement also covered joins, and the benchmark failed before
it started. One planted history in the unit tests was not caught, rightly: a reply may name a later
version than the one that committed the step, so the count that it showed was possible.

## What the real runs found

No run lost or repeated a batch. Besides those in `docs/guarantees.md`, there were 22 faults on three
servers, 68 on five, and a 30-minute soak with 116, all before replay existed.

| Finding | How it was found | Outcome |
|---|---|---|
| Workers logged a traceback when a connection died before its request was handled: `getpeercert` raises then. | Counting the distinct log lines of fault runs: 82 tracebacks in 10 minutes. | Fixed; the request counts as anonymous. |
| When two servers lost only each other, a step took 2.1-2.6 s. The node without the coordinator held requests for the whole failover grace period, although no failover was coming. | `partition-pair`. | Fixed: it refuses after 0.3 s when its peers have a coordinator. 0.3-1.4 s since. |
| After a majority is killed, training resumes 4.2 s after the restart on an idle machine and up to 8.2 s on a busy one. After a pause it takes 1.2 s. | `experiments.faults.refusal`. | Open. Most of it is process start-up. |
| A killed server stayed unhealthy for 74 s, until the load ended. | The recovery time that each fault records. | A bug in the benchmark; see below. |
| uvloop logs an error for a TLS read or handshake that ends after its connection was dropped. | Output of the reconnect storm. | Harmless. Load processes filter it. |
| With one worker paused, one step took 2.03 s. The other such faults cost 0.3-1.4 s. | `pause-child` on five servers, with client faults on. | Not explained. A client fault may have hit the same step. |

### A wrong guess: election starvation

The 74 s fitted a theory. A starting node must raise the epoch with a swap that compares the version
number too, so under back-to-back commits it could lose for ever. But 62 more kills, 27 of them at
full load, all recovered within 7.4 s. When it happened again with the logs kept, the server was
exiting with "Address already in use". That machine's ephemeral ports began at 16384, not 32768, and an
outgoing connection had taken the dead server's port until the load closed it. The port allocator now
reads the range from the kernel, and a slow recovery records the status's warnings.

## Measuring a 5% effect

- The first comparison put 500 stalled connections at 88% of the quiet throughput. The interval
  included opening them: 375 handshakes and 150 full batches. Quiet intervals also ranged from
  3,553 to 4,689 samples/s. Opening them beforehand, and comparing each interval with its two
  neighbors, gave 102% (95-108). So the figure is the cost of holding the connections.
- The client that sends to every server gave 95% (95-98) in 4 runs, though it added under 1% of the
  work. Twelve more runs gave 101% (93-115). A single interval is good to about 10%.
- The slow client finished no step in most 20 s intervals, since one takes 17 s plus the queue. Its
  intervals are now 45 s.

## The one-second storm

With 200 others at 2,000 samples/s on six cores that carry about 4,900, 200 resends within a second
raise the others' p99 from 172 ms by a factor of 5.1 (3.6-7.1). An earlier run gave 141 to 557 ms.
The storm is over a second of the cluster's work, and batches are served in order of arrival.

Tried, and not kept: the first batch on a new connection takes its turn 2 s late. With the storm and
the others on one load core each, the factor was 3.3 (2.4-6.1) without it and 6.2 (1.1-8.9) with it.
That proves nothing: one core could not carry the other clients, whose quiet p99 was already over
300 ms. The idea would also delay every step that fails over. It needs a larger load machine to judge.

### At full size

`cutlayer bench --reconnect-storm` spreads the storm over many machines. On nine servers of 8 vCPUs,
with 400 others at 20,000 samples/s and 40 load machines, the unchanged server (30a5fea) met the
target. That points to saturation as the cause on one machine: 6,400 samples are 2.2 s of its spare
capacity, and about 0.4 s of that of nine servers. Handshakes were not profiled separately.

A second form of the deferral was built (662b6eb) and reverted (b41b727). A connection's first batch
yielded for up to 3 s, but only if its client's last step was over 3 s old, which spares a failover.

| Three storms each, on nine servers | Quiet p99, ms | During the storm |
|---|---|---|
| Order of arrival | 337 (337-338) | 126% (122-126) |
| With the deferral | 327 (315-343) | 124% (111-127) |

It does not help three servers on 6 cores either: 441% (424-606) of 249 ms with it, and 422% (404-658)
of 145 ms without it, in one run each on 2081358, the first under more outside load. So the order of the
compute queue is not what delays the others there. An untested guess: once the storm fills every core,
the uploads, the nodes and etcd wait for CPU time. Three earlier comparisons, one with a tail that
sleeps instead of computing, were useless: other jobs moved the quiet p99 between 0.3 and 5 s.

## The load generator

- Batches are windows into one random pool, so making one copies nothing. In a profile of a load
  process, making and inspecting batches took about 5% of its time, and TLS, sockets and safetensors
  most of the rest.
- One pacer a process hands out time slots, and busy clients push the others' slots back. Fixed
  per-client rates cannot meet a total, because a busy client's rate depends on the latency. The
  push-back acts one cycle late: a test without a warm-up measured 214 samples/s for 200.
- A fault's "slowest step" covers the time until recovery. With `--fault-interval 0.5`, a step that
  ran on into the next outage was charged to a harmless fault, as 8-15 s.

## The soak

Disk, descriptors and restart time were level. Resident memory of the server that is never killed
rose 40 MiB in the first minute, which looked like a leak, and slowed from there. Over the hour its
node grew from 377 to 425 MiB and then stayed at 425; the workers grew from 362 to 369. The allocator
is tuned to keep freed memory, so a rising high-water mark is the likely cause, but that was not
verified. The soak ran commit 89fece9.
