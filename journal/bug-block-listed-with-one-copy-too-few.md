# A cache block could be listed with one copy too few

**Found by** the design work on [the cache's durability](cache-durability.md#replies-that-outlive-their-disk), by reasoning.

**Symptom.** A holder confirms a block, restarts from an older copy of its disk and reports that it is healthy, all before the listing commits.
If the other holder's disk is then lost, the listed block exists nowhere. A scripted schedule of the cache's simulation shows it; 150 random ones did not.

**Cause.** Only a new escrow key voided the listings in flight, and the old copy still had the key.

**Fix.** Every start raises the epoch. The first round of an epoch now applies no cache command that names an escrow revision, and raises that revision by
counting up one key's generation. The sender repeats its copies. This commits no version of its own, so it hides no rollback from the receipts, and no format changes.

**Rejected.** A new key at each start, for the receipts' sake. A new key when etcd's marker finds a copy: that misses a cache directory that is restored alone.

**Cost.** After a failover or a restart, the blocks in flight are sent again, and a key rotation in flight can need a second attempt.

**Tests.** `tests/simulation/cache/test_restored_holder.py` and `tests/commit/test_escrow_revision.py`.
