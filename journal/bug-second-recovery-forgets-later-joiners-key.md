# A second `recover` readmitted the old key of a clinic that the first had dropped

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** A clinic joined between two backups, and later replaced its key. After a recovery from the older backup and then from the newer,
its old key trained and its new key was refused.

**Cause.** The recovered `membership.json` described the recovered version, which lacks clinics that joined after the backup.

**Fix.** It holds all the evidence of the recovery, merged with the recovered version. There is no cost.

**Test.** `test_second_recovery_keeps_the_new_key_of_a_client_that_the_first_dropped`.
