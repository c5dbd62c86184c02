# A damaged record in `steps` made a resend train twice

**Found by** a review of the code, and reproduced by an independent test of the client library, both run by models.

**Symptom.** After an interrupted run and one flipped bit in its step's slot, the resend trained again under a new ID, without a warning.

**Cause.** A slot that failed its checksum counted as empty. It lies within one sector, so a crash does not tear it.

**Fix.** Such a slot is kept. A step without `step_id` is refused with the remedies, until the file is deleted. `Trainer` and steps with an ID go on.

**Cost.** Such a program needs one manual step after that damage.

**Test.** `test_damaged_slot_refuses_steps_without_an_id_until_the_file_is_deleted`.
