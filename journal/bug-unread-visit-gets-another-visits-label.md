# The films of an unread, invalid or excluded visit got another visit's label

**Found by** two independent tests of the label reader, run by a model. The last row below was found during the fix.

**Symptom.** The image cell names a patient's directory with two visits. `train --check` accepted 64 of 64 films, where 8 had no certain label.

| The later visit | Format |
|---|---|
| Has `1?`, `2` or `-1`, and there is no date column | CSV with the image cell merged |
| Has `not read` in a column of findings' names | The same |
| Is blank, or is left out by `--where` | Also workbooks, and tables written out |
| Has another finding or reader, so that both visits got the findings of both | Workbooks, and tables written out |

**Cause.** The check compared single rows, and only rejected ones without an image whose label it could read. A visit without a label counted as agreement.

**Fix.** `shared_images.py` groups all rows of an image cell by examination, selected or not. Each group must give the cell's label by itself.
Where a row may as well be an examination without a film, the directory must be named after the patient, or have more films than the median.

**Failed attempts.** Old and new were compared on 3,000 generated tables of 80 examinations in which no directory has two visits:
8 layouts of files, 4 forms of labels and 16 habits, such as readers, preliminary reports, totals and cancelled examinations.

- The first version changed 62 tables and refused 9 more, through the loss of a class. Skips for which the table may be correct no longer count there.
- Removing those films from the class's count still refused one table, since it raised the share of other losses. They now count as kept.
- A heading such as `March 2024` in a label column was taken for an invalid label in 6 tables.

**Cost.** No table is newly refused, and no label or patient changes. 56 tables lose up to 31% of their films, with a report. Their directories have several frontal films,
and cancelled examinations (50) or preliminary reports of another date (6). A table with an unread second visit has the same cells and the same number of files.
Reading 100,000 rows with four readers for each image took 3.3 to 3.6 s instead of 2.9 to 3.0 s.

**Open.** Two cases equal ordinary tables, and have expected failures. A directory with no more films than the median, above an unread row without an image, equals a study above a cancelled one.
Repeated rows without an examination column, of which `--where` keeps one, equal a preliminary and a final report.

**Tests.** `tests/clinic/scans/test_shared_images.py`.
