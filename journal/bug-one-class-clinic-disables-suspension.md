# A clinic with swapped columns was not suspended beside a clinic with one class

**Found by** an independent test of forgetting on public films, run by a model, with one server and frozen heads.

**Symptom.** Beside a clinic that had only normal films and most of the samples, a joiner with swapped columns took the sensitivity to COVID-19
from 85 to 11 with a small tail, and stayed active in 4 of 4 runs. Swaps were also missed without such a clinic, on a young tail, and at a clinic without COVID-19 cases.
An established clinic whose labels turned to zero cost the others 17 points.

| Cause | Fix |
|---|---|
| The node dropped every report, silently, unless most samples were of clinics whose last loss beat guessing. No loss beats guessing at a clinic with one class, and a last batch is noisy. | The vote applies only to labels that look random, since a match shows by itself that the tail predicts unseen rows. A clinic weighs as much as its loss by guessing. A veto is logged. |
| An output needed a standard deviation of 0.75. A young tail had 0.05 to 0.13 at an AUROC of 0.9. | A match needs only 70% of the deviation on the others' rows. |
| The rule asked which labels an output matched, and needed positives of that output's class. | It asks which output a class's labels match. |
| Labels without a positive have no effect, so nothing examined them. | A class that the clinic used to label, and that the tail still finds, is a conflict. |
| Sorting by one of many findings was diluted by the others' variance. | Each class is tested by itself. |
| The reference had an owner's first 32 held-out rows, with too few positives of a rare class. | The classes take turns in choosing the owners and their rows. |

[The other journal entry](bug-honest-joiner-suspended-for-confounder.md) has the method and the measure of harm.

## What a test of the fix found

A second independent test, run by a model, found three more misses.

| Miss | Fix | Afterwards |
|---|---|---|
| Labels that turned 95% zero, or a column that turned to 1, cost 40 to 59 points. | A label is missing below a quarter of its expected count, for negatives too. The mean output must confirm it, since a weak tail finds cases in any rows. | Stopped after 800 to 928 samples, at a loss of 16 to 24 points |
| Softmax labels that turned to one class looked sorted. | Only a class that has itself come in a run is excused. | Stopped after 11,000 to 16,000 samples, at a loss of 8 to 13 points of sensitivity |
| Columns shifted by one form no cycle, and cost mainly sensitivity. | Sensitivity counts for a class whose own output matches other labels. | Stopped after 736 samples |

A review by a model then saw the cluster test miss a swap in 1 of 5 runs. The output of a class that no client had kept its initial weights, fitted a swapped class best, and broke the cycle.
Such outputs no longer compete (`test_the_output_of_a_class_that_no_client_has_hides_no_swap`).

## What remains

The rule stopped 46 of the 57 recorded wrong clinics within 6,144 samples. The others had a wider definition, sorted rows, or errors that cost less than the limits on the held-out rows.
Those rows have been trained on, so they can hide a loss: with the perceptron, labels that turned to zero cost 16 to 23 points of sensitivity on unseen films, and were not stopped in 25,600 samples.
Measures that move earlier [also moved for harmless joiners](bug-honest-joiner-suspended-for-confounder.md#choosing-the-measure). `test_missing_labels_are_harmful_although_the_reference_rows_are_memorized` is expected to fail.

**Tests.** `test_a_label_that_becomes_rare_is_harmful_unless_its_cases_do`, `test_swapped_labels_are_refused_beside_a_large_client_with_one_class`, `test_a_client_whose_labels_turn_to_zero_is_examined`,
`test_small_outputs_conflict_only_if_they_match_other_labels` and `test_a_swap_conflicts_although_the_client_has_cases_of_only_one_of_the_classes`.

**Also open.** On new seeds, a swap at a clinic without COVID-19 cases was stopped in 3 of 9 runs. Most misses cost the others under 10 points, and one cost 23.
By the rule itself, a clinic with a conflict can be suspended for another's simultaneous harm to the same class. [Later attempts](bug-inverted-or-shuffled-labels-stopped-late.md#what-failed) fixed neither.
Each has an expected failure in `tests/replay/test_label_harm.py`.
