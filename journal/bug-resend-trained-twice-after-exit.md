# Without `step_id`, a resend trained twice after an unread future or a caught exception

**Found by** an independent test of the client library, run by a model. The second case was a known limit.

**Symptom.** A program that was killed between starting step k+1 and reading the future of step k trained batch k
twice. So did one that left its client open, caught an exception and called `sys.exit(1)`.

**Cause.** Setting a future counted as telling the program. And the exit handler took the absence of an uncaught
exception for success, although it sees neither the exit status nor other threads' exceptions.

**Fix.** Reading the future is the report. It is recorded by a task, which keeps it in order with the steps that the
program started before. A client that is left open now ends ambiguously: its unfinished steps get a flag, in bytes of the
record that 0.5.0 ignores, and a call that matches one raises `AmbiguousStepError` with both remedies.

**Rejected.** Either guess for an open client. [Both had been tried](client-exit.md), and each miscounted other programs.

**Cost.** A program that never closes its client, passes no `step_id` and sends the same bytes within 64 steps of the
previous run's end now gets an error.

**Tests.** `test_started_step_is_finished_only_after_its_future_is_read`,
`test_last_step_of_a_client_that_was_left_open_needs_its_id`.
