# `status` missed a hung disk and a version that no server had

**Found by** an independent test with disk faults, run by a model.

**Symptom.** A single server with a frozen volume committed nothing for 75 s, and `status` exited with 0. A server whose latest version
was damaged said "starting" for good, without the alarm.

**Cause.** `can_commit` was one read, which touches no disk of a single server. The alarm covered a commit log that is behind, and not
one that is ahead of every disk.

**Fix.** A server reports a write or a round that is 15 s old as its problem, and the cluster cannot commit if no majority is free of
one. A server raises the alarm when it and all its peers have lacked the next committed version for 15 s. The alarm ends if the version
turns up. It needs every peer, because its remedy discards versions that an absent server may hold.

**Cost.** None.

**Test.** `tests/server/node/test_hung_disk.py`, `tests/commit/test_progress.py`.
