# A fitted offset followed the prevalence of a clinic's last batches (fixed, but a trained head still follows them)

**Found by** three independent tests of the new [fitted offsets](bug-joiner-with-other-cases-erases-sensitivity.md), run by a model.

**Symptom.** A clinic trained 15 steps on new COVID-19 films only. On its ordinary films, its specificity at the default threshold then fell from 91 to 47. The table has related cases.

**Cause.** The offset absorbs the difference between the recent and the overall prevalence. The default threshold is the overall prevalence.

## The fix: a label shift in training

The ledger tracks each client's recent label counts. Where they differ from the totals by more than chance, the loss adds the difference of the log odds. The tail and the fit see the same loss,
so nothing winds up, and predictions omit the shift. A second offset for predictions was not built: it cannot be fitted from batches of one label, and would leave the tail and the head exposed.

One server with two workers trained a small new tail on ResNet-18 features of public films. Cells are the clinic's own sensitivity / specificity for opacities at the default threshold,
on two seeds that no tuning used. They start near 89 / 83. The trained head is a residual 1×1 convolution with Adam at 0.0003.

| Case | Head | Before the fix | With it |
|---|---|---|---|
| The prevalence rises from 0.7% to 27% | Frozen | 98 / 47, 99 / 34 | 90 / 79, 87 / 87 |
| It falls from 36% to 0.8% | Frozen | 80 / 94, 80 / 93 | 87 / 87, 87 / 88 |
| Three epochs of sorted rows | Frozen | 79 / 94, 78 / 94 | 88 / 84, 85 / 90 |
| 960 normal films: the sensitivity at 0.5 | Frozen | 31 to 2, 49 to 2 | 34 to 29, 48 to 30 |
| The rise | Trained | 95 / 65, 97 / 62 | 80 / 93, 85 / 89 |
| Sorted rows | Trained | 100 / 11, 0 / 100 | 90 / 77, 84 / 87 |
| 960 normal films | Trained | 4 / 100, 6 / 100 | 42 / 99, 38 / 100 |

The normal films really lower the overall prevalence, which explains a part of the fourth row. After 25 epochs at 69% instead of 10%, an absent clinic went from 91 / 85 to 91 / 88.

- The first version also shifted a supplement of false positives, children's normal films, and so hardly learned them: their specificity reached 35 instead of 85.
  The shift now shrinks where the predictions move against the labels. That gave 63, 78 and 86.
- The skip of the earlier attempt drops runs of positives but not of negatives. A clinic that only ever sent sorted rows had a sensitivity at 0.5 of 0 with it, and 9 to 13 without.
  It now applies only below feature level 5.

**What remains.** A trained head takes full gradients until a run is significant, which is about four batches at a prevalence of 8%. In six runs the normal films cost it 9 to 49 points at the default threshold,
against 73 to 85 in five runs before. After sorted rows, its sensitivity at 0.5 is near 0. Halving the evidence that replaces the window gave losses of 2, 5, 17, 8 and 55, the last two on new seeds.
It also shifted up to 4% of shuffled batches, so it was not kept. A prior of 1 label instead of 8 gained nothing. Removing the batch's mean residual from the head's gradient was not tried.
A change of the log odds below about 0.5 is not detected, and still goes into the offset.

**Cost.** Feature level 5, backup format 6, and four more floats for each client and class. With 14 findings and 32 rows, the fit and the shift take 610 µs a step on a busy machine, instead of 130.
A supplement of one label teaches less.

**Tests.** `tests/model/test_label_shift.py`, where `test_supplement_of_negatives_is_shifted_early` is expected to fail for the first batch, and `test_rise_of_prevalence_changes_the_gradient_but_not_the_offset`.
`tests/model/test_trained_head_shift.py` is an expected failure for a trained head, which is one bias there. On ten seeds it loses 13 to 15 points of sensitivity, and at most 2 with unchanged labels.

## Earlier attempts

**The second fix.** The fit skips a finding whose labels in the batch are all equal, if that is improbable for the client.

**The first fix made a worse bug.** It reweighted each batch to the overall prevalence. The tail's loss still calibrated at the recent one, so after a lasting change
the offset cancelled each shift of the tail, which shifted again. An emulation of 850 steps with a falling prevalence had shown little drift. An independent test with a rising one found it.

| Case, on a running server, mostly in one run | At first | Reweighted | With the skip |
|---|---|---|---|
| A supplement of positives: specificity | 47 | 88 | 86 |
| A supplement of normal films: sensitivity | 74 | 88 | 86 |
| The prevalence rises from 0.7% to 27%: specificity | 74 | 92 | 71 |
| It falls from 36% to 0.8%: sensitivity | 74 | 91 | 90 |
| Synthetic rows sorted by label: specificity at 0.5, which is 71 to 76 without fitted offsets | 41 to 49 | 85 | 62 |
| It rises from 10% to 69%: an absent clinic's specificity | 92 | 54 | 93 |

**What remained.** The third and fifth rows. The supplement of normal films also lowered the sensitivity at 0.5 for a finding of 8% from 62 to 0, and to 25 without fitted offsets.

**Rejected.**

- Skipping every batch with an improbable label mix gave 86 in the third row, but the absent clinic of the last row fell to 70.
- Adding the offset to the threshold gave 86 and 96 in the third and fourth rows. But it undoes the calibration of a joiner with other cases, whose offset is about -5.
- A threshold at the recent prevalence needs more stored state, and each window from 512 to 8,192 rows left a specificity of 83 to 85 in one direction.

**Class weights.** The fit at first divided its step by the class weight. With a weight of 20, a joiner with rare cases then stayed far from the first clinic's offset, and had 9 to 14 points
less sensitivity on the same films. Without the division it is within 3.

**Tests.** `tests/model/test_fitted_offsets.py`.
