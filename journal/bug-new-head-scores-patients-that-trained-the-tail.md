# A new head with a larger holdout scored patients that had trained the tail

**Found by** an independent test of a clinic's year, run by a model.

**Symptom.** The manual advised a new head with a larger `--holdout` for a rare finding. After `training` was deleted, 221 of 286 scored patients had trained the tail.
The mean AUROC was 0.87, against 0.71 on the other 65.

**Cause.** With an incomplete record, every patient that any run had held out counted as untrained, although `related-ids.safetensors` still listed the earlier training images.

**Fix.** With an incomplete record, those images count as trained. The advice is gone.

**Test.** `test_new_head_with_a_larger_holdout_scores_no_patient_that_trained_the_tail` in `tests/cli/clinic/test_holdout.py`.

**Cost.** In such a directory, the training images of `finetune`, or of a run that stopped before its first step, are not scored either, since the record does not say which command added an image.
In a second test, a `finetune` with a smaller `--holdout` than `train` left 31 of 121 patients.
