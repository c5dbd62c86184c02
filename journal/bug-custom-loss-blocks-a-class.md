# A custom loss blocked a new class, and joiners without cases lowered it (reduced, still open)

**Found by** independent tests of forgetting on real films, run by a model. [The earlier attempts](bug-replay-erases-finding-that-owners-lacked.md) left it open.

**Symptom.** After six clinics without COVID-19 had stopped, a seventh reached a sensitivity of 0 to it under a custom loss. Twelve joiners without cases
cost its only teacher 15 to 30 points under a custom loss, and 13 to 21 without offsets.

**Causes.** A custom loss was replayed by squared distance, which holds a logit of -9 as firmly as one of 0. It also had no label counts, label term or damping.
And without offsets, a joiner's misclassified negatives kept lowering a class that it never has.

**Fix.** A worker probes the loss once with hard labels. If it [takes logits](../docs/replay.md#what-replay-holds), replay and damping use the built-in loss with
the same class weights, and the ledger counts its labels from feature level 3. Live batches still get the user's function. Under every such loss,
a regressed class is damped in all rows of a client that has no positives of it.

**Results.** The table has the teacher's sensitivity to COVID-19 before and after the joiners, one pair for each seed, on one server with frozen heads and a small new tail.
Runs with one seed differ by about 5 points. Joint training is plain PyTorch on the pooled films, without and with the joiners'. What it loses is a correct shift of the prior.

| Case | Joint training | Before the fix | After it |
|---|---|---|---|
| Six earlier clinics, one joiner: custom sigmoid loss | 81, 80; 78, 77 | 0, 0 | 79, 71 |
| The same, custom softmax loss | | 0, 0 | 65, 62 |
| Twelve joiners: custom sigmoid loss | 89, 84; 91, 84 | 78, 56; 84, 54 | 83, 72; 94, 83 |
| The same, custom softmax loss | | 82, 67 | 81, 76 |
| The same, `balance_labels = false` | 89, 84; 91, 84 | 87, 73; 90, 73 | 87, 79; 89, 81 |
| The same, `finding_offsets = false` | 87, 81 | 93, 72; 84, 71 | 89, 76; 89, 72 |

In one run with a custom loss, a joiner with films of other sources reached an AUROC of 98 for its new finding instead of 79. Its false positives of COVID-19 stayed at 0.2%.

**Rows of 0.5.0** have no labels, and the first version kept their squared distance. After a real upgrade they still held the new class at 0, and twelve joiners took a teacher from 56 to 15.
The built-in divergence alone released the class, but protected no better. Their stored predictions now also stand in for labels in the damping. The new class then reached 43 to 48
under a sigmoid and 15 to 30 under a softmax. The teacher fell from 56 to 34 and from 60 to 37, against 64 to 9 and 58 to 12 before the fix.

**What failed.**

- Giving a mixed row the larger of its two labels cost 1.6 points of mean AUROC. It now has their mean by area, as with a built-in loss.
- Under a softmax, damping a lacked class only if the label's class had regressed too still lost 24 and 25 points.
- With `finding_offsets = false`, measuring the regression after the positive weights lost 9 and 16 points. Applying a lacked class's label term only above its
  owner's threshold lost 3 and 13. Both are within the noise, so neither was kept, and that setting has not clearly improved.

**Open.** Other custom losses, such as those on probabilities or on several outputs, keep the squared distance and are not damped. `tests/tail/test_custom_targets.py` and
`test_replay_cancels_a_joiners_negatives_without_offsets` have the expected failures.

**Cost.** Up to 20 calls of the loss when a worker starts or a setting changes, and a second pass for a damped step with a trained head. Neither was timed.

**Tests.** `tests/server/worker/test_custom_loss.py`, `tests/tail/test_logit_loss.py`, `test_client_without_positives_does_not_lower_a_regressed_class`
and `tests/commit/test_custom_label_counts.py`.
