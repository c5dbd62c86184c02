# A clinic's last rows get their stored outputs seconds late (open)

**Found by** an independent check of [a changed test](bug-forgotten-client-not-flagged.md), run by a model.

**Symptom.** A clinic sends 20 rows and stops, and a joiner with shifted labels starts at once. The rows get the damaged tail's outputs, so their baseline is already low, and they show no harm.

**Cause.** A block's outputs are computed when it is sealed. A partial block, of up to 31 rows, is sealed once its clinic has been idle for 1 s plus 1 s per listed block.

| Option | Result |
|---|---|
| No idle timeout while the quota lacks rows | Built and dropped. The test still failed in 2 of 5 runs on a real server, since blocks are polled every 0.1 s. A slow clinic with batches of 1 to 3 would also get blocks without a held-out row, which are not scored. |
| Compute the outputs at each step's commit | Not built. A view mixes a row with a partner from its block, and the row's index decides whether it is held out. Neither is known before the block is complete. |
| Seal under the version of the last step | Not built. The ring holds at most four versions, and any step can be the last. A worker would copy the tail at each commit, and keep a copy for each idle clinic. |
| The client announces its last step, and `close` waits for the seal | Not built. It is a new request, and misses a clinic that crashes, stays open or runs an earlier release. |

**Test.** `test_rows_keep_the_outputs_of_the_tail_that_their_client_left`, expected to fail.
