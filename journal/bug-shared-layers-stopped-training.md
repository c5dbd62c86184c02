# With overlapped steps, a head's layer that is registered twice stopped training

**Found by** an independent test of the client library, run by a model.

**Symptom.** On a slow link, a head that used one layer twice, or kept its layers both as attributes and in an
`nn.Sequential`, never changed those layers again. `train` reported success, and a second call raised `ValueError`.

**Cause.** `torch.func.functional_call` swaps a parameter once for each of its names, and swaps back in the same order.
That left the predicted copy in the layer, while the optimizer updated the original.

**Fix.** The head uses `replace_tensors`, as the tail already did, which restores in reverse order. The prediction names
a parameter in every layer that holds it, so tied weights get the same copy.

**Cost.** None. Turning overlap off for such heads would have slowed them on exactly these links.

**Test.** `test_overlap_trains_every_parameter_of_a_head_with_shared_parts`.
