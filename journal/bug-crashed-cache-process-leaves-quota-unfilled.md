# After a crash of the cache process, a clinic's next rows were not cached

**Found by** `test_queued_blocks_survive_a_replacement_and_a_killed_process_is_restarted`, which failed in about one run of ten on a busy machine.

**Symptom.** A step that trained while the cache process was down added no rows, although its clinic's quota was not full.

**Cause.** A worker kept the dead process's last report. That counted queued rows, which were either lost with the process or, as here, listed a moment
earlier and so counted twice. The quota looked full. My first guess, a worker that was replaced at the same time, was wrong.

**Fix.** A worker sets the queued counts to 0 when its connection to the cache process ends.

**Cost.** A planned replacement keeps its queue, so a few surplus rows can be cached then, and evicted.

**Test.** The test above, and `test_rows_queued_in_a_crashed_cache_process_are_collected_again`.
