# An export ran with the current `finding_offsets`

**Found by** an independent test of the clinic's commands, run by a model.

**Symptom.** After the operator changed `task.finding_offsets`, `finetune --epochs 0` on an earlier export named the
exported version and gave probabilities up to 0.32 away from that version's.

**Cause.** Only a release's file recorded the setting. For a plain export, the clinic used the task that it had then.

**Fix.** Every export records the setting, and `finetune` uses it. An export of 0.5.0 does not contain the value, so it
still opens with the clinic's, and `finetune` says so. A second test found that a checkpoint of 0.4.0 lacks the value too, which put an
offline model 0.30 off. With such an export and such a checkpoint, `finetune` now needs a server.

**Cost.** One more metadata key, which earlier releases ignore.

**Test.** `test_export_keeps_its_finding_offsets_after_the_setting_changes` and `tests/cli/clinic/test_finetune_offsets.py`.
