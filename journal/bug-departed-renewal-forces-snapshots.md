# A departed clinic's renewals made every server rewrite its state

**Found by** an independent test of erasure and access control, run by a model.

**Symptom.** Each renewal by a departed clinic's key wrote a snapshot on every server and replaced its cache process: 39 MiB/s
on an idle cluster, with no command to stop it.

**Cause.** The renewal rewrote the tombstone, and servers take any change of a tombstone for a leave.

**Fix.** A tombstone never changes. The clinic still gets a certificate, which it needs for its receipt, and nothing is committed.
There is no cost.

**Test.** `tests/admin/test_late_requests.py::test_a_departed_clients_renewal_leaves_its_tombstone_unchanged`.
