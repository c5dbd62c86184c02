# Some bfloat16 convolutions committed garbage

**Found by** an independent test of the tail's numerics, run by a model.

**Symptom.** A strided convolution with one output column gave updates that were 100% off, non-finite values, or a
crash.

**Cause.** oneDNN's kernels are wrong for some geometries. The guard listed the bad ones that were known, and was
created after the first probe.

**Fix.** The guard now lists the good ones, and exists from the first pass: plain 1D and 2D convolutions whose kernel
fits, with a stride of 1, of 2, or equal to the kernel. All others run on a contiguous float32 copy, at the speed of
float32. Random geometries refuted three wider rules: two output columns with a stride of 7, transposed and 3D
convolutions, and float32 on a channels-last input all failed or crashed. The final rule passed 38,190 random geometries
against float64, on an AMD EPYC without AMX.

**Test.** `tests/tail/cpu/test_small_images.py`.
