# Lateral, AP and oblique films trained against the task's views

**Found by** an independent test of the clinic's commands, run by a model.

**Symptom.** All lateral films trained if a study had a PA row and a lateral row. `view=Frontal` hid `projection=AP`.
`AP OBLIQUE` counted as AP, and `left anterior oblique` as no view.

**Cause.** Each step kept one statement and dropped the others: the rows that survived the filter, the first view column, the first known word.

**Fix.** Every view column counts. The views of dropped rows are kept, and the files of such a study need a view of their own.
Oblique has a pattern that outranks the view that it qualifies. An unrecognized code meaning stops the command, as other unrecognized views do.
A study that is left with one film is grouped by that film, which at first drew its side of the holdout again. The training record now notices that too.

**Failed attempt.** The oblique pattern at first hid the word `lateral` in `7_lateral_oblique.png`, `Rao_7_lateral.png` and the cell
`Lateral/oblique`, so those films were used. An independent test of the fix, run by a model, found that. A name's lateral word now
counts beside an oblique one, and a list of views is read without its oblique member.

**Cost.** In such a study, a file whose header and name tell nothing is skipped and reported. Cached headers are read again once.

**Tests.** `test_study_keeps_its_side_when_its_lateral_film_is_left_out`, and `test_rows_for_each_film_of_a_study_leave_the_view_to_the_files` and the five after it in `tests/clinic/scans/test_pacs_exports.py`.
