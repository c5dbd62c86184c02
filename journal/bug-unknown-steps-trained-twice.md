# Steps in `unknown_step_ids` trained twice when resent in another order

**Found by** an independent test of the client library, run by a model.

**Symptom.** A `flush` timed out and listed its pending steps. The program resent them last first, or after one
new batch, and nearly all trained again under new IDs.

**Cause.** The result of any step counted as a report of every step with a lower ID, including those of which the
program had last heard "unknown".

**Fix.** Each step of an open client has one status, and one table maps the status and the client's ending to an
answer (`client/steps/unresolved.py`, and "Restarts" in `docs/client.md`). A listed step is reported only by `flush`
or the `wait` of a listed step. Once the program resends one of them, `flush` leaves the others alone, so a loop of
`submit_step` and `flush` is safe too.

**Rejected.** Treating the listed steps as ordinary ones once the program repeats the step that timed out: a resend that
begins with that step would train them twice. Repeating them instead would drop a short epoch. That case is refused.

**Cost.** A frozen head with short epochs and no `step_id` must call `flush` after a timeout.

**Tests.** `test_unknown_steps_train_once_in_any_order`, and `test_each_batch_trains_as_often_as_the_model_says`, which
compares a client with a model of the table over seeded calls, outages, kills and exits.
