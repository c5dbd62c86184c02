# A repeated step was reported as not applied while it could still commit

**Found by** an independent reading of the client library by a model, and reproduced against mock servers.

**Symptom.** A restarted program resent a crashed run's step, and got an error that means "certainly not applied". The crashed run's copy could commit afterwards.

**Cause.** If the step's predecessors are missing, the repeat takes the first free ID. The window then judged only the attempt under that ID.

**Fix.** Any failure under the lower ID leaves the outcome unknown, since only its commit rules out the earlier copy.

**Cost.** None.

**Test.** `test_repeat_that_moves_to_a_lower_id_keeps_its_unknown_outcome`.
