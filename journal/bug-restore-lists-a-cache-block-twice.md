# After a restore, a retry listed a cache block twice

**Found by** an independent check of a recorded history under faults, run by a model.

**Symptom.** Clinics that had sent 256 rows had 288 to 384 cached. At a full quota, the copies would evict other rows.

**Cause.** A server that was cut off did not learn that its block was listed, and sent the command again. The others had meanwhile sealed the block again
for the restored tail, under a new ID, and only the ID made the command idempotent.

**Fix.** A replacement's ID keeps the first 32 bits of the original's. A block is not listed beside one with the same step and those bits.
The step alone would not do, because a large batch gives several blocks. IDs stay opaque to every reader, so no format changes.

**Test.** `test_replaced_block_is_not_listed_again_by_a_retry` in `tests/replay/test_quota.py`.

**Cost.** Among the few replacements of one block, a nonce has 64 random bits instead of 96.
