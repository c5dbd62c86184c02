# A server that had missed two replacements formed no majority with them

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** Of five servers, one was off while two moved to new addresses. The other two then failed. The three intact ones committed nothing in 90 s,
and `replace-server` needs a majority too.

**Cause.** A node refuses a peer at an unknown address, and learned addresses only from versions, which only an accepted peer can send.

**Fix.** A hello carries the sender's address list with its revision, and a node adopts a later one. The same schedule commits after 9 s. A replaced key's list is ignored.
That includes the servers [from before a recovery](bug-recovered-server-overwrites-original-servers.md). The first version compared the number of the first commit record instead.
An independent test, run by a model, found that a replacement in a recovered cluster lacks that record, so its list was ignored.

**Cost.** One more field in the hello, which earlier releases ignore.

**Test.** `tests/admin/test_missed_replacements.py`.
