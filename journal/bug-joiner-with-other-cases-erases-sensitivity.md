# A joiner with different cases of a finding erased it for absent clinics (reduced, still open)

**Found by** an independent test of forgetting on public films, run by a model, with one server and frozen heads.

**Symptom.** The joiner had adults' normal films and opacities, and children's pneumonia, all correctly labelled. With a small tail, the absent clinics'
sensitivity to adults' pneumonia fell from 55 to 3. That script was lost. A rebuilt one fell from 87 to 51, and from 79 to 25 with ResNet-18.

**Causes**, measured in a one-process emulation with the real replica, merge rule and share tracker.

- The tail memorizes the replayed rows. Their positives' mean logit rose from 1.4 to 1.9 while that of fresh films fell from 1.6 to 0.8. The joiner's loss keeps
  pushing rows that are already correct, so this never settles. The offsets were not at fault.
- Heavy replay lowered the merge's rate but not the local one. A pass weighs eight batches, and its local step overshot, which cost 30 points of specificity at first.

**Fix.** The local rate falls with the merge's, and live gradients are [damped](../docs/replay.md#damping). [Learning](../docs/learning.md#a-joiner-with-other-cases) has the results.

**What remains.** Misclassified rows keep their gradient, and replay still memorizes. A second independent test, run by a model, measured a fall from 78 to 43 after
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
