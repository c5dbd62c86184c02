# Errors of the cache's disk were hidden, and one file blocked every erasure

**Found by** an independent test with disk faults, run by a model.

**Symptom.** With a full cache volume nothing was cached, and every server was healthy. With one damaged inode of a share, no later
leave was confirmed on that server, and the keys of eight other clinics stayed on its disk.

**Cause.** Each pass turned a disk error into a silent retry, and ended at the first file that failed. That file came first again.

**Fix.** The last disk error makes the server unhealthy and is a warning of `status` until 15 s after the last failure. Erasure and
repair handle errors file by file, and an erasure is confirmed for each client whose files are all gone. A damaged inode reads as a
missing file, like a bad sector.

**Cost.** None. The owner of a share that cannot be overwritten stays pending on that server until its file system is repaired.

**Test.** `tests/server/cache/test_disk_errors.py`.
