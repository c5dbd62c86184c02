# Resuming a clinic's training

## The problem

The ledger applies a step ID at most once, but it cannot see what a batch contains. A clinic that
restarts from its own checkpoint and sends the same images under new step IDs trains them twice, and
no server can tell. The acknowledgement and the checkpoint are on different machines, so no order of
the two writes closes the gap.

## Options

Options 1 to 3 were rejected by a counterexample, without being built.

| Option | Counterexample |
|---|---|
| 1. Store the position in the checkpoint, after each step | A crash between the acknowledgement and the write repeats a batch. A restored state directory repeats everything since its copy. It costs an fsync a step. |
| 2. Store the intent before each step | It covers the crash, but not the restored directory. |
| 3. Position = last step ID x batch size | Another batch size moves the position, in either direction. A local record of the change is lost with a restored directory. |
| **4. Position = the ledger's sample count** | None for a fixed set of samples. |

The ledger already commits each client's total of rows with its last step ID, so option 4 needed no
server change. An epoch's order is a sort by a hash of (sample ID, epoch), with no stored seed: even a
directory restored from before the first `train` finds the same order. A library's shuffle was avoided
because an upgrade may change it. The servers learn nothing from the order, as they never see the IDs.

## A changed set of samples

A count means a position only for a known set. The state directory therefore stores a schedule: the
sample IDs, the ledger's count when it began, and the IDs that its first epoch had already trained. It
is written once per epoch, before that epoch's first step. When the set changes, the old schedule says
which IDs are done, and the new one finishes the epoch with the rest.

A cursor in hash space would avoid the list of finished IDs, but new images below the cursor would wait
a whole epoch, and recovering the cursor after a crash needs the old set anyway.

A sample's ID is a hash of its file name and decoded pixels. A row number changes with every sort. A
full path changes when the directory moves. The label is left out, so that a corrected label does not
train an image again in the same epoch.

## The step in flight

A killed process can leave step k on its way. The next process reads k-1 from the ledger, and then the
old step commits. With automatic step IDs, the new process would send the same images as k+1. `Trainer`
therefore always names its step ID. A conflict or a duplicate makes it read the ledger and plan again.

If the set changed in the same restart, the late step followed the *old* schedule. A new schedule
therefore counts as confirmed only after its first acknowledged step; a conflict before that goes back
to the old one.

That confirmation lives in memory. An independent check showed the gap with a proxy that held a step:
crash, add rows, crash again before the first reply, release the step. In 4 of 4 runs, 4 images were
trained twice and 4 never, with exact totals. This journal had listed the case as remaining, while the
reference promised otherwise.

| Option | Outcome |
|---|---|
| Store the confirmation | Both runs' steps may be in flight, and the count does not say whose won. |
| Count both candidates as trained | Skips a batch after any crash in a new schedule's first step. |
| Compare the ledger's digest | Exact, but needs a new session field and a durable write between encoding and sending. Not built. |
| **The new order begins with the old order's next `max_batch_size` samples** | Chosen. Whichever step wins, it trained the first samples of both orders, for any number of crashes. |

A model check of `Trainer.train` with random crashes, late steps and batch sizes then found no violation
in 10,000 seeds with added or reordered rows, against 278 in 1,000 before. With removed rows it found
one more fault, in 13 seeds: a late step that completed the last epoch left the unconfirmed schedule
on the disk. The confirmed one is now written back.

## A window in flight

With pending steps, a killed process can leave up to 64 steps on their way. For a fixed set nothing
changes: a step commits only after its own predecessor's payload, so the count stays a position.
For a changed set, the first acknowledged step no longer proves anything. It can be identical to the
dead run's step, whose successors then still commit.

The model check is now a test, `tests/clinic/test_trainer_crashes.py`. Every crashed run's window
commits at random later times. Seeds of 500 with a sample trained twice or never:

| Option | 1 crash, 10% removed | 4 crashes, 120 or 160 rows | 4 crashes, also 10% removed |
|---|---|---|---|
| Lead with 64 batches of the old order, and keep the old schedule up to the first removed sample | 0 | 17 | 40 |
| **A fence** | 0 | 0 | 0 |

The first option was expected to leave only a rare case, and did not. The fence is the digest option
from above, which the session's `recent_digests` made cheap. The first step for a changed set is sent
alone, and starts with another sample than the old order has there. Its ID, digest and samples are stored
beside the *old* schedule before it is sent. If the ledger shows that digest, no older step can commit
any more, and the new schedule begins after it. Otherwise the old schedule still describes the ledger.
The confirmation in memory, the leading samples and the uncertain ones are gone; a schedule that 0.3.0
wrote keeps its order. A change of the set costs one commit's wait.

## The head

The head and its optimizer are saved every 2 seconds, but at most 1 MiB a second on average, and on any
exit that Python sees, SIGTERM included. The updates lost
in a kill could be recovered by resending their steps as duplicates. That was not built: the recomputed
gradients differ, so the last step's payload would conflict, and 2 seconds of updates are not worth a
second path. `train` warns when the checkpoint is behind the ledger.

## Checks

`tests/clinic/test_trainer.py` crashes before the commit, after it and with a step in flight, at four
positions and two batch sizes, and compares the multiset of trained samples. Planted bugs:

| Planted bug | Failing tests, of 38 |
|---|---|
| The position is rounded down to a multiple of the old batch size | 7 |
| A second change of the set forgets the IDs skipped by the first | 3 |
| A schedule counts as confirmed before its first step | 1 |
| The optimizer's state is not restored | 1 |

On a real server, one run of 6 epochs over 808 images went through a 25 s server outage, a Ctrl-C and
eight kills, each kill followed by a random batch size from 3 to 40. The ledger ended at 4,848 samples,
which is 6 x 808.

On two VMs, 50 ms apart, a clinic trained through `HTTPS_PROXY` with a cap. It lost power four times,
with its unsynced writes, and its link for 45 s, and each restart drew another batch size. The ledger
ended at 4,952 samples, which is 8 x 619.

The independent check used 3 servers on loopback, a tail whose weights count each image, and a logging
head. In two runs at c8b9ee4 it covered 22,962 steps, 448 kills of a clinic (147 inside a checkpoint's
write), 141 faults of servers and workers, 529 of a proxy and 8 full disks. It caught its 3 planted bugs.
Time was emulated with libfaketime, so no real day passed:

| Case | Emulation | Result |
|---|---|---|
| Stopped for a day | All clocks moved 24 h | The head and the position continued. |
| Link down for a day | The clinic's clock ran at 300 times its speed | Resumed within 4.6 s. Memory grew by at most 2 MiB over up to 109,000 connections. |
| Back after 91 days | All clocks moved | `doctor` names the expiry, and `train` renews. |

Besides the late step, it found: a failed early renewal silenced the next for an hour, even past expiry;
`train` gave up after 600 s if the link fell between its first two requests; `doctor` gave advice that
cannot work for an expired certificate whose key was replaced; a full disk's error named no file; and
[download bursts](bandwidth-cap.md). All are fixed, except that `doctor` cannot see the replaced key
behind an expired certificate; its advice now covers both cases.

The check was repeated at 7f51c64 with a new seed and a case of removed rows: 10,168 steps, 220 kills,
and no image trained twice. 253 of its 254 assertions passed; the other expects `doctor` to name that key.
One assertion was corrected first, by a second model: its timer for the 30 s limit included the imports.

## What remains

- A directory restored from before a change of the set no longer knows when the change happened. No
  step ID is reused, but the position in the current epoch is approximate.
- If a decoder's upgrade changes pixels, the image cache keeps the old digest and so the ID. If the
  cache is then deleted, or the file moved or touched, those images get new IDs. They can repeat within the current epoch, and
  `evaluate` knows them only by their patients.
- Steps sent by other code under the same identity skip images. They never repeat any.
