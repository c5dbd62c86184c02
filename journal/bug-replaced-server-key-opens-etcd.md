# A replaced server's key opens etcd's ports

**Found by** the work on [a replaced machine that returns](bug-replaced-machine-disconnects-successor.md).

**Symptom.** After `replace-server`, the old directory's key could still call etcd on every server.

**Cause.** etcd accepted every certificate of the server CA.

**First fix, since removed.** Nodes record the serial number of each certificate that a peer presents, as further entries of the generation table that they
already store and exchange. Each server lists the replaced ones in a file for etcd's `--client-crl-file` and `--peer-crl-file`.
etcd reads it for each connection and verifies no signature, so neither a restart nor the CA's key is needed. The file is DER,
because newer releases parse it with `ParseRevocationList`. Only etcd 3.4.23 was run.

**Rejected.** An allowed common name or host name: existing certificates all have the same common name, and a successor can have the same host.

That left open connections open, missed a certificate that no node had seen, as when a server was lost before the upgrade, and did not apply to outgoing connections.

**Fix.** The list is inverted. Each node stores the certificate of every peer that it accepts, and gives etcd those and its own as the trusted roots instead of the CA.
Go accepts a leaf that is itself a root. etcd reads that file only at its start, so the supervisor restarts it when the set changes, which also closes all connections.
A cluster in which every certificate predates 0.6.0 keeps the CA, so an upgrade restarts nothing. Only etcd 3.4.23 was run.

**Cost.** When a successor first connects, all members restart together, and commits pause. The slowest step took 0.9 to 1.1 s in three replacements on three servers that 0.5.0 had created,
and 6.2 s in one on nine servers that shared three cores. A server with a new disk restarts its member once more
for each peer that it first sees later. The reads for each connection are gone.

**Tests.** `test_etcd_refuses_the_old_key`, `test_etcd_refuses_an_old_key_that_no_node_has_seen` and `test_etcd_closes_the_connections_of_a_replaced_key` in `tests/admin/test_replaced_server.py`.
