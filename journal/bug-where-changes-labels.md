# `--where` turned a finding into a negative, and a wildcard selected the wrong rows

**Found by** an independent test of the clinic's commands, run by a model.

**Symptom.** With `--where 'age>=18'`, an image whose second row held only a further finding trained with that finding negative.
`--where 'scanner!=01*'` kept the code `0101`, and `scanner=10*` selected it.

**Cause.** The filter judged a row without an image cell by its own empty cells, and removed it before the rule that skips its image.
It also converted a cell to a number before it matched a wildcard.

**Fix.** A row without an image cell is selected with the row above it, by `--where` and by the task's views. A wildcard is matched
against the digits as written, and a plain value still matches any form of its number.

**Cost.** A row of totals below a selected row is now reported as skipped, as it is without `--where`.

**Tests.** `test_a_further_finding_is_selected_with_the_image_above_it` and `test_a_wildcard_matches_a_code_as_written` in
`tests/clinic/scans/test_pacs_exports.py`.
