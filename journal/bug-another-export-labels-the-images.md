# Last year's table labelled this year's films

**Found by** an independent test of the clinic's commands, run by a model.

**Symptom.** Rows such as `E:\export-2025\film-7.png` labelled `film-7.png` of a later export.

**Cause.** A foreign prefix was dropped unless something on this machine contradicted it.

**Fix.** A row that shares only a short serial number with a file is skipped, with the remedy, if its directory is named like another
export: with a year that the name of `--images` lacks, or like `--images` with another number.

**Failed attempt.** The first rule demanded that `--images` have the directory's name. That refused every row of ordinary tables such as
`images/00001.png`, which 0.5.0 reads rightly.

**Cost.** A flat, dated directory of numbered films that was copied under another name needs a link of the old name.

**Second fix.** The rule covered only flat directories, and a PACS export has `DICOM/ST01/IM1`. It now applies whenever every shared part of the path
has at most a short serial number. It also compares the directories above `--images`, where only two different years count: `user1` and `user2` are no exports.

**Third fix.** An independent test of the clinic's fixes, run by a model, labelled `export-2026-03/DICOM` with the rows of `export-2026-01/DICOM`.
Names of one year are now compared by their other numbers and English month names, also in the form `2026/03`. A bare number above `--images` counts beside
`export` or `batch`. So one date that is written in two orders counts as two.

**Fourth fix.** `cd`, `dvd` and `disc` before a number count like `export`. The numbers are compared by value, so `cd1` still matches `cd01`.

**Still open.** Two exports match if none of these rules tells their names apart. The product then gets the same table and the same file names as from a copied and renamed archive,
and the table holds nothing of the pixels. Refusing both would stop most published data sets. The expected failure and `test_foreign_path_matches_unless_it_names_other_images`
show this: `E:/old-export/` must not match, and `/mnt/old/` must. Comparing the patient column with DICOM headers was rejected, since pseudonymized headers differ in correct tables too.

**Tests.** `test_serial_number_of_another_export_is_no_match` and the two after it in `tests/clinic/scans/test_pacs_exports.py`, of which the last is an expected failure.
