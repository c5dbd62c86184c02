# After an abandoned recovery, `replace-server` wrote the old address

**Found by** an independent test of the servers' fixes, run by a model.

**Symptom.** One `status` reached a recovered server, and the operator then returned to the originals. `replace-server` committed a move,
but wrote the old address with revision 1.8e14, which the peers adopted from its hello.

**Cause.** The admin directory took a higher address revision from any server, and never a lower one. `replace-server` did not check the address that it wrote.

**Fix.** A status that can commit sets the revision in either direction. One that cannot only raises it, and never across a recovery.
`replace-server` fails, and says to repeat it, unless the new address has arrived.

**Cost.** None measured. If the admin directory reached a recovered majority, `backup` on the originals is still refused until `membership.json` is renamed:
it cannot tell that from a cluster that has lost versions.

**Test.** The two `test_admin_` tests of `tests/admin/test_unfinished_recovery.py`.

**A regression of the first fix,** found by another independent test, run by a model. Any majority could lower the stored revision, also one that had started over
on empty disks. `recover` then used the backup's older addresses. The revision now falls only across a recovery
(`test_admin_keeps_its_addresses_if_the_servers_start_over_on_empty_disks`).
