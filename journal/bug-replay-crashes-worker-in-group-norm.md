# Replay ended the worker in GroupNorm

- **Found by:** An independent test of the tail's computation, run by a model.
- **Symptom:** If GroupNorm was the first trainable layer and got a channels-last input, each replay pass ended the
  worker with SIGSEGV.
- **Cause:** PyTorch's CPU kernel crashes if it computes the weight's gradient without the input's. The guard against
  that ran only under autocast, and took a channels-last image of one pixel for contiguous.
- **Fix:** The guard asks PyTorch for the memory format, runs in float32 too, and there returns the input's format. That
  alone failed for a checkpointed or scripted GroupNorm, which the guard does not see. So the rows of a tail with custom
  code also get a gradient, which is discarded.
- **Cost:** That gradient in replay passes, and two more small passes at a worker's start.
- **Test:** `test_replay_trains_a_leading_group_norm_with_a_channels_last_input` in `tests/tail/test_comparison.py`.
