# One flipped bit changed a clinic's predictions silently

**Found by** an independent test of power losses and disk faults, run by a model.

**Symptom.** Damaged heads, model files, thresholds and cached images gave other predictions, and a damaged schedule skipped epochs. A damaged point of a server's history entered the network's mean.

**Cause.** Neither safetensors nor SQLite has checksums. The history's points have one, but the query for the mean ignored it.

**Fix.** A tensor file's metadata has an XXH3 checksum of the other metadata and of the tensors' names, types, shapes and bytes. It is optional, so older files open.
A row of the image cache has one checksum for its pixels and one for its other columns, so that a scan of the cache reads no pixels.
Damaged pixels are decoded again at each use and not written back, because replacing a row with a wrong page link would free another row's pages.
The history verifies the points before it sums them.

**Cost.** One hash for each read and write. Files of 0.5.0 stay unchecked until they are rewritten.

**Tests.** `tests/clinic/test_tensor_file.py` flips every bit of a file. Also `test_damaged_cache_row_is_read_from_the_image_again` and `test_damaged_score_does_not_enter_the_mean`.

**The JSON files** followed later. A flipped digit in `releases/DIGEST.json` changed a release's predictions, one in `direct-steps.json` the position, and a flipped key in
`client.json` forgot a leave. Each now has the key `checksum`, over its other keys as parsed, so that a later release can add fields. Earlier releases ignore the key, and
drop it when they rewrite the file. `tests/client/test_checked_config.py` flips every bit.
