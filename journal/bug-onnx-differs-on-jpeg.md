# The documented ONNX program differed from `predict` on JPEG films

**Found by** an independent test of the clinic's commands, run by a model.

**Symptom.** Probabilities differed by up to 0.03, and the documented limit was 0.01.

**Cause.** `predict` decodes a large JPEG file at a reduced scale and applies its EXIF rotation. The program in the docs did neither.

**Fix.** That program now decodes as `predict` does, and a test runs it from the page. Decoding at full scale in `predict` was rejected:
it would change the predictions of existing releases and, without the image cache, the digests on which positions and holdouts rest.

**Cost.** None. A program that decodes at full scale still differs.

**Test.** `test_documented_program_equals_predict_on_a_large_jpeg` in `tests/clinic/test_onnx_export.py`.
