# A replaced server's key opens etcd's ports

**Found by** the work on [a replaced machine that returns](bug-replaced-machine-disconnects-successor.md).

**Symptom.** After `replace-server`, the old directory's key could still call etcd on every server.

**Cause.** etcd accepted every certificate of the server CA.

**Fix.** Nodes record the serial number of each certificate that a peer presents, as further entries of the generation table that they
already store and exchange. Each server lists the replaced ones in a file for etcd's `--client-crl-file` and `--peer-crl-file`.
etcd reads it for each connection and verifies no signature, so neither a restart nor the CA's key is needed. The file is DER,
because newer releases parse it with `ParseRevocationList`. Only etcd 3.4.23 was run.

**Rejected.** An allowed common name or host name: existing certificates all have the same common name, and a successor can have the same host.

**Cost.** Two small file reads a second on each server, and one for each connection to etcd.

**Still open.** A connection that is already open stays open. A certificate that has never been presented to a node with this change
has no known serial number, as when a server was lost before the upgrade. etcd does not check the list for outgoing connections.

**Test.** `test_etcd_refuses_the_old_key` in `tests/admin/test_replaced_server.py`.
