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

## A joiner's negatives without offsets (open)

[A later attempt](bug-custom-loss-blocks-a-class.md) reduced this, but caused worse bugs and was reverted.
[Damping](bug-joiner-with-other-cases-erases-sensitivity.md) now covers the built-in losses. In one run each with the small tail, one joiner then cost 20 points with
`balance_labels = false`, 3 with `cross_entropy` too, and 12 with `finding_offsets = false`. The rest of this section precedes it.

**A mask on the live gradient helps, and is not merged.** If a client has no positives of a class, and absent clients hold most of them, that output
gave the tail a gradient only on rows that predict it. The client still got the gradient of its whole loss, from a second pass. Under a softmax the
label's logit must lose the same amount, or it lowers the class anyway. A custom loss's counts came from the targets of live and replayed rows.

These are the absent teacher's sensitivities to COVID-19 before the joiners and at each later evaluation. Each is one run on one server, with frozen heads and the small tail.

| Case | Without the mask | With it |
|---|---|---|
| One joiner, `balance_labels = false` | 55; 27, 36 | 47; 63, 65 |
| The same with the ResNet tail | Not repeated | 70; 71, 70 |
| The same with `cross_entropy` | 26; 7, 9 | 34; 21, 32 |
| One joiner, `finding_offsets = false` | 25; 5, 10 | 21; 21, 37 |
| 24 joiners, `balance_labels = false` | 79; 64, 53, 53 | 84; 81, 76, 68 |
| 24 joiners, `finding_offsets = false` | Not run | 80; 70, 63, 61 |
| 24 joiners, custom loss | 83; 69, 54, 38 | 83; 90, 71, 68 |

With 24 joiners the sensitivity was still falling at the last evaluation. The mask's cluster test passed once and failed once with `cross_entropy`, for a reason that was not
found, and no film run had trained heads. In a one-process emulation, `source` and `paediatric` joiners ended within 0.3 points of their AUROC without it.

**What failed**, in that emulation, on one or two seeds:

- A penalty on the fall of the mean output of replayed rows, or of their positives, cost 4 to 8 points of AUROC, and the sensitivity stayed at 0. The tail was undertrained in those runs.
- Damping the live negatives by the fall on held-out positives left a loss of about 20 points with 24 joiners, against 25.
- Under a custom loss, releasing the classes that a row's owner lacks did not let a later clinic teach one: its sensitivity stayed at 0. It reached 15 to 25 if
  every client's lacked classes were also masked from the start.
