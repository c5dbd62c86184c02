# A joiner with correct labels was suspended for contradicting a confounder

**Found by** an independent test of forgetting on public films, run by a model, with one server and frozen heads.

**Symptom.** The only children of the earlier clinics had pneumonia. A joiner with healthy children was suspended for inverted labels after 384 to 960
samples, in 4 of 4 runs. The others had lost at most 0.4 points of AUROC. A joiner with children's pneumonia, beside clinics with adults' pneumonia, was suspended too.

**Cause.** The tail had learned age, so the joiner's labels looked inverted. A margin that was 10% smaller counted as harm, although the others' decisions were as good as before.
An inversion also counted as a permutation, which needed no harm at all.

**Fix.** [Harm is a loss of the others' AUROC, sensitivity or specificity](../docs/monitoring.md#automatic-suspension), of the kind that the conflict explains, while the conflict lasts.
Only a cycle of two or more classes is a permutation.

## Choosing the measure

A scratch copy of the server suspended nobody. It recorded each joiner's outputs and the others' held-out outputs, for 6,144 samples, while an absent clinic was scored on 600 or more unseen films.
The runs had frozen heads, three tails (ResNet-18's last stage, a small convolutional one and a perceptron), both losses, and one seed. Rules were then replayed on the records.

| Measure on the held-out rows | Result |
|---|---|
| The margin | It fell by 30 to 40% for correct joiners that cost 3 points of sensitivity or none. It did not fall for a swap that cost a young tail 20 points of AUROC. |
| The margin over the deviation within the classes | It fell by 18% where nothing was lost, and not at all where 37 points of sensitivity were. |
| The mean probability of the correct label | It overstated a confounder's cost: 15 points against 3. |
| Rates at the midpoint of the two classes' means | They moved by 25 points without a loss, and by none at a loss of 50. |
| Rates at the owners' thresholds, and AUROC | They followed the unseen films best, although late for a tail that has memorized the rows. Chosen. |

**Wrong guess:** that harm would separate correct from wrong labels. The healthy children's outputs equal those of an inverted column at every stage, and with ResNet-18 they do cost the others
20 to 36 points of sensitivity for some thousand samples, while the tail unlearns age. No rule on outputs can tell the two apart.

**Cost.** Wrong labels other than a full swap are stopped later than before, at [a larger loss](bug-one-class-clinic-disables-suspension.md).

## What new seeds showed

The first version of this fix suspended three correct joiners on the real server.

- **A confounder in a softmax formed a cycle.** Healthy children raised the pneumonia output and so lowered the normal one, which then matched the pneumonia labels by contrast. That output was
  the largest on only 29 to 42% of those rows, against 54 to 93% for a swap on a trained tail, so a cycle now needs a majority. Demanding consecutive evaluations instead
  delayed real swaps on a weak tail by up to 2,800 samples.
- **A run of negatives in sorted rows looked like labels that turn to zero.** A class that has come in a run of positives is no longer examined for that, nor is one whose output barely varies, as on a young tail.
- **An established clinic that changed to healthy children alone** looked the same, and still does.

**What remains.** A correct joiner that really costs the others is suspended: 3 of 88 in the records, which would have cost 21 to 58 points of sensitivity.

**Tests.** `tests/replay/test_label_harm.py`, `test_a_confounder_in_a_softmax_is_no_permutation` and `test_a_client_whose_labels_turn_to_zero_is_examined`.
`test_correct_labels_against_a_confounder_are_not_refused_for_a_loss` is expected to fail.
