# A replaced key could block the clinic's new machine

**Found by** an independent test of access control, run by a model.

**Symptom.** The old machine held eight slow uploads and sent ten reports. The new machine's steps and reports were then refused.

**Cause.** Both limits apply before the registry is checked, and counted by the certificate's name.

**Fix.** They count by name and key, and so does the fair share of a worker. There is no cost.

**Test.** `tests/server/test_replaced_key.py`.
