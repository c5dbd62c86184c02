# Another cluster served or overwrote a single server's data directory

**Found by** independent tests of the core, of partitions and of the operator's tools, run by models.

**Symptom.** A server that was given the `--data-dir` of a stopped one-server cluster served its tail and registry, or overwrote
its only copy. From there the foreign snapshot could spread to healthy peers.

**Cause.** Only the disk marker of a replicated cluster named its owner.

**Fix.** Every server writes an `owner` file, and checks it before it uses the directory. A directory from an earlier release is judged
by its marker, by its kind of commit log, and for a single server by the address in its snapshot. The foreign snapshot then
never reaches a running server, so the transfer of snapshots is unchanged.

**Cost.** One small file. Two single-server clusters at the same address cannot be told apart until the directory's own server has
started once with this release, since their files hold no cluster ID.

**Test.** `tests/server/node/test_data_owner.py`.
