# A buffer assigned through `data` was never merged

- **Found by:** An independent test of the tail's computation, run by a model.
- **Symptom:** A moving average of the weights kept its initial value, so predictions stayed at chance.
- **Cause:** Only the buffer's identity was compared with its view of the weights, not its memory.
- **Fix:** The address is compared too. Reading that code showed that a release's pass copied the release's buffers into
  the committed weights, so only training passes now rebind buffers.
- **Cost:** None.
- **Test:** `test_buffer_assigned_through_data_is_merged_and_outlasts_a_release` in `tests/tail/test_comparison.py`.
