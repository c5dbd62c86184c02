# A fitted offset followed the prevalence of a clinic's last batches

**Found by** two independent tests of the new [fitted offsets](bug-joiner-with-other-cases-erases-sensitivity.md), run by a model.

**Symptom.** A clinic trained 15 steps on new COVID-19 films only. On its ordinary films, its specificity at the default threshold then fell from 91 to 47. The table has related cases.

**Cause.** The offset absorbed the difference between the recent and the overall prevalence. The default threshold is the overall prevalence.

**Fix.** The fit reweights each batch's positives and negatives to the overall prevalence. A batch with only one of them moves nothing.

| Case, in one run each on a running server | Before | Now |
|---|---|---|
| A supplement of positives: specificity | 47 | 88 |
| A supplement of normal films: sensitivity | 74 | 88 |
| The prevalence rises from 0.7% to 27%: specificity | 74 | 92 |
| It falls from 36% to 0.8%: sensitivity | 74 | 91 |
| Synthetic rows sorted by label: specificity at 0.5 | 41 to 49 | 85 |

**Rejected.**

- Adding the offset to the threshold gave 86 and 96 for the two changes of prevalence. But it undoes the calibration of a joiner with other cases, whose offset is about -5.
- A threshold at the recent prevalence needs more stored state, and each window from 512 to 8,192 rows left a specificity of 83 to 85 in one direction.
- A lower weight for batches with an unlikely label mix was meant to keep the tail and the offset from drifting apart. No such drift showed without it, in 850 emulated steps.

**Cost.** A clinic whose batches have one row, or are sorted by label, gets little or no offset. It can harm the others as it did before there were fitted offsets.

**Test.** `test_change_of_prevalence_does_not_move_the_offset`.
