# After `recover`, an unconfirmed erasure showed as `cache erased`

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** A clinic left while one server was off. After a recovery, the receipt had no pending server, although that disk still held its blocks.

**Cause.** Confirmations belong to server indexes. A backup dropped them, and the new, empty servers confirmed at once.

**Fix.** Backups and `membership.json` list each leaver's unconfirmed addresses, in a field that older readers ignore. `recover` intersects all its evidence,
data directories included, and records the remaining addresses as `replace-server` does.

**Cost.** Such a receipt stays pending for good. If no evidence holds a confirmation, as with only a backup of an earlier release, a server that did erase is listed too.

**Test.** `tests/admin/test_erasure_after_recovery.py`.
