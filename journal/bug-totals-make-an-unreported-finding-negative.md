# A row of totals made an unreported finding negative

**Found by** an independent test of the clinic's commands, run by a model.

**Symptom.** With `--blank negative`, a finding that was blank for every image trained as negative 54 times, because the last row was `Total,30,30,0`.

**Cause.** Any cell of a column counted as a mention of its finding, also in a repeated header.

**Fix.** Totals, further headers and rows without an image mention nothing. A row whose file is missing still counts, since a table may cover a larger archive.
So does a row with a title in its image cell whose totals are all 0 or 1, or a legend of that form, because it equals such a row.

**Test.** `test_row_that_describes_no_image_mentions_no_finding`.
