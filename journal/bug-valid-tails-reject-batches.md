# Valid tails passed `init`, and then rejected batches or failed every release

**Found by** an independent test of the tail's numerics, run by a model.

**Symptom.** Five kinds failed: integer outputs in bfloat16, `view` with one channel in `int4`, `view` in a branch for
large batches, an in-place layer that relied on channels-last weights, and a TorchScript submodule.

**Cause.** All outputs were converted to float32. `contiguous` keeps the stride of an axis of size 1. The memory format
was probed with two rows, and the weights lost theirs. TorchScript's table of parameters has no `update`.

**Fix.** Only floating-point outputs are converted, such inputs are copied, and the table is assigned by key. The other
two tails fall back to plain float32, which keeps channels-last weights. No probe reaches every branch, so a custom
tail's pass that raises is repeated in plain float32 (`test_tail_that_calls_view_only_for_very_large_batches_trains`). Such a batch costs two passes.

**Test.** `tests/tail/test_comparison.py::test_tail_that_depends_on_memory_formats_trains`, `test_one_channel_with_channels_last_strides_can_be_viewed`,
`test_outputs_keep_their_types_and_predictions_have_only_rows`, and the scripted layer of `test_steps_predictions_and_releases_equal_the_export`.
