# A cell merged over several findings labelled only the first

**Found by** an independent test of the clinic's commands, run by a model.

**Symptom.** With `--blank negative`, an `x` merged over two findings' columns made 8 of 20 positives of the second negative. `n/a` merged over all findings made 8 unread films normal. Nothing was reported.

**Cause.** The reader of workbooks repeated a merged cell downward only.

**Fix.** Below the header, it is also repeated in each label column that it covers. A heading, which is alone in its row, stays one cell.
The first attempt filled every column. A second independent test, run by a model, found that a file name then became the patient, which split the holdout by film.

**Cost.** None. CSV does not record merges, so there the further cells are still blank.

**Test.** `test_merged_cell_applies_to_each_of_its_columns`.
