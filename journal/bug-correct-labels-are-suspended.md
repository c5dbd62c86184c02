# Clinics with correct labels were suspended

**Found by** an independent test of [automatic suspension](bug-wrong-labels-erase-other-clinics.md), run by a model, before any release had it.

## Harder films

**Symptom.** Four clinics trained pneumonia against normal on RSNA films. A hospital with 999 NIH films and their published labels was suspended after about 3,000 samples,
although the others kept their AUROC.

**Cause.** Any effect below 0.5 counted as a miss, and with one finding a miss means that the tail predicts no class. The tail then rightly became less confident,
and that lowered the others' margins by over 20%.

We recorded the outputs of joiners that nothing suspended, with frozen heads, and replayed both rules on the records.

| Joiner | Runs | Lowest effect over 2,048 rows | Others' loss of margin, of effect | Suspended by the old rule | By the new rule |
|---|---|---|---|---|---|
| NIH, small tail | 5 | 0.23 to 0.40 | 19 to 33%, about 2% | 3 | None |
| NIH, ResNet-18 | 2 | 0.50 and 0.53 | 25 to 32%, 4 to 6% | None | None |
| 999 shuffled, small tail | 5 | -0.09 to 0.02 | 27 to 44%, up to 2% | At 2,094 to 2,510 rows | At 2,094 to 3,125 |
| 5,000 shuffled, ResNet-18 | 1 | -0.17 | 35%, under 1% at 7,000 rows | At 768 | At 2,048 |
| 480 shuffled, ResNet-18 | 1 | 0.18 | 36%, 2% | At 1,152 | Never |
| 999 inverted, small tail | 5 | -1.4 to -1.0 | Not read | At 640 to 1,511 | The same |

**Fix.** A miss without a match suspends only if the effect over 2,048 rows is significantly below 0.15, and no class has a significant one. Earlier misses only record the others' peak margin.

**What failed.**

- **Requiring a loss of the others' effect.** NIH films cost as much of it as shuffled labels, or more.
- **A shorter window.** NIH films had an effect of -0.23 over 128 rows, and 0.13 over 1,255.
- **Never suspending without a match.** The 5,000 shuffled films then cost 11.5 points of sensitivity in five epochs, against 5.6 with the suspension.
- **Trusting one match.** In the new test, with 14 findings, an output matched some other finding by chance. The same pair must now match at two evaluations. A loss of margin needs two anyway.

**Cost.** Shuffled labels are stopped later, and those of a small clinic may never be, since the tail memorizes them. In 35 epochs, the 480 films cost the others at most
0.9 points of AUROC and 2.4 of sensitivity. `test_shuffled_labels_of_a_small_client_are_harmful` is expected to fail.

## Batches with one class

**Symptom.** With the reference task and private heads, 13 of 25 joiners whose batches cycled through the classes were suspended on a young tail.

**Cause.** A class's positives and negatives then come from different steps. The head and the tail move toward the latest class, so the margin measures that
movement, and correct labels can look inverted or swapped.

**Fix.** A client is not examined while its labels vary between batches far more than by chance. **Cost.** Wrong labels in sorted batches are not seen.
In seven runs with straddling or mostly equal batches, none of 28 joiners was suspended.

**What failed.** Skipping only batches whose labels are all equal. With batches that straddled two classes, a second independent test still saw 6 of 28 joiners suspended.

**Tests.** `test_correct_labels_of_hard_films_are_not_harmful` and `test_sorted_batches_are_no_evidence`.
