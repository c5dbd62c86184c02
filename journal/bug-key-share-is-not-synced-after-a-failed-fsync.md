# A key share whose fsync had failed counted as stored

**Found by** a review of the code, and reproduced by an independent test of the operator's tools, both run by models.

**Symptom.** On one server, one fsync of a share failed. 256 rows were listed as cached, and a power loss a few seconds later lost them all.

**Cause.** The retry read the share from the page cache, and wrote nothing.

**Fix.** A share or escrow key whose write fails is overwritten with zeros and deleted, so every reader finds it missing.

**Cost.** None.

**Test.** `test_share_whose_fsync_failed_is_written_again`.
