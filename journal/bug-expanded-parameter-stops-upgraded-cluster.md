# An expanded parameter stopped an upgraded cluster

- **Found by:** An independent test of the tail's computation, run by a model.
- **Symptom:** A cluster of 0.5.0 with `nn.Parameter(tensor.expand(...))` had no worker after the upgrade.
- **Cause:** The probe for buffer updates wrote the parameter in place.
- **Fix:** The probe clones each parameter first.
- **Cost:** PyTorch cannot load an export into such a parameter, so `init` refuses the tail, and an existing cluster
  computes it in float32 and names it in `status`.
- **Test:** `test_tail_that_differs_from_its_export_is_refused_but_still_starts` in `tests/tail/test_comparison.py`.
