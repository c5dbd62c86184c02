# A fitted offset followed the prevalence of a clinic's last batches (reduced, still open)

**Found by** three independent tests of the new [fitted offsets](bug-joiner-with-other-cases-erases-sensitivity.md), run by a model.

**Symptom.** A clinic trained 15 steps on new COVID-19 films only. On its ordinary films, its specificity at the default threshold then fell from 91 to 47. The table has related cases.

**Cause.** The offset absorbs the difference between the recent and the overall prevalence. The default threshold is the overall prevalence.

**Fix.** The fit skips a finding whose labels in the batch are all equal, if that is improbable for the client.

**The first fix made a worse bug.** It reweighted each batch to the overall prevalence. The tail's loss still calibrated at the recent one, so after a lasting change
the offset cancelled each shift of the tail, which shifted again. An emulation of 850 steps with a falling prevalence had shown little drift. An independent test with a rising one found it.

| Case, on a running server, mostly in one run | At first | Reweighted | Now |
|---|---|---|---|
| A supplement of positives: specificity | 47 | 88 | 86 |
| A supplement of normal films: sensitivity | 74 | 88 | 86 |
| The prevalence rises from 0.7% to 27%: specificity | 74 | 92 | 71 |
| It falls from 36% to 0.8%: sensitivity | 74 | 91 | 90 |
| Synthetic rows sorted by label: specificity at 0.5, which is 71 to 76 without fitted offsets | 41 to 49 | 85 | 62 |
| It rises from 10% to 69%: an absent clinic's specificity | 92 | 54 | 93 |

**What remains.** The third and fifth rows. The supplement of normal films also lowered the sensitivity at 0.5 for a finding of 8% from 62 to 0, and to 25 without fitted offsets.
A second stored offset, for predictions only, was not tried.

**Rejected.**

- Skipping every batch with an improbable label mix gave 86 in the third row, but the absent clinic of the last row fell to 70.
- Adding the offset to the threshold gave 86 and 96 in the third and fourth rows. But it undoes the calibration of a joiner with other cases, whose offset is about -5.
- A threshold at the recent prevalence needs more stored state, and each window from 512 to 8,192 rows left a specificity of 83 to 85 in one direction.

**Class weights.** The fit at first divided its step by the class weight. With a weight of 20, a joiner with rare cases then stayed far from the first clinic's offset, and had 9 to 14 points
less sensitivity on the same films. Without the division it is within 3.

**Tests.** `tests/model/test_fitted_offsets.py`. One case of `test_change_of_prevalence_does_not_move_the_offset` is expected to fail.
