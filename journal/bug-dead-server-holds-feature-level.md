# One dead server kept an upgraded cluster at the old feature level

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** After an upgrade with one of three servers dead, a [late `invite`](bug-late-invite-reopens-invitations.md) still reopened a revoked invitation.

**Cause.** That fix needs feature level 3, and the level rose only with every server connected.

**Fix.** It rises once a majority, and every server that was connected in the last minute, supports it.

**Cost.** A server that was off during the upgrade must be upgraded before it joins. It exits and says so.

**Test.** `tests/server/node/test_feature_level.py`.
