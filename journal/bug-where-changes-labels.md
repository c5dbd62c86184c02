# `--where` turned a finding into a negative, and a wildcard selected the wrong rows

**Found by** an independent test of the clinic's commands, run by a model.

**Symptom.** With `--where 'age>=18'`, an image whose second row held only a further finding trained with that finding negative.
`--where 'scanner!=01*'` kept the code `0101`, and `scanner=10*` selected it.

**Cause.** The filter judged a row without an image cell by its own empty cells, and removed it before the rule that skips its image.
It also converted a cell to a number before it matched a wildcard.

**Fix.** A row that may hold a further finding is judged, by `--where` and by the task's views, with its empty cells filled from
its image's row. It has no image cell and no other patient, in a table with a column of findings' names. A wildcard is matched
against the digits as written, and a plain value still matches any form of its number.

**Failed attempt.** At first every row without an image cell followed the row above it. An independent test of that fix, run by a model,
showed that another site's rows then survived `--where site=north`, and took 8 of 120 good films with them.

**Cost.** In such a table, a row of totals below a selected row can now be reported as skipped, as it is without `--where`.

**Tests.** `test_a_further_finding_is_selected_with_the_image_above_it` and the two after it in
`tests/clinic/scans/test_pacs_exports.py`.
