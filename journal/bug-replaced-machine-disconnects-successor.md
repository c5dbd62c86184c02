# A replaced machine that returns keeps disconnecting its successor

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** After a replacement under the same address, the old machine booted again. The peers took
both for one server, each connection closed the other's, and with one more server stopped the majority
was lost 62 times in 20 s. A hung machine could also learn its successor's new address, and use it.

**Cause.** A peer was identified by the index and the address that it reported.

**Fix.** Each server certificate holds a generation: the time at which its directory was written, and at
least one more than the highest that the cluster has seen for that server. Nodes store the highest
generation of each peer in `server-generations`, and pass it on in their hellos. Nodes and cache
processes refuse a lower one in both directions. A server that learns of a new address for itself exits.

**Rejected.** A committed fingerprint would cut off a running server as soon as the operator wrote its
directory again, and a cluster of two could not commit it while the server is away.

**Cost.** An earlier directory cannot be used again once a later one has connected. Directories from
before 0.6.0 all have generation 0, so two of them are still told apart only by their addresses.

etcd's ports needed [a separate fix](bug-replaced-server-key-opens-etcd.md).

**Tests.** `tests/admin/test_replaced_server.py`, and for the cache `tests/server/cache/test_process.py`.
