# In bfloat16, LayerNorm's weights got a wrong gradient, and GroupNorm could crash

**Found by** the new [comparison with the export](tail-comparison.md), on a small Swin.

**Symptom.** The gradient of a LayerNorm that follows a bfloat16 layer, as in ConvNeXt and Swin, was 4% off for 1,568
tokens and 60 to 80% off for 25,088. While measuring that, PyTorch's GroupNorm crashed on a channels-last input that
needed no gradient, as a subclass gets it in replay.

**Cause.** PyTorch's CPU kernel for LayerNorm loses later terms of its sum over the tokens in bfloat16. The cause of the
crash is inside PyTorch's channels-last backward kernel.

**Fix.** The guard of the convolutions runs both cases on a contiguous float32 copy. A ConvNeXt stage was not measurably
slower. Inside `checkpoint`, the repeated pass is outside the guard, so such a tail falls back to plain float32.

**Test.** `tests/tail/cpu/test_small_images.py::test_layer_norm_sums_the_gradients_of_many_tokens` and the next one.
