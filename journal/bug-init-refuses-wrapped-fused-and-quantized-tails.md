# `init` refused four kinds of valid tails

- **Found by:** An independent test of the tail's computation, run by a model.
- **Symptom:** It refused symmetric quantization-aware training, `checkpoint_wrapper` around one layer, a layer that
  fuses branches in `train(False)`, and a `train` that returns None.
- **Cause:** In that order: loading resets an observer's `eps`; the wrapper names its submodule's tensors as its own;
  that `train` was disabled as LoRA's is; the result of `eval()` was called.
- **Fix:** A buffer that loading changes is judged by the compared passes; a tensor is looked up in the submodules too;
  `train` is disabled only if a probe gives the same outputs without it; no tail's `eval()` is chained.
- **Cost:** Replay runs in evaluation mode, so it does not train the branches behind a fused weight.
- **Test:** `test_valid_tail_is_accepted, test_steps_predictions_and_releases_equal_the_export[FusingTail,
  build_checkpoint_wrapper]` in `tests/tail/test_comparison.py`.
