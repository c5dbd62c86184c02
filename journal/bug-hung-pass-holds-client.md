# A hung computation holds its client for 300 s (open)

**Found by** a review of [slow batches](slow-batches.md), run by a model, and reproduced with a tail that sleeps.

**Cause.** A worker cannot tell a slow pass from a hung one, and sends progress frames until it exits after 300 s.

**State.** No fix has been tried.

**Test.** `tests/server/worker/compute/test_slow_batch.py::test_client_of_a_hung_pass_moves_to_another_worker`, expected to fail.
