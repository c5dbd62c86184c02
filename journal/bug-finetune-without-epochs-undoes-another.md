# `finetune --epochs 0` undid a concurrent `finetune`

**Found by** an independent reading of the clinic's commands by a model, and reproduced by the test.

**Symptom.** Both commands exited with 0, and the release had the head from before the fitting.

**Cause.** A run without epochs, which only fits thresholds or writes a model file, stored the head that it had loaded.

**Fix.** It stores nothing if the release's file has changed since it was loaded, and says so. Of two runs that both train, the later one still wins.

**Cost.** One more read of the file.

**Test.** `test_finetune_without_epochs_does_not_undo_a_concurrent_one`.
