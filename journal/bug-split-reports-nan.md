# `split` refused a model for a difference of "nan%"

- **Found by:** The work on [splitting models](model-splitting.md), with a random EfficientNet-B0.
- **Cause:** The relative difference is 0/0 if the outputs vanish. Those of transformers' randomly initialized B0 are exactly 0.
  The original run was not kept, and timm's own random B0, with outputs of 2e-4, splits with and without the fix.
- **Fix:** The difference is computed in float64, so that very small outputs are compared. Outputs that are all zero or not finite
  verify nothing, and the error now names that cause. It costs nothing.
- **Test:** The last two of `tests/pretrained/test_cutting.py`.
