# A cell merged over several findings labelled only the first

**Found by** an independent test of the clinic's commands, run by a model.

**Symptom.** With `--blank negative`, an `x` merged over two findings' columns made 8 of 20 positives of the second negative. `n/a` merged over all findings made 8 unread films normal. Nothing was reported.

**Cause.** The reader of workbooks repeated a merged cell downward only.

**Fix.** Below the header, it is also repeated in each further column that has a header. A heading, which is alone in its row, stays one cell.

**Cost.** None. CSV does not record merges, so there the further cells are still blank.

**Test.** `test_merged_cell_applies_to_each_of_its_columns`.
