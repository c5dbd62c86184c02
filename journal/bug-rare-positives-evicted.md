# A clinic's rare positives left the cache

**Found by** an independent test of the replay cache, run by a model.

**Symptom.** After a restart, any clinic's leave or a pause of five minutes, a clinic's further rows evicted its only positives of a rare finding.

**Cause.** The latest positives, which go into every block, were only in one worker's memory.

**Fix.** A worker that collects a client's rows reads each of its listed blocks once, and takes the positives that it lacks from there.
A positive that no block holds yet is still lost with its worker, until the clinic sends it again in the next epoch.

**Cost.** Each worker decrypts the cached rows of a `multilabel` client once while it serves that client.

**Test.** `test_new_worker_keeps_the_rare_positives_of_listed_blocks`.
