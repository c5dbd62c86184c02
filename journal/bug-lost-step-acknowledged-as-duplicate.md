# A step that a recovery lost was answered as a duplicate

**Found by** an independent test of the client library, run by a model.

**Symptom.** A client that idled through a recovery resent an old step, and got `duplicate=True` for a batch that the tail lacked.

**Cause.** Only a session emptied the `acknowledged` file, so the client still sent `Cutlayer-Acknowledged`.

**Fix.** Every use of the file names a `servers_revision`. If the acknowledgement has another one than the evidence, the client
discards it and sends the step without the header. That revision also rises in a recovery by 0.5.0, which has no recovery number,
and the protocol stays as it is.

**Cost.** One more upload in that case, and a read of 8 bytes for each step.

**Test.** `test_acknowledgement_is_no_evidence_for_a_client_that_idled_through_a_recovery`.
