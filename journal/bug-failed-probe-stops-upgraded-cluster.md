# An exception in a probe would leave an upgraded cluster without workers

- **Found by:** A model, which built replicas of 18 unusual tails with release 0.5.0 and with the new code.
- **Symptom:** Six that train on 0.5.0 failed: three that create a submodule in `forward`, and one each with a `meta` tensor,
  a `train` that refuses evaluation mode, and a loading hook that deletes a parameter.
- **Cause:** Exceptions of the probes reached the worker. Names from a probed instance were looked up in a new one.
- **Fix:** A probe's exception becomes the tail's problem, which `init` refuses and `status` shows. A lazily created
  parameter is such a problem. Lazily created buffers and `meta` tensors are served.
- **Cost:** After a failed probe of the buffers, none is merged and no counter advances. After a failed comparison, the tail computes in float32.
- **Test:** `test_tail_that_differs_from_its_export_is_refused_but_still_starts` and `test_valid_tail_is_accepted` in `tests/tail/test_comparison.py`.
