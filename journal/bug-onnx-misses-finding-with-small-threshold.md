# The ONNX file never named a finding whose threshold was near 0

**Found by** an independent test of a clinic's year, run by a model.

**Symptom.** For a finding without positive training labels, the fitted threshold was about 1e-9. `predict --model` named it in 54 films, and the ONNX file in none.

**Cause.** onnxruntime's Sigmoid has only absolute precision, and returns 0 below about 1e-7. The export's check allows an absolute error of 0.001.

**Fix.** The graph computes `1 / (1 + exp(-logit))`, which keeps its relative precision. Both now name the same 54 films.

**Test.** `test_threshold_near_zero_gives_the_decisions_of_predict` in `tests/clinic/test_onnx_export.py`.

**Cost.** Such a model must be exported again.
