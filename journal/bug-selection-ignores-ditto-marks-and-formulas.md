# Ditto marks and formulas let excluded rows train

**Found by** an independent test of the clinic's fixes, run by a model.

**Symptom.** 29 of 30 excluded rows were used, with `"` under `LATERAL` in the view column, or with `"` or an uncalculated formula under `--where 'qc!=bad'`.

**Cause.** Ditto marks were resolved only for the image and the patient, and the columns of `--where` did not count as used.

**Fix.** Marks are resolved for the view, the modality and the reader too. `--where` sees a resolved copy, so it changes no label. Its columns are
checked for formulas. `do.`, `-do-` and `see above` are further marks.

**Rejected.** Resolving `same` in every column would misread `better`, `same`, `worse`. A mark that a condition names is a value. Otherwise `same`
and `↑` stop the command if the two readings select differently.

**Cost.** `--where change=worse` on such a column needs `--where 'change!=same'` beside it.

**Tests.** `test_selection_resolves_ditto_marks`, `test_ditto_mark_is_no_further_reader`, `test_condition_must_name_a_mark_that_may_be_a_value`
and `test_uncalculated_formula_in_the_column_of_a_condition_is_refused`.

**A false refusal,** found by an independent test of this fix, run by a model. The selected rows kept their marks, so a `--where` column seemed to grade each row's finding.
Columns without a role now get the resolved values (`test_ditto_mark_in_a_condition_column_is_no_grade_of_a_finding`).
