# A restore kept the offsets that were fitted to the discarded tail

**Found by** an independent test of the servers, run by a model.

**Symptom.** After a backup, four clinics trained on public films with a learning rate 100 times too high. `restore` returned the AUROC exactly, but their sensitivity to COVID-19 was 0 to 15 instead of 45 to 58.

**Cause.** The clinics' fitted offsets had followed the damaged tail, down to -5.5. A first rollback of offsets had been removed, because a release from before the restore then got the backup's offsets.

**Fix.** From feature level 5, `restore` replaces the offsets. For each rolled-back release, the ledger keeps the replaced ones, and the clinic pins those.
`finetune` reads the restored offsets from a server,
or the replaced ones for an export that one of the last four restores rolled back. The same run now returns every score exactly.

**A wrong step.** They were at first kept only if the clinic had not trained since the release. An independent test, run by a model, found that one later batch then took a joiner's specificity with that release from 95 to 13.

It also found that the checkpoint, which a rolled-back export at first used, can have other offsets: probabilities moved by 0.085.

**Limits.** A client of an earlier build of 0.6.0 ignores the replaced offsets. A clinic with a frozen head that trains on the damaged tail before it first uses a rolled-back release pins the offsets of that tail, as it would without the restore.
Without a server, `finetune` has only the checkpoint's offsets, and says so for an export of a restored tail. A clinic that joined after the backup starts again at 0, but at its decayed rate.

**Cost.** A field in the ledger and in the restore command, one in the session, and a key in an export's metadata.

**Tests.** `test_restore_returns_the_predictions_of_the_backup`, `test_release_that_is_first_used_after_a_restore_keeps_its_predictions` and `test_offline_model_has_the_fitted_offsets_of_the_servers`.
