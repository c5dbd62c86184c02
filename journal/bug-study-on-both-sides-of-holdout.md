# A study's DICOM and JPEG files lay on both sides of the holdout

**Found by** an independent test of the clinic's commands, run by a model.

**Symptom.** Rows named directories with a DICOM film and its JPEG rendering. 76 of 82 scored studies had their other file in
training, and the mean AUROC on random labels was 0.98.

**Cause.** The DICOM file was grouped by its PatientID, and the JPEG file, which has none, by its row.

**Fix.** An image without a patient takes the only patient of the narrowest scope that has one: the same path with another
extension, its directory within the row, the row, or its patient directory. In a row of several patients, an image that still
has none is not scored if any of them was trained. Making the whole row one group was rejected: a row may name a directory with
every film of a class.

**Cost.** In a state directory of 0.5.0, a study of which either file was trained counts as trained, so that holdout shrinks.

**Tests.** `test_dicom_file_and_its_rendering_stay_on_one_side` and its neighbours in `tests/clinic/scans/test_training_record.py`.
