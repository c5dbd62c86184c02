# A joiner with correct labels of correlated findings was suspended without a loss

**Found by** an independent test of forgetting on public films, run by a model. No release had the bug.

**Symptom.** Pneumonia was labelled as opacity too, as in CheXpert, and the earlier clinics' only cases were children. A joiner with ill and healthy patients of both ages was suspended
for shuffled labels. One with healthy children and ill adults was suspended for several inverted columns. The absent clinics still had an AUROC of 100.

**Cause.** [Two rules of 15519ff](bug-inverted-or-shuffled-labels-stopped-late.md) needed no loss, because they took each column as separate evidence. One confounder explains all the columns
of findings that occur together, and a parent finding can be positive on most films.

**Fix.** Both rules are removed. Only a swap suspends without a loss.

## Why no narrower rule

We wrote simulated joiners with correct labels against the first two ideas. None of the three was built.

| Idea | Counterexample |
|---|---|
| Count only uncorrelated columns as random, or demand many | On a source where the tail has no skill, the outputs are independent of the labels, exactly as for shuffled ones. The rule suspended such a joiner after 2,048 rows with 2, 3 and 14 findings, nested or independent. |
| Count only uncorrelated columns as inverted, or demand that each is common on the other's negatives | Two common, independent findings with a confounder each, such as age and projection. The rule suspended that joiner after 384 rows. |
| Demand a smaller loss, such as 5 points | It had already suspended 2 more of 20 correct joiners for one column. The second joiner above goes on to cost 4 to 12 points of sensitivity to opacity at a probability of 0.5. |

## Results

One real server, frozen heads, a small convolutional tail and three seeds. A loss is an absent clinic's, in points of sensitivity to its worst finding on unseen films, at a probability of 0.5.

| Joiner | With the rules | Without them |
|---|---|---|
| Correct, both ages | Suspended in 2 of 3 runs | In none |
| Correct, healthy children and ill adults | Suspended in 3 of 3 runs | In none |
| All columns inverted | Stopped after 544 samples, at a loss of 6 to 9 | After 544 to 1,952, at 18 to 21 |
| Shuffled | Stopped after 2,048 to 2,464 samples, at a loss of 13 to 24 | After 2,080 to 2,528, at 7 to 13 |

Neither correct joiner was suspended with ResNet-18's tail, or with 14 outputs, in one run each. Of four more correct joiners with nested findings and confounders, one was suspended for a loss,
which unseen films confirmed: 17 points at the clinic's threshold and 46 at 0.5. [That remains open](bug-honest-joiner-suspended-for-confounder.md).

**Cost.** Inverted and shuffled labels are [stopped late or never](bug-inverted-or-shuffled-labels-stopped-late.md#method-and-results) again: in the earlier records, 12 of 17 instead of 17, and 23 of 61 instead of 50.

**Tests.** `test_a_confounder_of_nested_findings_is_no_harm_without_a_loss`, `test_confounders_of_uncorrelated_findings_are_no_harm_without_a_loss` and
`test_a_source_on_which_the_tail_has_no_skill_is_no_harm_without_a_loss` in `tests/replay/test_label_harm.py`.
