# A row of totals made an unreported finding negative

**Found by** an independent test of the clinic's commands, run by a model.

**Symptom.** With `--blank negative`, a finding that was blank for every image trained as negative 54 times, because the last row was `Total,30,30,0`.

**Cause.** Any cell of a column counted as a mention of its finding, also in a repeated header.

**Fix.** Totals, further headers and rows without an image mention nothing. A row whose file is missing still counts, since a table may cover a larger archive.
So does a row with a title in its image cell whose totals are all 0 or 1, or a legend of that form, because it equals such a row.

**Failed attempt.** An independent test of the first fix, run by a model, found two wrong results. A size or score in a finding's column beside
a label column made an image's row count as totals, and its positives were overwritten as unreported. Counts under the label column (`,Pneumonia,0`)
took the last image's name as continuation rows, and so were mentions. Now a row with a known label is never totals, only rows whose image cell
is filled in the file are mentions, and `--unreported` never overwrites a positive.

**Tests.** `test_row_that_describes_no_image_mentions_no_finding`, `test_measurements_beside_a_label_column_change_no_sample` and
`test_counts_below_the_label_column_mention_no_finding`.
