# A buffer that started as None kept the probe's NaN, or another clinic's batch

**Found by** an independent test of the tail's numerics, run by a model.

**Symptom.** Every valid batch was rejected, or one clinic's batch changed another's loss at constant weights.

**Cause.** The buffers to restore were listed before any pass had filled this one.

**Fix.** Each pass of a tail with custom code restores all attributes, and not a list of names. The owner of such a
buffer stays in evaluation mode, as for other running statistics. Counters of passes are exempt, or a warm-up would
never end. State in another object cannot be restored, and the [comparison](tail-comparison.md) refuses it.

**Test.** `tests/tail/test_comparison.py::test_steps_predictions_and_releases_equal_the_export`.
