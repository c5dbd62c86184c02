# `evaluate --model` with a new state directory scored trained patients

**Found by** an independent test of the clinic's commands, run by a model.

**Symptom.** A clinic kept a model, left, and deleted its state. With an empty `--state`, `evaluate` scored all 300 patients of a table of
follow-up or renamed films, of whom 274 were trained, and said that it had left out none.

**Cause.** A model file has only the hashes of its images' names. Their patients are in the state directory, and a missing entry read as no patient.

**Fix.** Each of the head's images must be known to the state directory or be named in the label file. Otherwise `evaluate` stops
without `--all`, and `finetune` scores nothing. Storing the patients' hashes in the model was rejected, because short IDs can be guessed from them.
A model also stores whether its state directory's record had gaps, since the label file cannot fill those. Models of 0.5.0 do not say.

**Cost.** A separate test set needs `--all` once the state directory is gone.

**Test.** `test_model_with_a_new_state_directory_needs_the_rows_of_its_training` in `tests/cli/clinic/test_holdout.py`.
