# `audit` dated every erasure to the latest recovery

**Found by** an independent test of the operator's tools, run by a model.

**Cause.** A backup dropped the confirmations with the cache, and the new servers confirmed again.

**Fix.** A backup holds the time at which each leaver's keys became unrecoverable, and `recover` copies it into its `Recovery`.
The confirmations themselves cannot be kept, because they belong to server indexes and the number of servers can change.

**Cost.** A name and a time for each leaver. A leave after the backup, or in a backup of 0.5.0, still gets the recovery's time,
which is the earliest that can be proved.

**Test.** `test_erasure_keeps_its_time_through_two_recoveries`.
