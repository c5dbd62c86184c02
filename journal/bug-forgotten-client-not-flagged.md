# A forgotten clinic that had just stopped was not flagged

**Found by** an independent review of a test that failed now and then, run by a model.

**Symptom.** A clinic with fewer than 4,096 samples fell from an accuracy of 1 to 0, and `status` did not name it.
`test_the_warning_names_absent_clients_and_the_cause_until_they_leave` missed its second clinic in 4 of 12 runs.

**Cause.** A small clinic is flagged only if it has stopped, which means that its evaluation carries the ledger's current
sample count. The node stamped evaluations from a copy of the counts that it renews once a second. If the tail stopped
changing within that second, nothing scored the clinic again.

**Fix.** The node stamps an evaluation from the current ledger. It costs nothing.

**The test had a race too.** Its absent clinics trained more rows than their quota, so a worker could still hold rows of theirs
when the joiner began, and seal them with outputs of the damaged tail. The tail now starts fitted, each absent clinic fills
its quota with exactly one step, and the joiner waits until those rows are listed. The assertions are unchanged. An independent check, run by a model,
agreed, and noted that the late sealing is the product's own behaviour: the old set-up still missed a clinic in 2 of 13 runs. That is [open](bug-last-rows-get-late-outputs.md)
(`test_rows_keep_the_outputs_of_the_tail_that_their_client_left`, expected to fail).

**Test.** `tests/server/node/test_forgetting.py::test_a_client_is_flagged_if_it_stopped_after_the_last_periodic_update`.
