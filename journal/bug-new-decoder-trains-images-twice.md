# A new decoder with an empty image cache trains images twice

**Found by** reading the limits in [resuming](resume.md), and reproduced by a model with a replaced decoder.

**Symptom.** After an upgrade that changes decoded pixels, and the loss of an image's cache entry, the image is a new sample. An unfinished epoch trains it again.

**Cause.** A sample's ID hashes its name and pixels, and only the image cache maps the new pixels to the old digest.

**Fix.** `image-digests.safetensors`, outside the cache, maps the hash of each file's bytes to the digest of its pixels as first decoded. A file without
a cache entry takes its digest from there, so IDs, the holdout and thresholds need no change. Each cache row has the file's hash too, so a map that a crash
left incomplete is completed by the next command. `--head-weights` imports the map with the training record.

**Rejected.** The name alone cannot decide, since an export can put another film under it. IDs from the bytes alone would change every stored ID, and
a re-anonymized film would be a new sample.

**Cost.** Each decoded file is read once more, and the map takes about 40 bytes an image. It starts with the first command of 0.6.0: earlier
releases stored nothing but the cache from which the old digest could be found.

**Test.** `test_image_keeps_its_id_with_a_new_decoder_and_an_empty_cache`.
