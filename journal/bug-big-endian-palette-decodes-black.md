# A big-endian palette image decoded black

**Found by** the check of pydicom's test files in [the clinic's input](clinic-input.md), and reproduced with a generated file.

**Symptom.** The image was nearly black, and was used.

**Cause.** pydicom reads an unsegmented table of 16 bits in the machine's byte order.

**Fix.** The colours of such a file are swapped.

**Cost.** Cached images are decoded again once, as after any upgrade to 0.6.0.

**Test.** `test_palette_of_16_bits_decodes_in_either_byte_order`.
