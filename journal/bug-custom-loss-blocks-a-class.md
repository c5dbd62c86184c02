# A custom loss blocks a new class, and joiners without cases lower it (open; a fix was reverted)

**Found by** independent tests of forgetting on real films, run by a model. [The earlier attempts](bug-replay-erases-finding-that-owners-lacked.md) left it open.

**Symptom.** After six clinics without COVID-19 had stopped, a seventh reached a sensitivity of 0 to it under a custom loss. Twelve joiners without cases
cost its only teacher 15 to 30 points under a custom loss, and 13 to 21 without offsets.

**Causes.** A custom loss is replayed by squared distance, which holds a logit of -9 as firmly as one of 0. It also has no label counts, label term or damping.
And without offsets, a joiner's misclassified negatives keep lowering a class that it never has.

**The attempt** (fdedfe4 and c910325). A worker probed the loss once with hard labels. If its gradient faded as a softmax's or a sigmoid's does, replay and damping used the built-in loss with
the same class weights, and the ledger counted its labels. Live batches still got the user's function. Under such a loss and the built-in ones,
a regressed class was damped in all rows of a client that had no positives of it.

**Results.** The table has the teacher's sensitivity to COVID-19 before and after the joiners, one pair for each seed, on one server with frozen heads and a small new tail.
Runs with one seed differ by about 5 points. Joint training is plain PyTorch on the pooled films, without and with the joiners'. What it loses is a correct shift of the prior.

| Case | Joint training | Without the attempt | With it |
|---|---|---|---|
| Six earlier clinics, one joiner: custom sigmoid loss | 81, 80; 78, 77 | 0, 0 | 79, 71 |
| The same, custom softmax loss | | 0, 0 | 65, 62 |
| Twelve joiners: custom sigmoid loss | 89, 84; 91, 84 | 78, 56; 84, 54 | 83, 72; 94, 83 |
| The same, custom softmax loss | | 82, 67 | 81, 76 |
| The same, `balance_labels = false` | 89, 84; 91, 84 | 87, 73; 90, 73 | 87, 79; 89, 81 |
| The same, `finding_offsets = false` | 87, 81 | 93, 72; 84, 71 | 89, 76; 89, 72 |

In one run with a custom loss, a joiner with films of other sources reached an AUROC of 98 for its new finding instead of 79. Its false positives of COVID-19 stayed at 0.2%.

**Rows of 0.5.0** have no labels, and the first version kept their squared distance. After a real upgrade they still held the new class at 0, and twelve joiners took a teacher from 56 to 15.
The built-in divergence alone released the class, but protected no better. Their stored predictions then also stood in for labels in the damping. The new class then reached 43 to 48
under a sigmoid and 15 to 30 under a softmax. The teacher fell from 56 to 34 and from 60 to 37, against 64 to 9 and 58 to 12 without the attempt.

**What failed.**

- Giving a mixed row the larger of its two labels cost 1.6 points of mean AUROC. The attempt used their mean by area, as with a built-in loss.
- Under a softmax, damping a lacked class only if the label's class had regressed too still lost 24 and 25 points.
- With `finding_offsets = false`, measuring the regression after the positive weights lost 9 and 16 points. Applying a lacked class's label term only above its
  owner's threshold lost 3 and 13. Both are within the noise, so neither was kept, and that setting has not clearly improved.

**Why it was reverted.** An independent test of the change, run by a model on real servers, found four regressions. Accuracies are on synthetic rows.

| Case | Without the attempt | With it | Cause |
|---|---|---|---|
| An absent clinic with one-hot, soft or smoothed labels, after one joiner | 0.97, 0.95, 0.88 | 0.04, 0.02, 0.08 | Its label counts were all 0, so none of its outputs was held. Labels of -1 and 1 failed too. |
| A joiner with correct labels of two of four classes, with `balance_labels = false`; with a custom loss | 0.74; 0.83 | 0.27; 0.38 | A row that the tail wrongly gave a lacked class had no gradient to correct it. |
| A rolling upgrade from 221c64c under a custom loss | No failure | Older servers fail a clinic's steps | They are at feature level 3 too, and fail on label counts. |
| A clinic's first batch after an upgrade has one class | 0.97 | 0.34 | The counts did not cover its cached rows. |

A probe shows what a function does with the probe's labels, not what a clinic's labels mean. Holding every output of a clinic with other labels
would have repaired only the first case. It was not built.

After the revert, all four cases passed on real servers. Under 15 custom losses, one joiner cost an absent clinic 4 to 11 points of accuracy, but 15 with `mse_loss` and
21 with `multi_margin_loss`, which cost 18 before the attempt. Four of the losses, run beside the code from before the attempt, were within 2 points of it.

An earlier independent test on real films, run by a model, measured losses of 24 to 36 points with a custom loss, and 14 in one run with a built-in one. The README gives those.

**Open.** `tests/server/worker/test_custom_loss.py`, `tests/tail/test_custom_targets.py` and `test_replay_cancels_a_joiners_negatives_without_offsets` have the expected failures.
Also, a stored softmax output that exceeds its soft label can be free to fall, if the random signs of its row's probes happen to agree.

**Tests of the regressions.** `tests/tail/test_custom_label_forms.py` and `test_row_that_is_wrongly_given_a_class_that_its_client_lacks_keeps_its_gradient`.

## Rules that do not recognize the loss (not merged)

Each figure is one run on one server with a patched worker, frozen ResNet features of public films and a small new tail. The loss is
`binary_cross_entropy_with_logits` as a custom loss, unless stated. Sensitivity to COVID-19 is at a logit of 0, on 200 positives among 1,000 unseen films.
No constant was tuned. Runs with one seed differ by up to 20 points before any joiner.

### Eight joiners without cases

Both rules measure the regression on absent clients' held-out rows in raw outputs, divided by five standard deviations of the stored ones.

- **Damping** scales a live value whose gradient is below half of the largest at the three probes. For a sigmoid that approximates the built-in rule.
- **Centering** subtracts the batch's mean from the gradient of a regressed output, as an offset of the client would absorb it.

| The only teacher's sensitivity before and after | First two seeds | Three further seeds |
|---|---|---|
| Unchanged | 56, 34; 55, 41 | 47, 48; 45, 34; 50, 36 |
| Damping | 50, 42; 68, 54 | Not run |
| Centering | 51, 50; 64, 57 | 55, 40; 38, 40; 70, 48 |

The gain of centering did not repeat: on the further seeds the teacher lost a mean of 12 points with it, and 8 without.
It also repeats the second regression above in a milder form. On synthetic rows under a custom `cross_entropy`, a joiner with two of four classes, whose rows resemble
the other two, reached an accuracy of 0.53 and 0.39 instead of 0.64 and 0.49. The likely cause is that the mean gradient is also what corrects such rows. Under `mse_loss`,
a joiner with shifted targets ended at 2.36 and 1.63 instead of 2.57 and 1.34. Damping's gain is within the noise, and it was not run on those two cases or with a softmax.

### One joiner teaches a class that three absent clinics lack

| Rule | Sensitivity | AUROC | Specificity if the joiner's negatives are paediatric | AUROC then |
|---|---|---|---|---|
| Unchanged | 0, 0 | 82, 86 | 100, 100 | 87, 88 |
| An output is not held until a replayed row of its owner has a positive target there | 32, 10 | 85, 90 | 20, 26 | 77, 74 |
| Such an output is free up to a logit of -1 | 0, 0 | 88, 93 | Not run | Not run |
| Every negative is free up to a logit of -2 | 0, 0 | 93, 93 | 100, 100 | 91, 92 |

The first rule is harmful: the absent clinics' negatives are the only evidence that their kind of film is not the class. Masking the class in the loss discards the same evidence.
Under a custom softmax, that rule gave a sensitivity of 20 instead of 0 in one run. The other two rules assume logits, and were run only to see what a stored saturation point
of each output could gain. They improve the ranking, but not the sensitivity.

**Not tried.** Caching the raw labels, so that replay can add the user's own loss as its label term. That needs a new row format. Nothing new was tried for
`balance_labels = false` or `finding_offsets = false`.
