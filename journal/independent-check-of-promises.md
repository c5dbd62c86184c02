# An independent check of the promises, before 0.4.0

The project's tests and its history checker share an author with the server, so they can share its
mistakes. This check was made by models that did not read the source, the tests or the benchmarks,
and did not use `cutlayer bench`. They worked from the requirements, the public interface and
`docs/`. The harness is not in the repository.

No history violated P1 to P4, P8 or P9, on one machine or on seven. The whole check last ran on the
source of `89962ce`; after one more fix, `837d521`, only loopback fault runs were repeated. Three
privacy bugs were fixed (findings 1, 2 and 10), and probably a stall (finding 9). Some timing targets
were missed, and a toy task forgets more than T9 allows.

## Method

The tail has one weight per (client, batch) and a loss that is linear in them. With `rule = "sum"`,
a learning rate of 1 and no local steps, an export counts how often each batch was applied. Each
gradient echoes random values from every row that was sent, and shows every client's count in the
weights that computed it. The outputs are always 0, so replay adds no gradient and stays on, except
with one server.

That *small* tail has deltas of 0.4 MB, which are never relayed. The *large* one has 3.2 MB: every
batch also adds an integer pattern to 700,001 more weights. Each gradient reports how many of them
disagree with the counts, so a misplaced piece of a delta would show in the next reply.

Client processes record every send and reply. Most use the library: with and without `step_id`, with
short timeouts, killed and restarted, leaving, absent, or joining during a fault. Others speak HTTP:
one step to three servers at once, two payloads under one step ID, an abandoned request with its
resend, and old steps. After a certain refusal a client moves to another batch, so a refused batch
that was applied shows in the export. The tail is exported throughout.

| Setting | Clients | Faults |
|---|---|---|
| Loopback; 1, 3 and 5 servers | 16. One uses a proxy that drops connections, one is suspended, one restarts on an old state directory. | The largest minority, with the coordinator: kill, pause, wipe, restore from a copy, overwrite in place, corrupt files. A majority: pause, kill, kill during recovery, stale servers with a wiped one. One server: SIGTERM, kill its children, kill its node while the children are paused. 35 s of overlapping pauses and kills. |
| 7 network namespaces; 5 servers | 28, one of them pinned to each server | Seven partitions, kills, a pause and a wipe |
| 7 virtual machines; 5 servers | 28 or 29, likewise | [Below](#separate-machines) |

To test the checker, each history is altered in eight ways: a batch applied twice, a lost batch, a
refused batch applied, a lower version, older weights, one version with two sets of weights, and a
reply marked as a wrong gradient or as mixed weights. Histories with partitions also get an
acknowledgement from the minority. The checker reported every one in every history.

## Counts

One machine is a shared one with 32 AMD EPYC cores, of which the check used 5, at a load average of
13 to 41. A send without an outcome belongs to a client that was killed.

| Commit | Setting | Tail | Sends | Acknowledged | Of those, duplicates | Refused | Unknown | Batches applied | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 837d521 | Loopback, 3 | Small | 4,240 | 3,495 | 543 | 479 | 247 | 3,164 | 0 |
| 837d521 | Loopback, 5 | Small | 4,628 | 3,876 | 583 | 467 | 262 | 3,516 | 0 |
| 837d521 | Loopback, 5 | Large | 3,512 | 2,793 | 500 | 397 | 293 | 2,536 | 0 |
| 89962ce | Loopback, 1 server | Small | 3,621 | 2,534 | 538 | 927 | 146 | 2,150 | 0 |
| 89962ce | Loopback, 3 | Small | 7,462 | 6,292 | 972 | 813 | 338 | 5,637 | 0 |
| 89962ce | Loopback, 5 | Small | 9,030 | 7,672 | 1,067 | 930 | 405 | 6,952 | 0 |
| 89962ce | Loopback, 5 | Large | 6,668 | 5,374 | 816 | 897 | 360 | 4,884 | 0 |
| 89962ce | Namespaces | Small | 6,495 | 5,275 | 656 | 807 | 318 | 4,825 | 0 |
| 89962ce | Namespaces | Large | 3,949 | 2,891 | 424 | 695 | 252 | 2,656 | 0 |
| 89962ce | Machines | Small | 10,902 | 9,148 | 1,048 | 1,108 | 528 | 8,439 | 0 |
| 89962ce | Machines | Large | 6,175 | 4,754 | 706 | 760 | 509 | 4,376 | 0 |
| 6ceacac | Machines | Small | 22,521 | 18,633 | 2,149 | 2,524 | 1,110 | 17,108 | 0 |
| 6ceacac | Machines | Large | 13,409 | 10,035 | 1,580 | 1,965 | 1,079 | 9,144 | 0 |

The runs on `837d521` were cut to 3 minutes, and injected 10 or 11 of the 19 faults each. Their slowest
failover step took 1.1 to 1.9 s.

Earlier loopback runs applied 13,000 to 18,000 batches each, on `bd52a73`, `11b76fc`, `a743f0a`,
`b7b9e0b` and `5eb7dee`, and all six settings applied 29,235 on `2081358`. Only the first had
violations (finding 2). Two runs on `909b4f5` were lost when the machine's disk filled, and a third
to a bug in the harness. On `89962ce` the erasure check ran twice, because the harness first gave two
servers one port.

## Separate machines

Five servers and two client machines had 2 AMD EPYC cores each, and a tunnelled network. A small and a
large cluster ran on them at once, so every fault hit both, and the servers' CPUs were 68 to 100% busy
at the end. A power loss drops unsynced writes. Clients joined during four or five faults and left during
three. The run took 8 minutes on `6ceacac` and 4 on `89962ce`; each cell is small tail / large tail.

| Fault | Measure, s | 6ceacac | 89962ce |
|---|---|---|---|
| Power loss of two servers, twice | Slowest step | 1.1 / 2.7 | 1.5 / 3.2 |
| Two cut off from the other servers; clients reach all | | 0.9 / 1.6 | 1.4 / 2.0 |
| Two cannot send to the others | | 1.1 / 1.7 | 1.3 / 2.1 |
| Two cannot hear the others | | 1.2 / 1.9 | 1.7 / 2.3 |
| Two cut off from servers and clients | | 1.9 / 2.6 | 1.5 / 2.3 |
| The coordinator reaches one peer | | 0.9 / 2.5 | Not run |
| Two paused | | 0.8 / 1.8 | 1.2 / 2.1 |
| Two disks at 20 operations a second | | 0.8 / 2.5 | 1.6 / 1.7 |
| A machine destroyed, and replaced with an empty disk | | 1.1 / 1.6 | 0.9 / 2.2 |
| Power loss of all; on 6ceacac again with every disk at 100 operations a second | Last client resumes, from the processes' start | 5.9 / 6.7 | 5.8 / 6.9 |
| A three-way split, for 50 s and for 10 s | Last client resumes | 2.6 / 3.1 | 1.9 / 3.1 |
| Any partition | Slowest HTTP error | 1.1 / 0.8 | 0.9 / 0.9 |
| The return of a minority or the end of a partition | Slowest step | 2.2 / 3.1 | 3.1 / 5.0 |
| Whole run | Median step | 0.2 / 0.6 | 0.2 / 0.6 |

In one more partition on `6ceacac`, half of the clients reached only the minority; they were refused until it ended.

## Promises

| | Promise | Evidence on `89962ce` |
|---|---|---|
| P1 | A batch applies at most once | Every count is 0 or 1, with one payload per step ID. |
| P2 | An acknowledged batch survives | It is in every later export, and the ledger equals the weights. Copied and wiped majorities refuse batches. |
| P3 | The gradient is for the activations sent | Every echo is exact. That includes 1,091 batches of 64 KiB rows on one worker: fragmented, pipelined, truncated first, read slowly, abandoned, or from a tensor that the caller reuses. `sum` and `mean` match a local backward pass, with BatchNorm, replay and a custom loss among the cases. |
| P4 | Versions never go backward | The weights of each reply hold every step of the last version that its client saw. The number rises across `restore` and `recover`. |
| P5 | Private data stays private | Wrong roles get 403, no error names another client, and 12 kinds of malformed request put none of their bytes into the log. |
| P6 | Joins during training | Joins during faults, and 37 at once into a full cache. One that starts without a majority completes when it returns. |
| P7, T10 | Erasure | On loopback, a leave with a minority off takes 0.6 to 1.2 s. None returns without a majority. No rows stay listed, and later steps are refused. With 52 to 61 MB of blocks queued on each server, no marker is on a disk; after every client has left, no cache file is. Markers left all process memory within 34 s. |
| P8, T6 | Refusal without a majority | No minority acknowledged anything, no refused batch was applied and no call hung. See finding 4. |
| P9 | No mixed versions | All observed weights form one chain, a version has one digest, and the large tail always agrees with its counts. |
| P10 | A bounded, fair cache | Under a 4 MiB budget, an absent and a busy client keep equal shares. An absent client's listed rows survive every fault. |
| P11 | No forgetting | See finding 3. |
| P12, T7 | Bad links cost only their owners | Stalled uploads delay no step past 2 s. 32 rows pass at 2 Mbit/s. 200 resends within 1.9 to 2.2 s are duplicates or get 503. |
| P13 | No batch corrupts the tail | 26 invalid batches, bodies and step IDs change no weight. Extreme valid batches leave it finite. |
| P14 | No growth | Descriptors and version files stay bounded. See finding 6 for memory. |
| T5 | Failover within 2 s | Slowest step 0.7 to 1.0 s on loopback, except the stall of finding 9. See also finding 4. |
| Docs | Commands and lifecycle | `init`, `server`, `up`, `invite`, `join`, `status`, `export`, `suspend`, `leave`, `backup`, `restore`, `trust-disk` and `recover` work as written. Ctrl-C, SIGTERM and SIGKILL leave no process. Forked workers draw different dropout masks. |

## Findings

1. **A departed client's activations stayed in memory (P7; fixed).** The check sends rows that are a
   pattern of 0 and 1, and searches every server process for it as float32 and as int8. On `909b4f5`,
   20 to 60 s after a leave, idle servers still held all 10,475 float32 matches, about 10 MB, and
   24,942 of 26,894 int8 ones. Servers now replace their workers after a leave. The search does not
   cover keys.
2. **An error named another client (P5; fixed).** On `bd52a73`, when a duplicate voided a
   contribution, other callers were told `step 80 of client 'c6' is a duplicate`.
3. **Replay reduces forgetting on a toy task, but not to T9's bounds.** A perceptron tail learns
   classes 0 and 1 from one client for 200 steps, then classes 2 and 3 from another for 400. With
   replay, the first client's accuracy is also lower before the second joins. That looked like a
   regression, but an older commit has it too. Nearly all of those errors name a class that the
   client never sent: with replay, its accuracy between its own two stays at 96 to 99%.

   | Commit, runs | Replay | Accuracy before, % | Points lost |
   |---|---|---|---|
   | 2081358, 7 | On | 72 to 98 | 1 to 21 |
   | 2081358, 7 | Off | 94 to 99 | 34 to 69 |
   | b7b9e0b, 6 | On | 59 to 98 | 2 to 22 |
   | b7b9e0b, 6 | Off | 98 to 99 | 14 to 51 |

4. **T5 and T6 are missed on busy two-core servers.** With the large tail, a minority fault delayed a
   step by up to 3.2 s, and by 3.6 s in namespaces, where ten servers shared 5 cores and the small tail
   reached 2.1 s. After all servers restart, the last client resumes
   after up to 6.9 s, and 16 s in namespaces. On the machines, a process needs 2 to 5 s to listen.
   The return of two servers cost more than their loss: up to 3.1 s with the small tail and 5.0 s with
   the large. Whether that is the stall of finding 9 is not known.
5. **A slow server that restarts under load can stay behind.** On `6ceacac`, one restart in 26 on the
   virtual machines took 13.9 s to listen instead of 2 to 5; the cause is not known. That server then
   trailed by 3 to 5 versions for 5 s, while `status` called it unreachable, and became available
   when a partition stopped the commits. On `b194cd6`, with the large tail, a restarted server that
   may run 100, 50, 30 or 20% of the time was available after 0.6, 1.1, 11.7 and over 42 s.
6. **Memory rises for some minutes.** With the large tail and no server fault, on `6ceacac`, five
   servers' resident memory rose by 9 to 19% from version 283 to 4,784, and by up to 2% more until
   9,161. After the loopback faults one large-tail server had 1,148 MiB instead of 775, probably
   because a replaced worker shares no pages with its node.
7. **The docs had gaps (fixed).** `cross_entropy` adds the client's log label counts to the logits,
   which first looked like a P3 violation of 5 to 17%. Under `muon`, an idle replica's weights are
   not the committed ones.
8. **Messages misled on `11b76fc`, and were not checked again.** After a rollback of all disks, a
   client is rightly refused, but was told that the servers have no majority or are not ready.
   Without a majority, `status` showed a running server as down.
9. **One healthy server's steps stalled until the next failover (probably fixed).** Seen once, on `89962ce`,
   with the large tail and 5 servers. Two servers restarted together and raised the epoch twice in
   0.25 s, with the same coordinator before and after. Steps sent to a third server then got no answer
   for 3.3 s, while the others committed about 40 versions; three library clients waited up to 3.9 s.
   The next planned fault killed the coordinator, the new one rejected that server's contribution for a
   duplicate, and every step completed. So it is not known whether the stall would have ended by
   itself. 60 more such restarts did not reproduce it. `837d521` fixes a resend that overflowed a queue
   and dropped a contribution, which fits the stall; without a reproduction, this check cannot confirm it.
10. **Malformed requests put activations into the log (P5; fixed).** This check had missed it, and
    gained a case once it was known: a `Content-Length` that understates the body, and 11 other
    requests. Their marker was in 16 log lines on `2081358`, and in none on `89962ce`.

## Not checked

- 9 servers, and `replace-server` with a new address.
- Timing at peak load, and T7's bound on p99: the load was 20 to 45 batches a second.
- Growth over hours, and accuracy against a sequential tail.
- That erased keys are unrecoverable, and what the clinic commands send.
- The counting histories under `muon` or with local steps, which make counts inexact.
- A state of over 8 MiB, whose merges run in threads.
