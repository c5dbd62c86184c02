# An abandoned recovery marked a clinic's record of training as incomplete

**Found by** an independent test of the fixes for recoveries, run by a model.

**Symptom.** A clinic with the files of release 0.5.0 trained on a recovery that was then abandoned. `evaluate` afterwards said that the record of the training was incomplete.

**Cause.** That release's schedule has no bound on its samples, so the head's last step stands in for one. The abandoned recovery had rewound that step.

**Fix.** The archive of such a schedule stores the last step.

**Cost.** An optional field in the archive.

**Test.** `test_record_of_release_0_5_0_survives_an_abandoned_recovery`.
