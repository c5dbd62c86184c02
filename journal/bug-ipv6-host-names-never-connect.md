# Host names with IPv6 addresses never form a cluster

**Found by** an independent stress test, run by a model.

**Symptom.** Servers whose names had only AAAA records waited for each other forever. So did servers
whose names had a working A record after an AAAA record whose packets were dropped.

**Cause.** A server with a host name listened on 0.0.0.0, and a peer spent its whole connect timeout
on the first address.

**Fix.** Such a server has dual-stack listeners, as etcd always had. A peer starts on the next address
after 0.1 s, with the [resolver](bug-slow-name-lookups-keep-servers-apart.md).

**Cost.** The ports are now open on IPv6 too, so a firewall must cover it. `--listen 0.0.0.0` gives
the earlier behaviour.

**Tests.** `tests/server/node/test_listen_host.py`, `tests/system/test_resolver.py`.
