# An independent check of the fixes since 0.3.0

A model that wrote none of the fixes read their diffs and ran sequences that their tests lack, on
loopback clusters of a shared 32-core machine. Each accuracy is from one run.

## Faults found

| Fault | How it showed | Fix |
|---|---|---|
| The input clamp changed a trained tail's predictions. Its limit for the input came from statistics behind the first convolution. | 0.3.0 trained a tail with N(0, 0.02) first weights on activations of scale 10. The upgrade took it from 88% to 70%. The existing test's tail starts with BatchNorm. | Divide by the gain of the earlier matrices. The logits were then identical at scales 10 and 30. |
| A new BatchNorm tail hardly learned from small fixed activations. | After 300 steps, 76% against 86% in 0.3.0 at scale 0.05, and 27% (chance) against 82% at 0.003. | A scaling for each client, which also replaced the clamp (normalization.md). The same runs then gave 88% and 85%, and identical logits after an upgrade. |
| An interrupted step blocked its batch permanently. | Ctrl-C in step 101 of a program with a frozen head. Both later runs raised `StepExpiredError` at that batch. | Each session stores the ledger's digests as evidence. Dropping the record instead would train a postponed batch twice. |
| An acknowledgement from before a recovery counted as evidence. | A known limit, reproduced in a test. | A new `servers_revision` empties the evidence. A moved server does so too, which costs only an error for a very old resend. |
| `recover` accepted an admin directory with another task. | By reading, then in a test. The new servers would refuse to start after the old ones, with the only matching code, were deleted. | `recover` compares first. |
| `configure` evicted irreplaceable rows without asking. | By reading. | It names the row count and needs `--yes`. |
| Findings in a second label column trained as negative. | `image,label,label2` exited with 0. | The file is refused. |
| Invitations, restores and registry commands dropped unknown fields. | By reading. | They refuse them, and a test walks every replicated type. `ServerAddress` stays lenient, because clients decode it. |

## Sequences that held

- 0.3.0 wrote three servers' data, a cache, a leave, an invitation, a backup and client states. The
  export, a prediction and the cached row counts were equal after the upgrade. A 0.3.0 client trained,
  joined and left, and the 0.3.0 backup served `restore` and `recover`. Only `num_batches_tracked` is
  not restored. A resend of a 0.3.0 step other than the last raises `StepExpiredError`.
- `configure` with a server down, a wipe of that server, failovers, `restore`, `recover`, a leave and
  another wipe: the counting tail had the expected learning rate for all nine steps.
- NaN, infinity, 1e300, 2^62 and -1 in the servers' numeric settings were refused, or two steps succeeded.
- Eight SIGKILLs of a program without `step_id`: 200 batches trained once each. Six of a program with a
  new head at each start and `step_id`: 100 steps and 3,200 samples.
- On three and five servers, five rounds of joins and a leave with a minority killed or paused, then
  another minority wiped, twice with a restart of all: no cached row was lost.
- Four leaves while a server was partitioned by packet filters, once for 55 s: its files of the leaver
  were gone 2 s after it was healthy. 868 steps had no error, and the slowest took 1.6 s.
- With input scaling, on three servers, clients at scales 1e4 and 0.003 each trained alone for 250 steps.
  The two absent clients went from 84% to 87%, and all four had 87% or more after a restart with a wipe.

## Limits of input scaling

In that run the plain export gave the client at 0.003 23%, where the servers gave 88%. A BatchNorm tail
that starts with GELU is not scaled, and that client stayed at chance (26%). The manual states both
limits, and nothing warns at run time. The other clients were unharmed, in a tail without normalization too.

## The etcd member that lost revisions

By reasoning, not reproduced: it can lose the steps of the last version, and no more. A majority stored
version V before it committed, and V proves its parent committed. So if the register falls below V - 1,
every majority has a server that raises the alarm. At exactly V - 1, a restarted server takes V for an
uncommitted proposal. That needs silent damage on one server, a second one far enough behind to get a
Raft snapshot, and an election before the first comparison. It was later reproduced and closed:
see [disk-loss.md](disk-loss.md).

## Changed tests

| Test | Verdict |
|---|---|
| `test_damaged_member_is_replaced` | As strict. The timeout and assertions are the same, and the damage now always hits a committed page. |
| `test_chain.py` | As strict. One more apply is asynchronous; the assertions are the same. |
| `test_commit_driver.py` | The hang limit is still 12 s. The watchdog's tests replace the deleted one, except that none shows the driver coordinating again after a slow merge. |
| `test_duplicate_never_enters_the_cache` | Adequate. A duplicate can no longer have a marked payload, so the row count is the evidence. |
| The simulation's checker | Stricter: two exemptions for leavers are gone, and every duplicate's payload is compared. It now accepts a gap after a failed predecessor, as windows require. |
| `cache_harness.py` | Stricter, as it runs the real merge. The choice between deltas and whole versions moved to the node, where only cluster tests reach it. |
| `test_server_without_a_majority_drops_its_keys` | Its assertion on a mock became a search of real processes' memory. |
| The BatchNorm tests of `test_replica.py` and `test_merge.py` | Replaced by stricter ones for frozen statistics. |
| `test_local_steps_and_merge_match_sequential_sgd` | The same tolerance. Its reference freezes the bias before BatchNorm, as the servers do. |
| `test_compact_wire_formats_approximate_the_gradient`, format version numbers | As strict. |
