# A write failed on a file system that cannot sync directories

**Found by** an independent review of libraries and formats, run by a model, by reading.

**Symptom and cause.** Some network file systems answer `fsync` of a directory with EINVAL. `backup` then reported a failure after it had replaced the file.

**Fix.** EINVAL is ignored, since such a file system has no other way to sync a rename. No real network share was tried.

**Test.** `test_directory_that_cannot_be_synced_is_no_error_unless_its_disk_fails`.
