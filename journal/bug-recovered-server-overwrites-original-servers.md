# One recovered server overwrote the intact original servers with the backup

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** Two servers were taken for lost. The operator ran `recover` and started its server 0. The two then booted again, replaced their versions with the backup's,
and refused the original server 0 for good. The steps after the backup were gone from both.

**Cause.** A recovered cluster keeps the cluster ID and the CA. Its certificates are later and its epoch is higher, so the original servers took it for their successor.

**Fix.** `recover` writes `min_server_generation` into the configurations, and each node starts its generation table from it. Every earlier certificate then counts as replaced from the start.
A recovered server sends such a peer nothing, accepts nothing from it, and names it in `status`. The original servers see it as down.

**Rejected.** Comparing a recovery number in the hello: an original server that still runs 0.5.0 would ignore it, and an empty replacement in a recovered cluster does not know its own.

**Cost.** One optional key, which only `recover` writes. Generations are times, so this relies on the clock of `recover` being later than those that dated the old certificates.
Directories that an earlier `recover` wrote lack the key.

**Test.** `tests/admin/test_unfinished_recovery.py`.
