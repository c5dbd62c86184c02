# A joiner with different cases of a finding erased it for absent clinics (fixed with fitted offsets, otherwise open)

**Found by** an independent test of forgetting on public films, run by a model, with one server and frozen heads.

**Symptom.** The joiner had adults' normal films and opacities, and children's pneumonia, all correctly labelled. With a small tail, the absent clinics'
sensitivity to adults' pneumonia fell from 55 to 3. That script was lost. A rebuilt one fell from 87 to 51, and from 79 to 25 with ResNet-18.

## The cause: a wrong intercept

Figures are an absent clinic's AUROC / sensitivity / specificity after 20 epochs of the joiner, in a one-process emulation with the real replica and merge rule.
They are means of two to four seeds. The small tail starts at 92 / 82 / 85.

| Reference | Small tail | ResNet, from 89 / 82 / 80 |
|---|---|---|
| Replay and damping | 85 / 30 / 95 | 78 / 31 / 94 |
| Both clinics keep training | 76 / 34 / 92 | 69 / 16 / 96 |
| All three train together from the start | 75 / 24 / 96 | |

So it was not forgetting. The joiner's opacities are negatives that look like the others' positives: a linear classifier separates the two with an AUROC of only 0.73.
The offset from the label counts assumes that all clinics' negatives look alike, and left the joiner's logits about 4 too high. Only the shared tail could correct that.

**Fix.** The ledger holds a [fitted offset](../docs/task-file.md#losses) for each client and finding. [Learning](../docs/learning.md#a-joiner-with-other-cases) has the results on running servers.

| Option, each with damping | Absent clinic | Joiner | Why not |
|---|---|---|---|
| Fresh CutMix views, labelled by a frozen tail | 87 / 43 / 95 | 99.0 / 95 / 94 | |
| Mixes of six kinds, and a squared loss on that tail's logits | 90 / 61 / 93 | 98.7 / 95 / 87 | |
| Holding the penultimate features | 91 / 70 / 93 | 97.6 / 93 / 75 | The joiner pays instead. |
| CutMix of cached and live rows | 91 / 74 / 90 | 94.0 / 93 / 72 | The same |
| Distillation on live rows | 85 / 38 / 95 | 99.2 / 95 / 95 | |
| A fitted offset in training only, which needs no stored state | 90 / 84 / 80 | | The joiner's specificity for pneumonia is 23. |
| A fixed random shift of the joiner's channels, by which the tail can recognize it | 91 / 86 / 79 | 99.3 / 96 / 97 | It changes the tail's input, and so every use of an export. It might serve any loss. |
| **A fitted offset** | **91 / 80 / 87** | **99.0 / 95 / 97** | |

With a constant rate of 0.05, training together from the start reached 91 / 82 / 86, and removing damping cost 5 points of sensitivity, so it stays.
That rate let the last batches decide: a joiner with sorted rows ended at a sensitivity and specificity of 50 / 60, against 92 / 83 with a falling rate and 93 / 67 without fitted offsets.
That was [not enough](bug-fitted-offset-follows-last-labels.md).

**A wrong step.** `restore` at first rolled the offsets back. An independent test of releases, run by a model, found that a release from before the restore then got the backup's offsets,
which moved probabilities by 0.12. Keeping them was [wrong too](bug-restore-keeps-offsets-of-discarded-tail.md).

**What remains.**

- A custom loss promises that a prediction is the tail's own output, and clinics on 0.5.0 would omit the offsets from releases and model files. Neither gets any.
- In the linear test `overlapping_cases`, the sensitivity ends near 90 instead of 74, but the specificity near 82 instead of 94. Without replay's label term it was 86.
- Offsets did not reduce the harm of shuffled labels, or of a joiner with healthy children and adults' pneumonia after clinics whose children all had it.

**Cost.** Feature level 4, backup format 5, and new format versions of a clinic's files. A program that scores an export must add the offsets. The fit took about 150 µs for each step, in its first version.

**Tests.** `equal_cases` in `tests/server/worker/test_joiner_with_other_cases.py`, and both `test_fitted_offsets.py`. `overlapping_cases` and `equal_cases_cross_entropy` are expected to fail.

## With cross_entropy

A joiner with a frozen head gets a fitted offset for each class, and a [label shift](bug-fitted-offset-follows-last-labels.md). One server with two workers trained a small tail, and the joiner 12 epochs.
Cells are the absent clinic's AUROC / sensitivity / specificity for pneumonia, on seeds that no tuning used. It starts near 90 / 83 / 78.

| Seed | Without offsets | With them |
|---|---|---|
| 11 | 84.3 / 61 / 86 | 90.6 / 82 / 83 |
| 12 | 82.0 / 50 / 84 | 89.1 / 86 / 75 |
| 13 | 88.0 / 65 / 89 | 91.1 / 77 / 89 |
| 14 | 83.3 / 58 / 85 | 88.8 / 78 / 83 |

- Offsets in training alone would keep `predict` equal to an export, but left the joiner a specificity of about 50 instead of 100. A program that omits them from an export gets that too.
- So as few clients as possible get them. With trained heads, two runs lost no AUROC with offsets or without, and the earliest clinics need none. No clinic that has already trained gets any.
- The first version also fitted a class that only the joiner had. An independent test, run by a model, found that the tail then hardly learned it: another clinic's recall was 31 and 9, instead of 82 and 80.
  With only the shared classes fitted, it is 81 and 87. Two such joiners then shared it with each other, for 44 to 50, so only clients without offsets count. Other classes remain exposed.
- The servers cannot know that a client ignores its gradients, so fixed features without `freeze_head` remain exposed. That is `equal_cases_cross_entropy`. So do clinics that all start together.

**Cost.** A request header, format version 4 of such a joiner's files and 3 of its pins. Its programs must add the offsets to an export.

**Tests.** `test_absent_client_keeps_its_sensitivity_with_cross_entropy_and_frozen_heads` and `tests/clinic/test_softmax_offsets.py`.

## The first attempt: damping

**Presumed causes**, measured in a one-process emulation with the real replica, merge rule and share tracker.

- The tail memorizes the replayed rows. Their positives' mean logit rose from 1.4 to 1.9 while that of fresh films fell from 1.6 to 0.8. The joiner's loss keeps
  pushing rows that are already correct, so this never settles.
- Heavy replay lowered the merge's rate but not the local one. A pass weighs eight batches, and its local step overshot, which cost 30 points of specificity at first.

**Change.** The local rate falls with the merge's, and live gradients are [damped](../docs/replay.md#damping).

**What remained.** Misclassified rows keep their gradient, and replay still memorizes. A second independent test, run by a model, measured a fall from 78 to 43 after
20 epochs, and from 83 to 47 after eight on three servers. It also found that nothing was damped while other clinics kept training. That is fixed, but such runs
still lost 3.5 and 4.4 points of AUROC, and 9 and 35 of sensitivity, against about 8 and 42.

**Options**, in the emulation with the small tail and the local rate at 0.02, as means of two seeds. The absent clinic starts at about 90 / 85 / 80.

| Option | AUROC / sensitivity / specificity at the end | Why not |
|---|---|---|
| None | 84.5 / 70 / 82 | |
| Noise on replayed rows | 86.7 / 73 / 84 | ResNet recognizes the noise. With unmixed views its sensitivity ended at 9 to 39. |
| Flips and shifts of replayed rows | 83.9 / 11 / 100 | |
| Three times the distillation | 86.9 / 82 / 78 | It lowered the joiner's specificity by 6. |
| Stored outputs shifted by the held-out fall | 83.9 / 82 / 71 | It holds the threshold, but cost 4 more points of AUROC in a long run, also with damping. |
| No gradient from correct rows, ever | 89.2 / 85 / 78 | Clinics that train in turns had a log loss of 0.216 instead of 0.191. |
| Damping of misclassified rows too | 89.6 / 88 / 74 | The joiner's specificity ended at 76. It gained nothing on ResNet. |
| **Damping by the held-out fall** | **89.1 / 87 / 75** | |

- A fall measured only from the stored outputs came too late, since they precede a clinic's last steps. New stored outputs at its departure did less than tracking the peak.
- A margin of one standard error weakened the protection, and hardly helped joiners.
- Damping a softmax pair if either class had fallen held a new class at a sensitivity of 33 instead of 56.
- The full replay weight while other clinics train did not lower the final loss.
- Damping a custom loss by the sign of its outputs broke losses on probabilities, as that second test found: the joiner's sensitivity fell to 5. With logits,
  24 joiners still took a sole teacher from 88 to 55. So it was removed.

**Cost.** A damped step with a trained head takes two passes, and a replay pass scores 16 more rows. The joiner of `foreign-synthetic` reached 76.5 instead of 77.4.
With the other fixes of 0.6.0 included, `cutlayer bench --servers 3 --clients 32 --absent-clients 16 --duration 15` on 32 cores gave 16,309, 16,792 and 16,849 samples/s,
against 17,569, 17,353 and 16,792 for 0.5.0 in alternating runs. Only a third of its clients are absent, so it probably damps nothing. A damped step was not timed.

**Tests.** `tests/server/worker/test_joiner_with_other_cases.py`, whose `overlapping_cases` is expected to fail, `tests/tail/test_regression.py`, and
`test_heavy_replay_lowers_the_local_rate_like_the_merge_rate`.
