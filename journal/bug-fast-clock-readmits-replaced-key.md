# After one server's clock had been fast, `recover` readmitted a replaced key

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** One server had once been 30 days ahead. `recover` then ignored every later `--replace-key` invitation, so the old key trained.

**Cause.** `describe_membership` took the newest `seen_at` of the ledger for the current time, and omitted invitations that had expired by then.
One server's clock sets `seen_at`.

**Fix.** The guess is removed. Every stored invitation counts, until it is redeemed or revoked, or the next `invite` drops it as expired.

**Cost.** `recover` also revokes the key of a clinic whose invitation expired unused, if no `invite` followed. It prints the name and the remedy.

**Test.** `test_step_dated_by_a_fast_clock_hides_no_retiring_key`.
