# A scripted layer's buffer kept other clinics' batches

- **Found by:** An independent test of the tail's computation, run by a model.
- **Symptom:** After another clinic's prediction, `predict` was 88% off the export.
- **Cause:** The restoration of attributes walked `vars`, where TorchScript keeps no tensors.
- **Fix:** Scripted buffers are listed by `named_buffers`, and get their binding and values back.
- **Cost:** A copy of them in each pass.
- **Test:** `test_steps_predictions_and_releases_equal_the_export[build_scripted_buffers]` in
  `tests/tail/test_comparison.py`.
