# A forgotten recovered server captured a replacement of an original server

**Found by** an independent test of the servers' fixes, run by a model.

**Symptom.** One server of an abandoned recovery kept running. A later replacement in the original cluster took its addresses and generations, and refused its own peers for good.

**Cause.** [The two clusters were told apart](bug-recovered-server-overwrites-original-servers.md) only by the age of a certificate, and the replacement's was later than the recovery.

**Fix.** A hello also carries `min_server_generation`, and a node takes nothing from a peer with another value.
`replace-server` copies the value from the running cluster, because the admin directory can be from before its recovery.

**Cost.** One optional field in the hello, and one in the reply of `server-generations`. A replacement that runs 0.5.0 ignores the field.

**Test.** `tests/admin/test_unfinished_recovery.py`, and `tests/admin/test_missed_replacements.py` for a replacement in a recovered cluster.
