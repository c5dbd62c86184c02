# A head that writes its weights in evaluation lost its adapter or its thresholds

**Found by** an independent test of the clinic's files, run by a model.

**Symptom.** With a LoRA layer in `--head`, `predict` gave probabilities up to 0.49 off. With a max-norm constraint, `evaluate` fitted
thresholds and stored none. Only the first is a bug of 0.5.0.

**Cause.** The check of a new head, and each prediction, left it in evaluation mode. A checkpoint's unmerged weights were then loaded into a
layer that took them for merged. Thresholds are tied to a digest of the head, which a prediction had changed.

**Fix.** Checkpoints and kept heads are saved and loaded in training mode, and model files in evaluation mode, as 0.5.0 wrote them.
A prediction restores the head's mode and state dict. Predicting with a deep copy was rejected, since not every module can be copied.
The first fix had no lock, so one thread's prediction could put another's BatchNorm back in training mode.

**Cost.** Each prediction copies the head's state dict twice; that was not timed. A LoRA head that 0.5.0 fitted to a release was stored merged,
and nothing in the file says so. It needs the upgrade step in the changelog.

**Tests.** `test_head_that_merges_an_adapter_predicts_like_an_unmerged_one` and `test_prediction_keeps_the_thresholds_of_a_head_that_writes_its_weights`.
