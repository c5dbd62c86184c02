# Slow name lookups keep healthy servers apart

**Found by** an independent stress test, run by a model.

**Symptom.** With host names, a restarted server never reconnected while lookups took 5 s, or while
only a dead server's name got no answer. Three running servers, or a healthy two, refused every batch.

**Cause.** The connect timeout of 1 s included the lookup, and no answer was kept. uvloop cannot cancel
a lookup and runs two at a time, so the abandoned lookups of one name queued ahead of all others.
etcd has the first defect too: its dial timeout is 1 s plus the election timeout.

**Fix.** `system/resolver.py` runs at most one lookup for each name, in its own thread and outside the
connect timeout. It answers with the last addresses while it refreshes them, and tries the addresses
0.1 s apart. The node, the cache process and the calls to etcd use it. etcd's own connections to named
peers go through a CONNECT proxy in the node, which uses it too.

**Attempts.** With lookups of 5 s and no proxy, restarted etcd members did reconnect, probably because
overlapping dials share a lookup. But a wiped server failed to fetch the member list for the whole 100 s.
With the proxy it was healthy after 54 s. A joining etcd also resolves all members itself for up to 30 s
before it goes on, and was at first stopped as stalled. The join's timeout now includes that. IP addresses in etcd's peer
URLs were not tried: certificates name the host, and changing a URL needs the quorum that is missing.

**Cost.** With host names, each Raft message passes through the event loop of one node, and a hung node
cuts off its etcd member. Clusters with IP addresses do not use the proxy. The first connection after
a name has moved goes to its previous address.

**Tests.** `tests/system/test_resolver.py`, `tests/etcd/test_peer_proxy.py`.
