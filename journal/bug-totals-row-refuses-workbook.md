# A row of totals refused a workbook

**Found by** an independent test of the clinic's fixes, run by a model.

**Symptom.** A last row of `=SUM` formulas that a program had written stopped the command. Release 0.5.0 skipped that row.

**Cause.** The [check for uncalculated formulas](bug-positives-read-as-negative.md) covered every row of a used column.

**Fix.** Such a row is skipped, and stops the command only if its image cell names a file. A row that may hold a further finding also skips the image above.

**Rejected.** Recognizing totals by a title or by the formula's text depends on the language and misses rates.

**Cost.** Under a column of findings' names, a total without a title skips the last image, which is reported.

**Tests.** `test_uncalculated_totals_row_is_skipped` and `test_uncalculated_further_finding_skips_the_image_above`. The two earlier tests of
the refusal now also match the rows to files.
