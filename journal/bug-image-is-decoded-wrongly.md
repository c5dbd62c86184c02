# A valid window or VOI LUT was ignored, and half a JPEG was used

**Found by** an independent test of the clinic's commands, run by a model.

**Symptom.** Two kinds of DICOM file were shown with their whole range, and a cut JPEG file with a new end marker trained half gray.

**Cause.** The minimum width of 1 holds only for the function LINEAR. A LUT's start was read as signed only if the image's maximum was small,
whereas it is signed if the LUT's input can be negative. Neither Pillow nor imagecodecs reports libjpeg's warning about missing data.

**Fix.** The first two conditions are corrected. A JPEG image whose last row is uniform is decoded again with bytes inserted before its end marker,
which change only an incomplete image. A gray last row alone proves nothing, since a border may be gray.

**Cost.** Two more decodings of a JPEG image with a uniform last row, once. The cache keeps the digests of the corrected images, and so their positions.
A progressive file that is cut after its first scan gives a whole but coarser image, and is still used.

**Tests.** `test_truncated_jpeg_with_an_end_marker_is_damaged` and the two after it in `tests/clinic/scans/test_images.py`.
