# An established clinic's supplement cost idle clinics their sensitivity (reduced, still open)

**Found by** an independent test of forgetting, run by a model.

**Symptom.** Four clinics trained together. One then trained 1,024 correctly labelled films of another source, while the others were idle. They lost 12 to 62 points of sensitivity at the default threshold.

**Cause.** Replay's weight and the damping rise only after the others have missed about eight batches each. By then the tail had moved.

## The fix

- While clinics with a reset [label window](bug-fitted-offset-follows-last-labels.md) send the live rows, idle clinics count as absent at once.
- An idle clinic whose own window is reset must first miss one batch. The first version exempted it wholly, and a second independent test, run by a model, measured losses of 55 and 28. They are now 3, 11 and 6.
- The version that commits a reset updates the replay plan, without the periodic delay of up to 0.2 s.
- A batch of one label also resets the window if its log loss in that class is at least 8. The counts alone need about four batches.
- The ledger tracks the window of clinics without fitted offsets too, such as the earliest ones of a `cross_entropy` task. Their loss is unchanged.

One server trained a small new tail on ResNet-18 features of public films. Cells are an idle clinic's largest loss of sensitivity at the default threshold, over three findings and a check every 256 samples.
Each figure is one run, and equal seeds vary with the timing. No tuning used the last column's seeds, except ResNet-18's.

| Supplement | Before | Without the log loss | With all parts |
|---|---|---|---|
| Children's normal films | 17, 60, 23 | 21, 21, 16 | 12, 1, 49, 17, 7 |
| Another source's normal adults | 17, 38, 23 | 16, 9, 13 | 8, 6, 4 |
| The same, with `cross_entropy` | 36, 43, 43 | 5, 8, 13 | 11, 24, 11 |
| Another source's COVID-19 | 7, 4, 56 | 6, 3, 24 | 6, 5, 1 |
| Children, half with pneumonia | 12, 58, 50 | 8, 7, 17 | 8, 14, 9 |
| Children's normal films, with ResNet-18's own tail | 30, 17 | 3 | 2 |

## Attempts

These trained the children's normal films, which had cost 60 and 62 on the first two seeds.

| Change | Loss | Kept |
|---|---|---|
| A label shift that predictions do not shrink | 40, 70 | No |
| The offset's full rate during a shift | 73, 29 | No |
| Replay's full weight | 31, 20 | Yes |
| That and the damping | 5, 7 | Yes |
| Both and the offset's full rate | 25, 37 | No |
| Both, only after a reset of the window | 28, 28, 9, 22, 1, 32 | Yes |
| That and a plan every 0.02 s | 15, 15, 13, 3, 4, 25 | As an update at the reset |
| That and a log likelihood ratio of 5 instead of 8 | 13, 11, 4, 13, 2, 0 | No: shuffled rows would reach it 20 times as often |

A label shift for the earliest clinics of a `cross_entropy` task gained nothing.

**What remains.**

- The first batches still train at the full rate. The seed with 49 gave 8 and 42 in two more runs; why is not known. At a threshold of 0.5, the losses reach 44.
  In the last column's `multilabel` runs, the loss at the default threshold was at most 4 after 1,024 samples.
- The clinic can be suspended for that harm, which ends the recovery. The 24 above stayed at 23. With `cross_entropy` and normal adults, it was suspended in 3 of 6 runs, against 0 of 6 before the fix.
- Films of another source with the usual label mix reset no window.

**Cost.** While a clinic with a reset window trains alone, replay has its full weight and the tail learns more slowly. With 14 simulated findings, the counts of shuffled rows reset a window in at most 0.24% of batches.
A plan for 600 clinics takes 6 ms longer. After sorted rows, supplements and changes of prevalence, the clinic's own scores were about as before, in one to five runs each.

**Tests.** `tests/replay/test_supplement_replay.py`, with an expected failure for the first batch, `test_reset_label_window_updates_the_plan_without_delay`,
`test_first_batch_of_false_positives_resets_the_window` and `test_client_without_offsets_has_recent_counts_but_no_shift`.
`tests/server/worker/test_change_of_source.py` is an expected failure for an unchanged label mix, with a linear tail and the rule `sum`. On eight seeds an idle client loses 30 to 36 points, and at most 4 with the same source.
Synthetic rows with a convolutional tail and the default rule showed no such loss.

## Absence by time

Every trigger above waits for the supplement's first commits, because no clinic misses a batch while none trains. In this attempt, a clinic also becomes absent after 32 of its own intervals
between batches, and no sooner than after 8 s. The plan is updated during a pause, so replay has its full weight before the first batch, whatever the labels are.

These runs used the setup of the first table, a pause of 12 s before the supplement, and four seeds that no tuning used.

| Supplement | Unchanged | With absence by time |
|---|---|---|
| Children's normal films and another source's COVID-19, in the usual label mix | 20, 17, 3, 20 | 5, 3, -1, 6 |
| Children's normal films | 9, 6, 6, 9 | 5, 4, 4, 4 |
| Another source's normal adults, with `cross_entropy` | 9, 3, 9, 7 | 4, 10, 1, 2 |

It was not kept:

- The clinic learns its new films more slowly. In the first row, its AUROC on them after 1,024 samples was 92.2, 95.0, 89.9 and 98.8, instead of 96.4, 96.2, 97.0 and 99.3.
- In the last row it was still suspended in one of four runs, as often as unchanged.
- It changes the plan after every pause or outage, and the scenarios of the manual were not run with it.
- It cannot help if the supplement follows the others' training without a pause.
