# `Trainer` gave unclear errors for rows that are not pairs of tensors

**Found by** a check of [the clinic's input](clinic-input.md), run by a model.

**Symptom.** A dataset with text labels, dictionaries or PIL images ended in an error from inside PyTorch or the client, which did not name the dataset.

**Cause.** Nothing checked what the `DataLoader` returned.

**Fix.** `train` and `evaluate` collate with one function, which raises `ConfigurationError` with the expected form and the types that it got. There is no cost.

**Test.** `tests/clinic/test_trainer.py::test_rows_that_are_not_tensor_pairs_get_a_clear_error`.
