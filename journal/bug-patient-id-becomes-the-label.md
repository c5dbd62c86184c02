# A patient cell merged into a label column became the label

**Found by** an independent test of the label reader, run by a model, as a lead.

**Symptom.** In a workbook, patient `1` merged over the label cell to its right gave class 1, or a positive finding. With `--ignore-other-findings`, patient `P7` made the film healthy.

**Cause.** A merged cell was repeated in every label column that it covers, wherever it began.

**Fix.** If it begins in the column of the image, patient, examination, reader, modality or view, the covered label is invalid, and the row is skipped with a report.
Leaving it blank would make it negative under `--blank negative`. A merge from an unused column is still repeated, since that may be a finding which the task lacks.

**Failed attempt.** At first `N/A`, merged over the reader and the label of an absent second reading, was invalid too. An independent test, run by a model, lost 20 of 60 films
to it, and the table was refused. Such a placeholder means a missing label again.

**Cost.** None.

**Tests.** `test_id_merged_into_a_label_column_is_no_label` and `test_placeholder_merged_over_reader_and_label_is_a_missing_label`.
