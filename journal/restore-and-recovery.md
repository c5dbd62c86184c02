# What a restore and a recovery must not bring back

Release 0.3.0 had five faults here. Options without a number were compared by reasoning.

## Replay taught the rolled-back tail again

A cached row stores the outputs of the tail that admitted it. After a restore, replay distilled the
bad tail into the good one. `python experiments/restore.py --seed N` measures the absent clinics'
balanced accuracy, on one server with one worker, in one run for each row:

| | At the backup | Before the restore | 400 steps later | 800 | 1,200 |
|---|---|---|---|---|---|
| 0.3.0, seed 0 | 93.7 | 1.8 | 43.1 | 48.1 | 38.9 |
| 0.3.0, seed 1 | 93.2 | 2.6 | 30.0 | 19.8 | 20.9 |
| Resealed blocks, seed 0 | 93.2 | 3.5 | 93.1 | 93.2 | 93.9 |
| Resealed blocks, seed 1 | 93.4 | 4.2 | 93.3 | 92.8 | 92.9 |
| Control without the wrong labels, seed 0 | 93.4 | 93.4 | 93.3 | 92.5 | 92.9 |

| Option | Verdict |
|---|---|
| Drop the stale blocks | An absent clinic cannot replace them. |
| Use their labels alone, for good | Labels protect less than distillation, and a custom loss stores none. |
| Use the committed tail as the teacher at each draw | The teacher follows the student, so it holds nothing fixed. |
| Keep new outputs in each worker's memory | Every worker repeats the work, and each restart moves the teacher. |
| Keep the restored tail in every version | The state grows by a tail, and each replay needs a second forward pass. |
| **Seal the same rows again, and swap the blocks** | Chosen. It happens once, is durable, and uses the path of any new block. |

A block names the version that computed its outputs, and a version lists its restores. Only blocks
from between a backup and its restore are stale, so a clinic that was absent before the backup keeps
its teacher. A block of 0.3.0 names no version, and is stale after any restore.

The cost is a window in which stale rows have only their labels, and in which the committed tail
moves on. On three servers, 16 blocks of 0.3.0 were replaced within 4.8 s, a restart of one server
included. If the whole cache of 600 reference clinics is stale, 1.2 GiB at the default 10 MiB/s takes
at least two minutes. That figure is computed, and the accuracy in such a window was not measured.

## A backup from a lost history

A recovered cluster's version numbers exceed those of every backup, so comparing numbers accepted a
backup that was newer than the recovery's. Recording each recovery's gap would miss the clusters that
0.3.0 recovered. Comparing the ledgers needs no new state, and is the promise itself: a tail may
include only steps that the ledger refuses to apply again.

## False success

A command whose guard fails changes nothing, so its handler must find its effect in the version.

| Command | Finding |
|---|---|
| `restore` | It reported the latest restore, whoever made it. It now looks for its own backup in the list. |
| `revoke` | It succeeded when the invitation was redeemed between the listing and the commit. |
| `invite` | It printed an unusable invitation when a join or a leave committed first. The repeated check has no test. |
| `replace-server` | Two in one round could give two servers one address. |
| `suspend`, `resume`, `remove` | They already checked the resulting state. |

## Label counts after a leave

They stayed in the recovery file for ever, and in an idle server's snapshot and deltas until 100 more
versions were written. A leave now triggers a snapshot. For the recovery file:

- Leaving all counts out of it would reset every clinic's label offsets.
- The first plan was to delete the leaver's entry from the file. Servers would then hold different
  contents under one digest, and a delta's state checksum would fail.
- Chosen: the file takes the whole committed version with the tombstone, and keeps the first commit
  record. A single server that then loses its data raises the alarm instead of readmitting the leaver.

## Leavers after a recovery

No source survives every disaster, so `recover` merges all that do: a copy of the registry in the
admin directory, surviving servers' snapshots and deltas, and other backups. A tombstone always wins,
and otherwise the later change. An uncommitted delta counts, because somebody entitled to it asked
for each change in it.

A clinic records its leave, and sends it again if a session shows it as a member. Refusing locally
would have left its label counts on the servers. One case remains: when no source saw a change, only
a person can repeat it. A leave that 0.3.0 sent is in no state directory until its next session.

With seven of these fixes removed at once, the seven tests written for them failed.
