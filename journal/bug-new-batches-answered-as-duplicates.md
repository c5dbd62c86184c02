# Without `step_id`, a next epoch was answered as duplicates

**Found by** independent tests of the client library and of power losses, run by a model.

**Symptom.** With fixed batches, a later run trained nothing for some of them and ended with status 0.

| Trigger | Cause | Fix |
|---|---|---|
| `sys.exit(0)` with a signal handler installed, a closed generator, or `close` under `StopIteration` | They were guessed to be failures. | They are ambiguous, and a matching call is refused. The search for signal handlers is gone. |
| A timeout, and then a normal close | The listed steps stayed repeatable. | Refused too: the program may resend them after the block. `flush` avoids it. |
| Several short runs after a kill | Only one instance's own steps aged a record. | The ledger's last step ages it, whenever a new step is sent. |
| A power loss after a normal close | The removal of the records was not synced. | A close syncs it. |

Aging at every lookup would have been wrong: a killed run's pending steps commit late, and would push its oldest
records out before the restart had resent them.

**Cost.** One `fdatasync` for each close that follows a step. Within 64 steps of a kill or an exception, an equal
batch is still a repeat, now with a warning; training twice is the worse error.

**Tests.** `test_each_batch_trains_as_often_as_the_model_says`, `test_finished_step_stays_finished_after_a_power_loss`,
`test_close_in_the_handler_that_ends_a_loop_drops_no_batch`, `test_pending_steps_fail_over_during_the_exit_and_train_once`.
