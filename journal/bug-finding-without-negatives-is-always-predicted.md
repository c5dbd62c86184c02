# A finding without training negatives is predicted in every film

**Found by** an independent test of a clinic's year, run by a model. It is open.

**Symptom.** All 300 of a clinic's first films had a finding that another clinic had taught the tail. After 200 mixed films were added, without training, `evaluate` gave it an AUROC of 0.50
and a specificity of 0, and `predict` named it in all 500. A finding without positives had an AUROC of 1.00 in the same run.

**Cause.** Probabilities follow the clinic's prevalence, which was 100%. The offset is then `log(positives / 1e-6)`, about 19, and float32 rounds the sigmoid of any logit over 17 to 1.
No fitted threshold can separate equal values. Near 0, float32 keeps their order.

**Why it stays.** The offset is a documented formula, and a smaller one or an empty cell would change the predictions of existing releases and models.
Float64 would change the type of the ONNX output, and help only after an `evaluate` on negatives. No fix was tried.

**Test.** `test_finding_without_training_negatives_keeps_the_order_of_its_logits`, a strict expected failure.
