# A `with` block or an exit abandoned steps with status 0

**Found by** an independent test of the client library, run by a model.

**Symptom.** During an outage, a block in a closed generator or in an `except KeyboardInterrupt` handler ended without
an error. Without any fault, an exit dropped the calls of `start_step` that took more than a second.

**Cause.** The block suppressed its error by the exception being handled, not the one leaving it, and took
`GeneratorExit` for an interrupt. The exit flushed only the steps of `submit_step`.

**Fix.** Only Ctrl-C or a cancellation that leaves the block takes precedence, and it carries the error as a note. Under
`GeneratorExit` the error also sets status 120, because Python ignores it when the generator is collected. The exit waits
for started steps and counts each unread failure. The same mistake was in an `AsyncClient` that is never closed, whose
pending steps now set the status too.

**Cost.** An exit can take 30 s for started steps. A program that handles the error of `generator.close()` still exits with 120.

**Tests.** `test_lost_steps_set_the_exit_status`, `test_block_in_an_interrupt_handler_raises_for_lost_steps`,
`test_exit_waits_for_started_steps`, `test_open_async_client_sets_the_exit_status`.
