# A new decoder with an empty image cache trains images twice (open)

**Found by** reading the limits in [resuming](resume.md), and reproduced by a model with a replaced decoder.

**Symptom.** After an upgrade that changes decoded pixels, and the loss of an image's cache entry, the image is a new sample. An unfinished epoch trains it again.

**Cause.** A sample's ID hashes its name and pixels, and only the image cache maps the new pixels to the old digest.

**Not fixed.** The name alone cannot decide, since an export can put another film under it. A fix needs a hash of each file's bytes in the
training record, which would help only with records written after it.

**Test.** `test_image_keeps_its_id_with_a_new_decoder_and_an_empty_cache`, an expected failure.
