# Replay erased a finding that earlier clinics had not taught

**Found by** two independent tests of forgetting on real films, run by a model.

**Symptom.** Six clinics left COVID-19 unknown, labelled it on 12 films, or never had it in a task without offsets. A seventh
taught it and stopped. After an eighth had trained, its sensitivity was 0 to 4.

**Cause.** Replay distilled every stored output, including untrained ones. The documented mask was only a side effect of the offsets.

**Fix.** Each loss masks what the owner has not trained: unknown labels row by row, and lacked classes by the owner's counts. A lacked
class keeps its label term only on rows that are wrongly given it. A custom loss is probed at three points for the outputs that it
depends on, and for their direction. Its rows have payload version 3, which release 0.5.0 skips.

| Case, on a running server | Release 0.5.0 | Now |
|---|---|---|
| Unknown, ResNet tail: sensitivity at the end | 1 to 3 | 66 |
| 12 labels, small new tail: the same | 0 | 71 to 86 |
| `finding_offsets = false`, ResNet tail: before and after the joiner | 59, 10 | 76, 63 |
| Unknown under a custom loss, small new tail: AUROC at the end | 56.6 | 95.2 |

**What failed.**

- A mask by counts alone misses the clinic with 12 labels.
- Masking the label term too let a joiner's class take over: in an emulation without offsets, absent clinics lost 12 points of specificity.
  Keeping all of it held the new finding at a sensitivity of 18 instead of 49.
- A small new tail without offsets now learns the finding, and keeps its AUROC, but the joiner lowers its sensitivity from about 70 to 45.
  That tail separates the finding by only 2.5 in its logit, and such a loss follows the pooled prevalence, so the joiner's correct negatives
  shift it. Fresher rows, unmixed views, four times the label weight and no row clipping each left a loss of 30 or more. Giving the
  teacher most of the draws left 17.

**Cost.** A custom loss is called four times for each batch. It has no label term, so a finding is learned more slowly than with a built-in loss.

**Tests.** `test_stored_output_of_a_class_that_the_owner_lacks_has_no_effect`, `test_replay_does_not_hold_a_finding_whose_label_is_unknown`,
`test_without_offsets_a_row_is_not_given_a_class_that_its_owner_lacks`, `tests/tail/test_custom_targets.py`.
