# A reverted volume votes if no peer remembers it (open)

**Found by** the design work on [disk loss](disk-loss.md), and confirmed by an independent test of the core, run by a model.

**Symptom.** After a block-level revert, a server that reaches only peers which never saw its later state votes as if it were intact.

**Cause.** Such a disk is bit for bit one that stopped at the snapshot, so nothing on it can show the revert.

**State.** A distant peer's report is now awaited, which closes the case in which a running server remembers. The remaining one needs a
witness outside the volume, such as a hardware counter, or waiting for every server at each start, which would end the tolerance of a
lost minority. Neither was built. Random damage to etcd's database did not make a member lose a commit.

**Test.** `tests/etcd/test_reverted_volume.py`, expected to fail.
