# An unquoted comma turned a finding into the patient

**Found by** an independent test of the clinic's commands, run by a model.

**Symptom.** Under `image,label,patient,notes`, the row `a.png,Effusion,Edema,P1,` trained with Edema negative.

**Cause.** Empty cells beyond the header were accepted, for programs that end each row with a separator.

**Fix.** They are accepted only up to the table's commonest row length. A row is also skipped if a finding follows its label, either in the
patient column or in a row that is longer than the header.

**Cost.** A correct row with a stray final separator is skipped and reported. An independent test of this fix, run by a model, showed that this refused
a table of only images and labels. There no cell can shift, so it is accepted again (`test_final_separators_are_accepted_without_a_column_that_can_shift`).

**Test.** `test_shifted_row_with_an_empty_last_cell_is_skipped` in `tests/clinic/scans/test_labels.py`.
