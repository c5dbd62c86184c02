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

**Undone attempt** (2a0fc0c, 309409a). It guessed that a directory holds a further visit if it is named after the patient or has more films than the median, and took any differing ID or date for another visit.
Old and new were compared on 3,000 generated tables of 80 examinations in which no directory has two visits: 8 layouts of files, 4 forms of labels and 16 habits, such as readers, preliminary reports,
totals and cancelled examinations. Its first version changed 62 tables and refused 9 more. Its second exempted doubtful skips from the check for a lost class, and 56 tables still lost up to 31% of their films.
An independent test, run by a model, then found these on real processes:

| Correct table | Usable films | Result |
|---|---|---|
| Every patient with a nodule has a scheduled follow-up without a film | 96 of 120 | No nodule was left, with exit status 0 |
| Preliminary and final reports of different dates, with `--where` | 0 of 120 | Refused |
| One accession, and an order number for each reader | 88 of 120 | Refused |
| A row for each finding, with its time | 96 of 120 | Refused |
| One film and a dose report, above a cancelled examination | 45 of 60 | Accepted |

**Fix.** `shared_images.py` groups the rows of an image cell by visit, selected or not, and each visit must give the cell's label by itself. A conflict skips the films only with evidence:
they have several `StudyInstanceUID`s, or both visits name the directory and differ in every column that identifies a visit. Only decoded films count, and every skip counts toward the loss of a class.
An invalid number beside the same patient's ID, such as `1?`, now contradicts the row above as a valid label does.

**Cost.** All 3,000 tables and the five above give the same films as before the attempt. A table that names a directory in the row of a visit without a film loses that directory,
if it has several films of the task's views without a study's UID. Many such rows stop the command until they are deleted.

**Open.** Without study UIDs, three cases have the same cells and files as correct tables, and have expected failures. An unread or excluded visit with an empty image cell equals a cancelled or scheduled one.
Repeated rows of which `--where` keeps one equal a preliminary and a final report. Rows that differ only in a plain `date`, or only in some of the visit's columns, equal a second reading or order.

**Tests.** `tests/clinic/scans/test_shared_images.py`.

**A third test** found that an anonymizer's UID for each file made ordinary tables lose up to all films, and that a lateral or damaged film hid its study.
A common `AccessionNumber` now means one examination, and the headers of all files count. The test is `test_headers_of_all_files_count_the_studies`.
