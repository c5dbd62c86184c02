# The replay cache

Timings are from a 32-core AMD EPYC virtual machine with a load average of 30 to 50.

## Problem

A tail that only sees the clients that are online forgets the others. Keeping every activation would
take over 1 TB, and an absent client's rows cannot be replaced.

## What to store

Prototype results: a simulation on Fashion-MNIST in which 24 clients go absent and 32 join with 3 of
the 10 classes.

| Policy | Points lost: mean, worst client |
|---|---|
| No cache | 64.8, 86.4 |
| One FIFO for all clients | 65.8, 87.6 |
| Recent rows per client, labels only | 4.3, 8.5 |
| Unbounded, labels only | 1.5, 3.8 |
| **128 rows per client, CutMix views with stored outputs** | **-0.1, 0.8** |

Replaying only absent clients lost 61 points before absence was detected, and computing the views
2,000 steps after the client had gone lost 51 for good. So all clients are replayed, and a block's
teacher outputs are computed when it closes, not when its turn on the network comes.

## Admission by row, not by batch

The prototype admitted whole batches of 32 as blocks. With batches of 1 that gives blocks without a
CutMix partner, and with 200 one batch replaces the whole quota. Workers now sample rows into a
buffer per client. Batches of 1, 7, 32 and 200 all fill in 128 rows and refresh 26 to 35 blocks per
20,000 rows (`tests/replay/test_admission.py`).

A client that stops after three rows must still be cached, so a partial block closes when its client
is idle. With a fixed timeout, a slow client with batches of 1 would make 128 blocks of one row. The
timeout is therefore 1 s plus 1 s per listed block, and a client at its quota needs 8 rows.

## Rare positives

14 findings with prevalences from 0.2 to 18%, 5,800 steps of 32 through the real collector, two
seeds. The figures are the share of steps at which the cache lacked a positive.

| Rule | The rarest finding | Any finding |
|---|---|---|
| Uniform rows | 66%, 76% | 100%, 99.7% |
| Latest 2 positives in every block, for prevalence up to 1/32 | 0, 0 | 0.2%, 0.7% |
| **The same up to 1/16** | **0, 0** | **0, 0** |

1/32 was a wrong guess: a finding just above it is left to chance, and about 112 rows miss it 3% of
the time. The cost is oversampling: the 0.2% finding is 6.3% of the cached rows. That does not
change the distillation targets, but it does bias the label term toward positives.

Not built: a higher admission probability for rare rows, which leaves a chance of a miss; and never
evicting the only block with a finding, which with 14 findings and 4 blocks would pin stale blocks.

## Eviction to the row

When the budget binds, the quota is rarely a multiple of 32. Evicting whole blocks would leave a
client with 32 rows of a quota of 59, and with none of a quota of 31; the simulated year reports
that as a planted bug. Rewriting blocks would need every key and a copy to every server at each join.

Instead each row is encrypted by itself, a version lists a prefix of a block, and servers truncate
the file. A view needs its partner, so partners are not random as in the prototype: one view uses
the previous row, and three use rows of the same group of 8. Every prefix then has a view for each
row, and most have all four. The simulated year uses 98% of the budget on its last day.

## No plaintext arena

The alternative was a decrypted copy of the cache in shared memory: as much RAM as the budget, and
one more place to erase. Workers instead read and decrypt the two rows of each view from the page
cache. Warm, a row costs 5.6 µs to read and 2.2 µs to decrypt, and 32 views cost about 2 ms in all,
of which mixing is 0.6 ms. An arena would save about a quarter, which is 0.13 ms a live batch.

| Change | By itself |
|---|---|
| Dequantize with torch's in-place operations instead of numpy's | 210 to 96 µs per 32 rows. A draw, alternating: 2.55, 2.29, 2.73 ms before; 2.06, 2.03, 2.14 after. |
| `torch.addcmul` for the same | 379 µs; rejected |
| `os.pread` instead of a file object | 5.6 to 3.5 µs a row; not worth a second read path |

## Bounded replication

Every block goes to every server. At 40,000 samples/s a 5% admission is 33 MB/s into each, on links
that the batches already fill. Each node paces its blocks to 1/N of the limit, so no server sends or
receives more than the limit, with no coordination. The cost is that an idle server's part goes
unused. The queue is in the node because a limit per worker would waste far more under uneven load.
The node tells its workers what is queued, so they do not compute views that would be dropped.

## Repair

The first version scanned every listed block in each periodic pass, about 14 times a second, on the
event loop that also commits. With 10,000 clients that is 40,000 blocks a scan. It now reviews only
the clients that changed. This was changed on the estimate, not after a measurement.

Verifying all blocks at a start would hold replay back for seconds while joiners train. Existing
files are trusted instead: each row authenticates itself when it is read.

A block is unlisted as lost only when every server has answered. Reading treats only a missing file
and an I/O error as missing: the first version treated any `OSError` so, and a single server that
ran out of descriptors would have unlisted rows that cannot be replaced.

## The cache and the commit loop

The guess was that the cache made up much of the coordinator's 85% of a core. A profile with 9 local
servers and 400 clients gave its Python code 2.7%; the rest is rounds that run back to back. What did
cost, and was removed in `d86086b`:

| Cost | Change |
|---|---|
| Each block began with a read of the commit log: 19 swaps a second, about as many as the rounds. | The commit that listed the previous block is the proof, if it is under 2 s old. A read's result could be that old already. |
| A block's 8 copies left at once, 4.4 MB ahead of the next delta. | They are spread over the block's pacing interval. |
| Scans of all clients | See [enrollment.md](enrollment.md). |

These were timed only together. With 3 servers and 400 clients at 1,750 samples/s, old and new at the
same time on an overloaded machine, the new code committed 731, 582 and 675 rounds against 681, 533
and 621, with the same CPU time in the nodes. The median step was 260, 423 and 279 ms against 276,
443 and 316; p99 was better twice and worse once. What remains is the replication itself: 10 MiB and
19 fsynced files a second on each server.

## The queue's size

A node queued one block for each client that it had served: 0.48 GB with 1,000 clients, mostly
refresh blocks that waited minutes for their turn.

| Option | Verdict |
|---|---|
| Drop the blocks of the clients with the most rows | Rejected on paper: in a burst of joins, a clinic that then goes absent loses rows for good. |
| Let the workers hold the rows | Rejected on paper: the teacher outputs would be computed after the client has gone. |
| **Refresh only into a short queue, and keep a long one on the disk** | Chosen. The node would have written each block there anyway. |

1,000 new clients trained for 45 s on 3 servers, one run each. The queue reached 212 MB before and
202 MB after, and the largest node grew by 302 and by 164 MB. Once it had drained, clients held 74.2
and 74.1 rows of the 82.2 that their quotas allowed. That shortfall is the older rule of one block at
a time; lifting it would fill the queue with a new head's first, least useful rows.

A review found that a lost spill file was listed as an empty block: a missing file reads as the same
empty `bytes` object as the released content, and the check compared identities.

## Absence in a small network

The independent check trained a perceptron tail with two clients on disjoint classes: 200 steps of
the first, then 400 of the second. The first was never counted absent, since that took 2,000
batches, and it lost 7-21 points. Its accuracy before, at worst and after, two runs each:

| Absent after | Run 1 | Run 2 |
|---|---|---|
| 2,000 batches | 96.6, 88.2, 88.6 | 89.2, 67.6, 69.6 |
| 50 batches a client, at most 2,000 | 97.0, 89.2, 94.6 | 96.6, 90.8, 92.2 |
| 10 batches a client | 81.4, 77.2, 77.2 | 76.4, 61.4, 63.0 |

50 was kept; it changes nothing from 40 clients up. The runs are noisy: "before" does not depend on
the threshold, yet ranges from 76 to 97, against 99 without replay. A likely cause, not tested, is
that rows cached in the first steps hold the outputs of an untrained tail.

Four later runs with 50 lost 14.2, 3.4, 1.0 and 1.2 points. Those scores are the raw argmax over all
four classes, and label balancing leaves the logits of classes that a client never sends almost
untrained. With the argmax over the client's own classes, which `evaluate` uses, three runs lost
nothing with replay and 0-8 points without. That explains the noise better than the guess above.

## Measurements of release 0.3.0 or earlier

These ran on a busy 32-core AMD EPYC virtual machine, with a fixed ratio of 0.25 and rows of 8 bits.

### Recovery

`python -m experiments.cache_recovery`: 3 local servers, and 1,000 clients that send one batch each
(525 MiB). One run.

| Event | Time |
|---|---|
| From the last batch until every client is cached on every server | 2.8 s |
| From healthy, after all servers were killed, until all have every key | Under 0.1 s |
| From the loss of the majority until a server holds no key | 41 s |

### CPU

`python -m experiments.cache_costs`, one core, reference task. The ranges are the medians of runs
under different background load.

| Operation | When | Time |
|---|---|---|
| Offer a batch of 32 | Every step | 0.1 ms |
| Read, decrypt and mix 32 rows | Every fourth step | 2.0 to 3.4 ms |
| Mix a block's views, without the tail's 128 forward rows | Per block | 3.3 to 4.1 ms |
| Apply the quota to 10,000 clients | Per merge that lists a block | 0.005 ms |

### Fairness over a year

```sh
python -m experiments.cache_year --seed 0 --plot cache-year.png
```

The servers' quota code runs over 365 simulated days. 600 clinics with 5,000 to 80,000 scans join
through the year, half of them go absent for 2 to 10 months, and a tenth leave. The budget is 512
MiB, and binds from the fourth month. A clinic is below its share if it holds fewer rows than it
supplied, less what smaller quotas evicted since. The results are from release 0.3.0 or earlier, with uncompressed rows.

| Seed | Peak size | Days over budget | Clinic-days below share | Last day's quota | Mean rows: small, large, absent clinics |
|---|---|---|---|---|---|
| 0 | 510.9 MiB | 0 | 0 | 59 | 58.7, 58.8, 58.0 |
| 1 | 511.3 MiB | 0 | 0 | 57 | 56.8, 56.7, 55.7 |

![Cache size and rows per clinic over the simulated year](plots/cache-year.png)
