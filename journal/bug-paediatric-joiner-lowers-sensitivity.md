# A paediatric joiner lowers absent clinics' sensitivity to pneumonia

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

## The second cause: distillation accepts a fall of all outputs

Fading the label term was not enough. A negative may always fall, and nearly all rows of a rare finding are negatives. So the tail can lower the output everywhere, and keep about 30 positives as exceptions.
These runs used a new emulation, with three to six of the seeds 11 to 16. The absent clinic starts at about 74 / 79 / 54. The last column is the large clinic's sensitivity in the scenario of young pilots.

| Option | Absent clinic | After young pilots |
|---|---|---|
| Unchanged | 69.0 / 37 / 83 | 73 to 76 |
| The label term fades over 4 replays | 70.1 / 47 / 75 | 70 |
| That, and a quarter of the distillation on improved outputs | 69.9 / 68 / 61 | 57 |
| The fade, and both directions against outputs that are renewed every 4 replays | 69.6 / 69 / 59 | 40 |
| The fade, and both directions for negatives | 71.6 / 78 / 53 | 68 |
| No fade, but noise on replayed rows | 70.4 / 44 / 80 | |
| No fade, but a lower bound on the mean probability | 69.6 / 69 / 58 | |
| The fade, and the mean probability held in both directions | 69.6 / 75 / 52 | 43 |
| The fade, and the lower bound | 70.7 / 78 / 52 | 61 |

All that were tried on young pilots cost them something, and a finding with a prevalence of one half gained nothing. So the fade needed conditions.

- **Rare findings only.** A joiner that teaches a rare finding to two small absent clinics then reached a sensitivity of 24 at a probability of 0.5, instead of 61.
- **And only until the held-out separation has gained 0.25 to 0.5.** That joiner reached 59. But ResNet-18 had gained 0.6 in its clinics' own last steps, and lost 34 points, against 35 unchanged.
  With a relative gain of 40 to 70% it lost 4 and -3.

The emulation overstated the bound. These are the lowest sensitivities on a running server, on seeds 1 and 3, and the joiner's above in the emulation.

| Option, under those conditions | Absent clinic | That joiner at 0.5 |
|---|---|---|
| Unchanged | 22, 34 | 60 |
| The bound on probabilities, divided by the labels' deviation | 41, 60 | 56 |
| The same, three times as strong | 59, 71 | 29 |
| The first, and distillation in both directions | 80, 71 | 27 |
| **The bound on `asin(sqrt(probability))`** | **73, 64** | **32** |

**Fix.** [The label term of a rare class fades, and that bound replaces it](../docs/replay.md#rare-classes). The fade follows the batches that the owner has missed, which the ledger already holds, so no format changed.
[The manual](../docs/learning.md#a-weakly-learned-finding) has runs on other seeds. The earlier scenarios of young pilots, a sole teacher and unknown findings still passed, once each.

**Cost.** The bound also opposes a tail that rightly becomes confident. In the emulation, the joiner that teaches a rare finding ended at 97.9 / 96 / 87 at its default threshold, instead of 98.3 / 97 / 88, and at a sensitivity
of 32 instead of 60 at 0.5. The absent clinics' specificity rose from 70 to 81 instead of 90.

## What remains

- Absent clinics still lose 2 to 6 points of AUROC, against 5 to 10 unchanged. Distillation in both directions from the first step lost 4 as well, so the label term is not the cause. More cached positives are the likeliest remedy.
- The bound restores the level of the stored outputs. A clinic whose last steps left it at a sensitivity of 57 was at 87 during one run, and had lost 32 points of specificity.
- The separation and the bound pool all absent clients. Young pilots' rows could end the fade for a mature clinic, and one clinic's rise could hide another's fall. Neither was measured.

**Tests.** In `tests/server/worker/test_replay_overfitting.py`, the sensitivity falls from 78 to 68 without the fix. `tests/tail/test_rare_classes.py` covers the rules, and has an expected failure for the cost.
`tests/server/worker/test_weak_finding.py` is an expected failure for the remaining loss of AUROC: 5.7 to 12.5 points on eight seeds, against a limit of 2.
On films, run the scenario `weak-finding` of `python -m experiments.learning film-forgetting`.

**A further cost.** An independent test, run by a model, compared the code with and without the fixes of this time on 14 findings, 11 of them synthetic. After a paediatric joiner, the worst finding had lost
19.8 points of specificity instead of 10.7, and more in all eight pairs. Mean sensitivity was 4 points higher. The bound is the probable cause.
