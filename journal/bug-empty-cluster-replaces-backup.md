# After a lost disk, a scheduled `backup` replaced the good backup with an empty one

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** A single server restarted on an empty disk. Until a clinic presented its receipt, it was healthy at version 2, and `backup`
from cron overwrote the only copy of the model.

**Cause.** Nothing compared the cluster's version with what the admin had seen.

**Fix.** `backup` refuses if the cluster is behind the version in the admin's `membership.json`, which each backup updates.

**Cost.** One more read. A read-only admin directory records no version, and has no such protection.

**Test.** `tests/admin/test_recovery.py::test_a_cluster_that_lost_its_disk_does_not_replace_the_backup`.
