# A study number labelled every film of a month

**Found by** an independent test of the clinic's commands, run by a model.

**Symptom.** Under `2026/MM/sN/`, the row `11` gave its finding to November's 40 films, and not to `s11`.

**Cause.** Each cell was matched alone, and a directory without a prefix always won.

**Fix.** The column's numbers vote for a level, which is a depth and a prefix. A directory above or below the winning level does not match.
Reporting only the cells with two matches would not do: the month still matches when `s11` is absent.

**Failed attempt.** Beside `5000/`, the year in `2026/5100/` at first counted as a study, and its studies were skipped, as an independent
test of the fix, run by a model, showed. A year that no cell names now competes only with numbers up to 31.

**Cost.** Rows of a table that fits two nested levels about equally are skipped until they hold paths.

**Tests.** `test_study_number_matches_no_other_level` with the two after it and the one before it, in `tests/clinic/scans/test_pacs_exports.py`.
