# A finding without training negatives is predicted in every film

**Found by** an independent test of a clinic's year, run by a model. It is open.

**Symptom.** All 300 of a clinic's first films had a finding that another clinic had taught the tail. After 200 mixed films were added, without training, `evaluate` gave it an AUROC of 0.50
and a specificity of 0, and `predict` named it in all 500. A finding without positives had an AUROC of 1.00 in the same run.

**Cause.** Probabilities follow the clinic's prevalence, which was 100%. The offset is then `log(positives / 1e-6)`, about 19, and float32 rounds the sigmoid of any logit over 17 to 1.
No fitted threshold can separate equal values. Near 0, float32 keeps their order.

**Attempts.** Each ran once on the case above, on real processes. 226 images were scored, and about 340 of the 500 films have the finding.

| Change in `Classifier` | AUROC | Sensitivity | Specificity | Predicted in |
|---|---|---|---|---|
| The sigmoid in float64 | 0.99 | 0.94 | 0.96 | 340 films |
| A count of 0 negatives taken as 1, which lowers the logit by 13.8 | 1.00 | 0.95 | 0.94 | 342 films |

**Why it stays.** Both work once `evaluate` has seen negatives, and both change the probabilities of existing releases and models. Float64 changes the last digits of every finding's, and a float32 ONNX output
cannot express its threshold. The count changes only such a finding, but a stored threshold that was fitted near 1 would then miss its cases. The count is the better fix,
and needs a stored field that tells new releases, models and thresholds from existing ones.

**Test.** `test_finding_without_training_negatives_keeps_the_order_of_its_logits`, a strict expected failure.
