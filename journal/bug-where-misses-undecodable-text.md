# `--where` kept rows whose text it could not decode

**Found by** an independent test of the clinic's commands, run by a model.

**Symptom.** In a cp1252 file, `--where 'consent!=révoqué'` removed no row.

**Cause.** Undecodable bytes are replaced, so that unused columns do no harm, and only image and label cells were checked for them.

**Fix.** A condition stops at such a cell if the lost byte could change its result, and `--readers majority` stops at such a reader.
Patient cells stay as they are: merging two IDs leaks nothing, and decoding them anew would change their hashes.

**Cost.** Those commands need `--encoding`.

**Tests.** The two `test_undecodable_*` tests in `tests/clinic/scans/test_labels.py`.
