# Erasure receipts are false after `replace-server`

**Found by** an independent test of disk faults, run by a model.

**Symptom.** A receipt credited the new address with an erasure from before it was added. A machine that
had never confirmed disappeared from the receipt, with the leaver's files still on its disk.

**Cause.** Confirmations are stored by server index, and were shown with the current addresses.

**Fix.** From feature level 3, a change of address commits the old address and the departed clients whose
erasure it has not confirmed. Their receipts keep it as pending, and say that its disk must be destroyed.
Other earlier receipts keep it as the machine that erased.

**Cost.** Such a receipt stays pending for good, even if the disk moved to the new machine and was erased
there. Replacements from before 0.6.0, and those under the same address, are not recorded. A receipt of a
later leave lists only the servers of its time.

**Tests.** `tests/server/node/test_erasure_report.py`, `tests/admin/test_servers.py`.
