# Predictions and releases omitted what a LoRA or LeViT layer had learned

**Found by** an independent test of the tail's numerics, run by a model.

**Symptom.** With LoRA, `predict` scored 0.27 and the export 0.99.

**Cause.** New weights were copied into a module that stayed in evaluation mode, with its merged flag and its cached
biases.

**Fix.** After each pass of a tail with custom code, the attributes of all modules are restored, and the next pass sets
the mode again. A module whose `train(False)` writes parameters stays unmerged. Calling `train(True)` before each load
would have fixed only tails that clear their caches there, and replay, which runs in evaluation mode, would still not
have reached the adapter. Tails of standard layers skip all this. The [comparison](tail-comparison.md) has the costs.

**Test.** `tests/tail/test_comparison.py::test_steps_predictions_and_releases_equal_the_export` and `test_replay_trains_an_adapter`.
