# `evaluate` scored trained patients as held out

**Found by** an independent test of the clinic's commands, run by a model. The last case was known before.

| Symptom | Cause | Fix |
|---|---|---|
| After `--head-weights` in a new cluster, 62 of 77 scored patients were trained ones. | Only the weights moved. | `train` imports the record of the checkpoint's state directory, or a model file's sample IDs. For a checkpoint that was copied alone, nothing is scored until the original is named. |
| With an older copy of the state directory, 712 patients were scored instead of 77, and `train` declared epoch 51 complete. | Nothing compared the schedule with the ledger. | The schedule stores the largest sample count that its plans can reach. A ledger beyond that stops `evaluate` until `train` has run. From then on, only patients that were held out are scored. The missing epochs are counted in the larger set of images. |
| A `finetune` on some rows erased the other held-out images from the record. | Each split replaced the stored holdout. | The record only grows. |
| A label file with one patient scored that patient. | A PatientID that all files share was dropped as an anonymizer's. | It still groups nothing, but matches where the other label file shows that it identifies a patient. |

A schedule of 0.5.0 has no such count. There the ledger's last step must be the checkpoint's or be in the client's `steps` file,
where an interrupted run leaves it. Storing the record in the checkpoint would add about 2.5 MB for 80,000 images to a file
that is written every 2 s.

**Failed attempt.** For those schedules, a head that lagged by under half an epoch first counted as crashed, and any other as restored.
An independent test of that fix, run by a model, broke it both ways: a copy that lacked a month's scans scored 124 trained
patients, and a small clinic's killed run counted as an older copy for good.

**What cannot be known.** The rows and the `--holdout` of runs that a restore has erased: the error asks for a `train` with the same
ones. The images behind a plain state dict. Whether an ID that all files share in both label files is one patient.

**Cost.** After a restore, or steps that other code sent under the clinic's identity, a separate test set needs `--all`. The same can follow
a power loss in the last `train` before the upgrade, since `train` does not sync `steps`.

**Tests.** `tests/cli/clinic/test_holdout.py` and `tests/clinic/scans/test_training_record.py`.
