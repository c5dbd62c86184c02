# One rejected batch corrupted the checkpoint of a head with BatchNorm

**Found by** an independent test of the client library, run by a model.

**Symptom.** After one image of NaN, the only checkpoint had NaN running statistics. Training went on, and every
prediction failed.

**Cause.** The forward pass updates the buffers before the servers see the batch, and `train` saves the head as it ends.

**Fix.** The pipeline copies the buffers before each pass, and restores them if the batch gets no gradient. With overlap
a checkpoint can precede the rejection, so a pass with values that are not finite is undone at once. Training resets
statistics that an earlier release saved as NaN.

The weights had the same gap: an infinite pixel can give finite activations, which the servers accept, and a NaN gradient.
The update now raises before it changes a weight.

**Cost.** A copy of the buffers, and a sum of the activations and of each gradient, in every step.

**Tests.** `test_rejected_batch_leaves_no_trace_in_the_running_statistics`,
`test_accepted_batch_with_a_nonfinite_gradient_changes_no_weight`, `test_training_replaces_stored_statistics_that_are_not_finite`.
