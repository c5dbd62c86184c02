# Unresolved steps in the state directory

## The problem

The counting tail showed two miscounts in release 0.3.0.

- Batch A's request was lost, batch B took its ID and lost its reply, and B's resend was a
  duplicate. The library took only a first acknowledgement as proof against other payloads, so it
  kept A under that ID. Two steps later A was acknowledged, and never trained.
- The record was in memory. A program that restarted and repeated its batch trained it twice.

The ledger now compares the payloads of 64 steps, so every acknowledgement rules out the other
payloads under its ID. The rest of this entry is about the second fault.

## What counts as the same batch

| Option | Verdict |
|---|---|
| The same bytes | Chosen. It misses a head that restarts with other weights; that program needs `step_id`. |
| The same labels and shape | Survives other weights. But one-row batches and batches without findings collide all the time, and a collision acknowledges a batch that was never trained. |
| The first batch after a crash | The same fault for every program that reshuffles. |
| A key from the caller | `step_id` already is one. |

## When to forget a step

| Option | Verdict |
|---|---|
| At its acknowledgement | A program that dies before it saves its position trains the batch twice. |
| After 64 more steps | A program that overfits one batch on purpose would train it once. |
| When the same client starts its next step, or closes without an exception | Chosen. Until then it is repeatable only if its process is dead. |

[client-exit.md](client-exit.md) later tied this to what the program has been told.

A process is its ID and start time. A held file lock would also show liveness, but forked data
loaders inherit it and outlive a killed parent.

A frozen head sends the same bytes in every epoch. If its program restarts elsewhere, the crashed
step would raise `StepExpiredError` in every later epoch. So it is dropped after 64 later steps. A
step whose caller was told "unknown" stays, since that caller may have postponed it.

## The file

Slots of 64 bytes with checksums are overwritten in place, with one `fdatasync` before the send.
Later updates are not synced: losing one leaves the step unresolved, which is safe. Several records
can share one sync. SQLite was not tried, because its connections must not cross a fork, and
`Client` may.

`python -m experiments.step_records`: 400 clients in one process, 625 steps/s (20,000 samples/s), one
virtual disk, on 32 shared vCPUs with a load average of 15 to 17. CPU time includes the benchmark's
own timers.

| Variant | Runs | Median, ms | p99, ms | CPU, ms a step |
|---|---|---|---|---|
| A separate lock file, three lookups | 2 | 6.9-7.3 | 24 | 1.8-1.9 |
| A lock on the file's descriptor, two lookups (chosen) | 3 | 3.2-5.8 | 49-69 | 1.5-1.6 |
| The same with `fsync` | 1 | 5.1 | 42 | 1.6 |
| The same without a sync, unsafe under power loss | 1 | 2.1 | 9 | 1.2 |
| Chosen, one client | 1 | 2.2 | 5.9 | 2.0 |

The variants were not alternated, and other programs used the disk, so the p99 ranks nothing.
`fdatasync` was expected to beat `fsync`, and did not measurably. In a tight loop a step takes 0.9 ms
of CPU: 0.42 for the sync and its thread, 0.2 for the lookups and 0.26 for the writes. A 32-row
float32 step costs the client about 12 ms.

`cutlayer bench --servers 1 --workers 2 --clients 400 --rate 1000 --replay-ratio 0`, alternated, had
median steps of 91, 116 and 51 ms with the records, and 89, 103 and 120 ms without.

## Known limit

Each session adds the ledger's digests to the `acknowledged` ring, and empties it first if
`servers_revision` has changed, as it does in a recovery (independent-check.md). One case remains. A
client stays open and idle through a recovery, a copy of its directory trains 64 steps past a lost ID,
and the first request of that client resends the lost step. It is reported as a duplicate.
