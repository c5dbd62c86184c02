# A `restore` that lost to another had added its releases

**Found by** an independent test of the operator's tools, run by a model, as a lead.

**Symptom.** Of two concurrent restores, the one that failed had brought back a deleted release.

**Cause.** The releases were confirmed in one commit, and the tail in the next.

**Fix.** From feature level 5 they are only staged first, and `RestoreTail` confirms them. A round applies its first restore instead of its last.
Committing the tail first was rejected, because a crash would then leave a restored tail without its releases.

**Cost.** The loser's files stay staged until the releases next change. A restore is sent again if they change meanwhile.

**Test.** `tests/admin/test_concurrent_restores.py`.
