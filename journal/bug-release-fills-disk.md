# A release could fill a disk and end the node

**Found by** an independent stress test, run by a model, by reading.

**Symptom and cause.** Each attempt to store a release that did not fit filled the disk for a moment, and a node exits when a write fails.

**Fix.** A server writes a release only if 16 MiB, and its size again, stay free. A release is also dated by the cluster's clock now, like a backup.

**Test.** `tests/storage/test_release_store.py`, with a simulated disk, and `test_it_dates_no_release`.
