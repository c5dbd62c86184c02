# A power loss after `trust-disk` emptied releases and the cache

**Found by** an independent test of power losses and disk faults, run by a model.

**Symptom.** All servers were moved with `cp -a`, became healthy and lost power within 30 s. The release, the cache's blocks and its shares were empty files on every server.

**Cause.** A server counts the files that it finds as synced, and only the marker was.

**Fix.** `trust-disk` and a server's start sync the whole directory unless its file `synced` holds its own creation time, which no copy does. A single server needs no `trust-disk`, hence the start.
Syncing at every start was rejected: a clean file took 0.15 ms, which is seconds for a large cache. `syncfs` waits for other programs' writes and misses a cache on its own volume.
The clinic's `training/` and `releases/` directories now sync their parent when they are created.

**Cost.** The first start after a copy, or after the upgrade, syncs every file once.

**Tests.** `test_trust_disk_syncs_every_file_of_each_copy_once` in `tests/etcd/test_disk_identity.py`.
