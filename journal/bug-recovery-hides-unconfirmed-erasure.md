# After `recover`, an unconfirmed erasure showed as `cache erased`

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** A clinic left while one server was off. After a recovery, the receipt had no pending server, although that disk still held its blocks.

**Cause.** Confirmations belong to server indexes. A backup dropped them, and the new, empty servers confirmed at once.

**Fix.** Backups and `membership.json` list each leaver's unconfirmed addresses, in a field that older readers ignore. `recover` intersects all its evidence,
data directories included, and records the remaining addresses as `replace-server` does.

**Cost.** Such a receipt stays pending for good. If no evidence holds a confirmation, as with only a backup of an earlier release, a server that did erase is listed too.

One real server of each of the backup formats 1 to 5 confirmed an erasure. It was listed after `recover` from its backup, and not with its data directory as `--evidence`.
Those formats drop the confirmations, so the backup cannot tell a server that erased from one that was off. Listing neither would restore this bug.

**Test.** `tests/admin/test_erasure_after_recovery.py`.
