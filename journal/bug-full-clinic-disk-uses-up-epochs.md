# A nearly full disk used up a clinic's epochs

**Found by** an independent test of disk faults, run by a model.

**Symptom.** With less free space than one checkpoint, each restart of `train` applied a batch and then failed. Once space
was freed, the epochs were complete and the head was still the old one.

**Cause.** The first save came after the first step, and the data position is the servers' count.

**Fix.** Before its first step, `Trainer.train` writes, syncs and deletes a file at least as large as the checkpoint. Saving
the real checkpoint instead would prove too little for a new head, whose optimizer has no state yet, and would leave a
checkpoint of an untrained head.

**Cost.** One write of about three times the head's size for each run.

**Test.** `test_disk_without_space_for_the_checkpoint_sends_nothing`, for both optimizers and for new and trained heads.
