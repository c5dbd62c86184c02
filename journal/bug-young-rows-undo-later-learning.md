# Rows cached from a young tail undid later learning

**Found by** an independent test of forgetting on real films, run by a model.

**Symptom.** Eight pilots trained 256 films each and stopped. A large clinic then reached a sensitivity of 64, and had 53 after a
joiner. With the pilots suspended it had 84.

**Cause.** Distillation pulled an output back to its stored value, also when the tail had since moved it toward the label.

**Fix.** An improved output is not distilled. With `cross_entropy` that is a view whose mixed labels have become more likely, unless the stored outputs
already gave its classes 0.9. With `multilabel`, an output may rise if either row of the mix has the finding, and fall otherwise. The large clinic now ends at about 80.

**What failed.** `multilabel` first compared losses on the mixed label as well. That let the outputs of positives fall toward the
fraction of their area, and a sole teacher lost 21 points of sensitivity on a running server, against none now. In an emulation, these did
not reduce that loss: a margin before an output counts as improved, temperatures of 1 and 4, a squared error, and new stored outputs at the client's departure.

For `cross_entropy`, three rules ran on a server. The loss is the mean one in `three_batch_norm-synthetic`, in one run. The sensitivity is the
large clinic's after the joiner, with a small new tail, on two seeds.

| A view is not distilled | Loss | Sensitivity |
|---|---|---|
| Never, as in release 0.5.0 | 0.6 | 50 |
| If its mixed labels are more likely | 1.3 | 75, 76 |
| If its classes together have gained 0.05 | 0.3 | 66, 61 |
| **If its mixed labels are more likely, and its classes had at most 0.9** | **0.7** | **71, 75** |

**Cost.** The rule leans toward positives. In the documented scenarios, absent clinics lose up to 1.7 points of specificity instead of 1.2, and less sensitivity.

**Tests.** `test_replay_restores_a_better_stored_output_but_not_a_worse_one`, `test_output_of_a_mix_with_a_positive_does_not_fall_to_the_mixed_label`.
