# `predict` refused a read-only state directory of 0.5.0

**Found by** an independent test of the stored files, run by a model. No release had the bug.

**Symptom.** "Permission denied: state/steps", where 0.5.0 predicts.

**Cause.** A schedule of 0.5.0 has no `max_sample_count`, so the `steps` file is consulted. Every read opened that file for writing.

**Fix.** A file without write permission is read without the lock. Other reads still open it for writing, because an exclusive
lock on NFS needs that.

**Cost.** One `access` call for each read.

**Test.** `test_records_of_a_read_only_file_are_read`.
