# A huge `replay.budget_mib` stopped erasure and every restart

**Found by** an independent test of the replay cache, run by a model.

**Symptom.** After `configure replay.budget_mib=1e38` the cache processes crashed in a loop, and no server could start.

**Cause.** A client's quota in bytes was an unbounded integer, and MessagePack holds 64 bits.

**Fix.** The budget is clamped where the quota is computed. Such a value now means no practical limit, and a cluster that has
committed one starts again. There is no cost.

**Test.** `tests/replay/test_quota.py::test_the_largest_budget_gives_a_quota_that_a_message_can_hold`.
