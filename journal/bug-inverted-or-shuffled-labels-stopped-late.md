# A clinic with inverted or shuffled labels was stopped late or never

**Found by** a comparison of [the rewritten suspension](bug-honest-joiner-suspended-for-confounder.md) with 221c64c, run by a model.

**Symptom.** A joiner with all columns inverted, or with the labels of other films, trained on for thousands of samples. In our repeats, an absent clinic lost up to 54 points of sensitivity before the suspension.

**Cause.** Every conflict except a swap needed a loss on the others' held-out rows. The tail has trained on those rows, so they lose late and little.

**Open.** 15519ff let two more conflicts suspend without a loss, under a public head. Both rules were removed, because they
[suspended clinics with correct labels](bug-honest-joiner-suspended-for-correlated-findings.md). Their reasoning was this:

- **Several inverted columns.** One confounder can invert two findings that occur together, but its healthy rows lack both. With inverted columns, the other finding is positive on most positives and on most negatives.
- **Several random classes.** A tail that has only memorized its rows predicts no honest joiner either. But its outputs then varied only 50 to 75% as much as on the others' rows, against 80 to 110% for shuffled labels.

## Method and results

A scratch server suspended nobody, and recorded a joiner's outputs and the others' held-out outputs for 3,584 or 5,120 samples of real films. Each rule was replayed on the records.
They cover frozen heads, three tails, both losses, 3 and 14 findings, and young and overfitted tails. Of the records, 107 have fitted offsets.

| Joiner | Records | Suspended by 221c64c | Without the two rules, as now | With them |
|---|---|---|---|---|
| Several inverted columns | 17 | 17 | 12, after 512 to 4,096 samples | 17, after 512 |
| Shuffled, several findings | 61 | 45 | 23 | 50, mostly after 2,048 |
| Shuffled, one finding | 5 | 4 | 1 | 1 |
| A swap without one of the findings | 34 | 0 | 3 | 3 |
| Honest, many with a planted confounder | 215 | 72 | 8 | The same 8 |

The same change began to apply the owners' fitted offsets to their rows, which the last row leaves out. With them, one inverted column was stopped in 22 of 25 records instead of 18, and three more
honest joiners with a confounder were suspended for a loss. Those three records have an earlier form of the offsets. Among 20 honest records with the final form, they added none.

With the two rules, on real servers with ResNet-18 and new seeds, inverted columns were stopped after 544 samples in 3 of 3 runs, and shuffled labels after 2,080 to 2,592 in 3 of 4. On a young small tail, shuffled labels were stopped in 1 of 2 runs,
and the miss cost 31 points of sensitivity. None of 14 honest joiners was suspended.

## What failed

| Attempt | Gain | Why it was dropped |
|---|---|---|
| A loss of 5 points for one inverted column that is positive on over two thirds of the rows | 12 were stopped sooner | It suspended 2 more of 20 honest joiners, which had mostly ill adults and some healthy children. |
| Label combinations that no other clinic has | | Not built. An honest joiner that marks pneumonia as opacity too had such a combination, and an effect of -2.2. |
| Counting sensitivity for any match | One more swap without one of the findings | Two more honest joiners |
| A loss of 5 points for any match | Six more such swaps | Children's pneumonia matched the COVID-19 output at a clinic without COVID-19, and was suspended. |
| Allowing effects of four standard errors, since a small clinic's rows repeat | Four more shuffled clinics | A simulated honest joiner with effects of 0.2 was suspended. |
| No minimum deviation for several random classes | Young tails | Their loss was complete by 2,048 samples, and an honest joiner came close to the limits. |

## Other measures of the loss

We replayed these on [184 newer records](bug-early-rows-hide-a-loss.md#method), without the node's veto for random labels. Many of the honest joiners were built to conflict.
A loss is an absent clinic's worst one of sensitivity or specificity, on unseen films at its default threshold, as a mean over the wrong joiners.

| Measure on the held-out rows | Honest suspended, of 115 | Wrong suspended, of 69 | Largest loss | Loss at the suspension or the end |
|---|---|---|---|---|
| Rates at 0.5, as now | 8 | 35 | 20.0 | 11.1 |
| Rates at the owners' prevalence | 5 | 19 | 21.1 | 11.8 |
| Either of those | 12 | 40 | 19.5 | 11.6 |
| Mean probability | 15 | 40 | 20.0 | 10.2 |
| Mean probability without the owner's log odds | 5 | 35 | 20.1 | 11.0 |
| The same, with limits of 8 and 4 points | 9 | 41 | 19.8 | 10.6 |
| A margin that falls by 20%, 30% or 40% | 20, 14, 5 | 31, 22, 7 | 18.8, 20.2, 21.3 | 8.0, 9.5, 9.1 |
| As now, and missing labels are judged on 128 and 256 rows too | 10 | 37 | 18.9 | 11.0 |
| For comparison: any confirmed conflict suspends | 37 | 60 | 16.7 | 10.3 |
| For comparison: no loss suspends | 0 | 0 | 22.4 | 8.7 |

None lowers the loss without suspending more honest joiners, so the rule is unchanged. The fifth row spares three honest joiners, which is too few to trust as the best of a dozen candidates.

**Wrong guess:** that the owner's threshold would show more. Memorized positives lie far above it, and cross 0.5 first.

The measure is not what limits the protection: even suspending at every confirmed conflict saves only 3 points. When an established clinic's labels turn constant just as the others stop, most of the loss comes within 500 to 800 samples,
before the conflict is confirmed. It reached 74 points of sensitivity and 91 of specificity, and 56 of sensitivity for a correct change to NIH's normal films. In the five wrong clinics' runs that we read, most of it passed again
without a suspension, so a suspension at the peak keeps the worst tail until a `restore`. Earlier damping is untried.

## What remains

- Inverted columns are stopped only after a loss. For one column, that was often 20 to 30 points of sensitivity on unseen films, and once 40. For several it was up to 54.
- Shuffled labels cost up to 27 points in the 2,048 samples that tell them from hard films, and most such clinics train on after that.
- The blame for another clinic's harm is unchanged, since the monitor has no tail without one clinic's steps. On servers, we let an honest joiner with a confounder train beside a clinic
  with the same column inverted. It was not suspended in 6 runs.

**Tests.** `test_one_inverted_column_is_harmful_without_a_loss`, `test_several_inverted_columns_are_harmful_without_a_loss` and `test_shuffled_labels_of_several_classes_are_harmful_without_a_loss` are expected to fail.
