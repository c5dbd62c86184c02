# A lagging server trained with a replaced key, a discarded tail or an old limit

**Found by** independent tests of partitions and of access control, run by models.

**Symptom.** A server that missed its peers for 0.2 s trained and acknowledged a step that was sent after a key replacement, a
`restore` or a `configure` had returned, as if that command had not run.

**Cause.** A new step is admitted on the server's own version, without a read. The merge checked only the ledger and the client's state.

**Fix.** Each step carries `admitted_version`. The coordinator rejects a contribution with a step that is older than its client's
record, the task or the last restore, and the clients resend. A worker checks a batch before its admission, so it also refuses
one if its settings changed in between. A read before every step would have put the commit log on the gradient's path.

**Cost.** Up to 26 bytes a step between servers, from feature level 3. Each `configure` and `restore` makes the steps in progress be
sent again, and they are then checked against the new settings. A lagging server can still return a pending step's gradient,
which is no acknowledgement.

**Tests.** `tests/commit/test_late_requests.py`, `tests/server/worker/test_settings_changes.py`, and the simulation's check
"admission is current" with two planted bugs.
