# The cache rounded away what distinguishes the rows of one-row batches

- **Found by:** The independent check in [the bounded wire error](bounded-wire-error.md), run by a model.
- **Symptom:** With offsets that all samples share, of 100 and 1,000 times the spread, a cached row's error was 0.5 and 5.2 spreads.
  In a batch of 8 it was below 0.04. The factor of 28 in that page belongs to an earlier encoding.
- **Cause:** One row has no differences between rows, so it was rounded to 8 bits at once, and only then compressed with its block.
- **Fix:** The row stays in float32 in the worker until its block is complete. No stored format changes.
- **Cost:** Such a waiting row takes four times the memory, and counts so against `MAX_COLLECTED_BYTES`.
- **Limit:** A block of one row, and feature maps that the budget lets stay uncompressed, have 8 bits as documented. Their error is about
  1/900 of a channel's range. Their stored outputs are computed on the rounded values, so replay stays consistent.
- **Test:** `test_rows_of_one_row_batches_keep_their_differences_under_large_shared_offsets` in `tests/replay/test_stored_rows.py`.
