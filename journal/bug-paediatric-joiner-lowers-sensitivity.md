# A paediatric joiner lowers absent clinics' sensitivity to pneumonia (open)

**Found by** an independent test of fitted offsets on public films, run by a model, with one server and frozen heads.

**Symptom.** Two clinics trained five epochs on adults, 11% of whom had pneumonia, and stopped. A joiner trained 20 epochs on correctly labelled films of children and of COVID-19.
At the default threshold, an absent clinic lost up to 55 points of sensitivity to pneumonia and 3 to 13 of AUROC. `status` named nobody.

## The cause: replay overfits the cached rows

The joiner's steps replay each cached row about 50 times. The label term keeps training on them, and distillation [does not hold back](bug-young-rows-undo-later-learning.md) an output
that moves toward its label. Pneumonia starts at an AUROC of only 75, so that gradient stays large until the tail has memorized each clinic's 27 to 35 replayed positives.
Their mean logit rises from 0.8 to 4.0, while that of its 7 to 16 held-out positives falls from 0.7 to 0.3.

These are an absent clinic's AUROC / sensitivity / specificity for pneumonia at the end, from 75.4 / 70 / 68. They are means of three seeds with a small tail,
in a one-process emulation with the real replica and merge rule.

| Reference | Result |
|---|---|
| Unchanged | 66.4 / 21 / 91 |
| The joiner's pneumonia labels are all unknown | 67.9 / 24 / 91 |
| No label term, and distillation in both directions | 73.9 / 68 / 67 |
| Both clinics keep training beside the joiner | 73.8 / 43 / 87 |
| Both keep training, without a joiner | 75.6 / 28 / 93 |

So the joiner's cases hardly matter. Clinics that train on for 18 epochs also lose sensitivity at that threshold, presumably by overfitting their own films, but they keep their AUROC.

- **Damping does engage**, at about 0.65 on average. It scales only live gradients, and the harm comes from replayed ones.
- **The warning cannot see it.** `LabeledRows` decides at a probability of 0.5, while the clinic's default threshold is its prevalence. No cached positive
  was above 0.5 at the start, so none could be lost. At the end a quarter of the held-out ones are, which counts as a gain.

## Attempts in the emulation

| Option | Absent clinic | Remark |
|---|---|---|
| Positives drawn four times as often | 67.3 / 29 / 88 | |
| Positives admitted four times as often | 72.1 / 67 / 65 | About 96 replayed positives |
| A quota of 1,536 rows | 71.7 / 53 / 76 | It starts at 74.2 / 66 / 67. |
| No label term once the joiner trains | 72.3 / 52 / 78 | |
| The label term is damped like live rows | 69.0 / 33 / 85 | |
| *Switching*: the damped part of the label term becomes distillation of improved outputs | 74.8 / 69 / 67 | A joiner with the same films as two small absent clinics ends at an AUROC of 96.6 instead of 97.8. |
| Switching by the held-out fall below the stored outputs, instead of below the peak | 66.9 / 26 / 90 | |
| The same, on probabilities without the owner's log odds | 67.9 / 33 / 85 | |
| Switching by those probabilities' fall from their peak, beyond a margin of 0.03 | 74.6 / 69 / 64 | That joiner ends at 96.9. |
| The same, with a margin of 0.06 | 72.6 / 70 / 64 | That joiner ends at 97.9. |

## Attempts on a running server

Each cell has three seeds. The joiner's final AUROC for pneumonia was 99.4 to 99.9 in every run.

| Option | Lost AUROC | Lost sensitivity | Why not |
|---|---|---|---|
| Unchanged | 5.5, 8.1, 12.5 | 41, 39, 24 | |
| Switching with a margin of 0.06 | 0.3, 2.0, 3.1 | 9, 14, 10 | [Young rows undo later learning](bug-young-rows-undo-later-learning.md) again: in one run the sensitivity to COVID-19 fell from 74 to 41, against 82 to 84 unchanged. |
| Positives admitted four times as often, up to a prevalence of 1/7 | 3.6, 3.6, 4.8 | 6, -23, -17 | It biases the label term. Probabilities of pneumonia end 1.7 to 1.8 times too high, and the sensitivity to opacity falls by 12 to 20. |
| `LABEL_WEIGHT = 0` | 3.3, 2.8, 6.6 | 11, 20, 3 | After young pilots, a large clinic reached a sensitivity to COVID-19 of 61 instead of 82, in one run. The term also [gains accuracy](replay-shares.md#rows-against-weight). |

**Next step.** Fade the label term of a client's rows with the number of times that they have been replayed since its last step. A young network would keep the term, and a long absence would not overfit.
Removing it halved the loss, and two runs with a sole teacher of COVID-19 lost at most 5 points without it. The fade is untried.
Separately, score each finding's sensitivity at the owner's prevalence for the warning, and measure its false alarms again. About 10 held-out positives may still be too few.

**Tests.** `tests/server/worker/test_replay_overfitting.py` is expected to fail: its sensitivity falls from 76 to 64, and ends at 77 with `LABEL_WEIGHT = 0`.
On films, run the scenario `weak-finding` of `python -m experiments.learning film-forgetting`. With ResNet-18 and frozen heads, one run lost 8.2 points of AUROC and 18 of sensitivity, without a warning.
