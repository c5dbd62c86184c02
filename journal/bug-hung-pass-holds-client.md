# A hung computation held its client for 300 s

**Found by** a review of [slow batches](slow-batches.md), run by a model, and reproduced with a tail that sleeps.

**Cause.** A worker measured only wall time, which cannot tell a slow pass from a hung one, and sent progress frames until it exited after 300 s.

**Fix.** A worker reports for how long an overdue computation has used no CPU time. After 4 s the node restarts it, which releases its steps.
Each such restart in the last hour doubles the timeout, so a pass that always waits, as for a compiler, completes.

**Cost.** Such a pass is computed again, and a restarted worker loses the rows that it had not yet sent to the cache.

**Still open.** A pass that loops, or that spins on a hung accelerator, looks exactly like a slow one. A shorter timeout would restore
the failure of [slow batches](slow-batches.md), in which one slow batch stopped every worker in turn.

**Tests.** `test_client_of_a_hung_pass_moves_to_another_worker`, whose case `infinite-loop` is expected to fail, and
`test_pass_that_always_blocks_for_long_is_applied_once`.
