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

## The head

The head and its optimizer are saved every 2 seconds, but at most 1 MiB a second on average, and on any
exit that Python sees, SIGTERM included. The updates lost
in a kill could be recovered by resending their steps as duplicates. That was not built: the recomputed
gradients differ, so the last step's payload would conflict, and 2 seconds of updates are not worth a
second path. `train` warns when the checkpoint is behind the ledger.

## Checks

`tests/client/test_trainer.py` crashes before the commit, after it and with a step in flight, at four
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

## What remains

- A directory restored from before a change of the set no longer knows when the change happened. No
  step ID is reused, but the position in the current epoch is approximate.
- A second crash between writing a new schedule and its first reply, while the first crash's step is
  still in flight, attributes that one step to the wrong schedule.
- If a decoder's upgrade changes pixels and the image cache is rebuilt, those images get new IDs. They
  can then repeat within the current epoch, and `evaluate` does not recognize them as trained until
  the next `train` schedules them. It prints how many images it left out.
- Steps sent by other code under the same identity skip images. They never repeat any.
