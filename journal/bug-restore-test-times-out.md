# The test of replay after a restore timed out now and then

**Found by** repeated runs of the suite on a busy machine: one failure in four.

**Cause.** The test was wrong. Its interfering batch had the absent client's own label distribution, and moved the weights exactly as that client's step had.
With a custom loss, replay permits a change toward a row's label, so few replayed rows opposed it. Convergence took 464 to 1,778 steps in five runs, against a timeout of 60 s.

**Fix.** The interfering batch has a label below all of the client's. The limit of 1% and the timeout are unchanged. Convergence takes 97 to 175 steps in 14 runs.

**Test.** `test_replay_teaches_the_restored_tail_to_an_absent_client` in `tests/admin/test_restore.py`.

**Cost.** None.
