# `predict` ran without the clinic's label counts

**Found by** an independent test of the clinic's commands, run by a model.

**Symptom.** After a recovery from a backup that preceded a clinic's training, a finding of 5% had a mean probability of 0.5,
and every film got a finding. `Trainer.predict` did the same for a clinic that had never trained.

**Cause.** Empty counts in the ledger were read as equal numbers of positives and negatives.

**Fix.** `require_label_counts` refuses a head whose steps a recovery lost, and a multilabel clinic without a step. The
checkpoint's counts are no substitute: the servers apply the ledger's offsets and gain, and the head fits a tail that is gone.

**Cost.** Such a clinic must run `train` before it predicts with the latest tail. Heads that are kept for releases still predict.

**Tests.** `test_head_with_lost_steps_predicts_only_after_it_has_trained_again`, `test_untrained_clinic_gets_no_probabilities_of_findings`.
