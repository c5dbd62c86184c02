# A row that is left out hides a trained patient

**Found by** an independent test of upgrades with merged cells, run by a model. It is open.

**Symptom.** Release 0.4.0 trained lateral films whose merged patient cell was empty in the CSV file. After the upgrade, `evaluate` scored 19 frontal films, 6 of them of those patients.
It needs no upgrade: train without a patient column, add one, and evaluate with a `--where` that leaves out the trained image.

**Cause.** The record has no patient for such an image. Only its present row names one, and views and `--where` drop that row before its file is matched or decoded.

**Why it stays.** A fix must match and decode the files of excluded rows too, although these can belong to another archive and would change which reading of the image column fits.
That is a second pass through the label reader, and it was not tried.

**Workaround.** One `train` that selects those rows with their patient IDs records them, even if it has no epoch left. For a view that the task excludes, score a separate test set.

**Test.** `test_trained_image_in_an_excluded_row_reveals_its_patient`, a strict expected failure.
