# Merged headers, ditto marks and formulas turned positives into negatives

**Found by** an independent test of the clinic's commands, run by a model.

| Symptom | Cause | Fix |
|---|---|---|
| With `Effusion` merged over `left` and `right` and saved as CSV, 32 of 62 positives trained as negative. | The second column has no header, or one such as `Effusion.1`, and was ignored. | The command stops if such a column has a positive that the finding's column lacks. |
| A further finding with `"` or `same` in its image cell trained as negative for the image above, in 6 of 6 films. | The mark read as the name of a missing file. | It reads as an empty cell, which skips the image above. |
| With `--blank negative`, 37 of 62 positives were counted in a workbook that a program had written with formulas. | The reader returns a formula without a stored result as an empty cell. | The sheet's XML is searched for such cells, and one in a used column stops the command. |

Two more cases came from reading the code. All ditto marks in the patient column were one patient, so a patient's films could lie on both
sides of the holdout; a mark now means the patient above. `--ignore-other-findings` ignored the label `ditto`, which made its image healthy.

**Rejected.** Stopping at every unused column whose header contains a finding's name would refuse `Prior effusion` and `Pericardial effusion`.
Only a side or a number counts, and a note lists the others.

**Placeholders.** XlsxWriter stores 0 as the result of every formula, which read as negative. Its workbooks ask for a calculation, by `fullCalcOnLoad`
or `calcOnSave`. That alone decides nothing, because openpyxl sets it for plain values too, and a program can pass true results. In such a
workbook, a used column whose formulas all hold 0 stops the command, even if those zeros are true. A placeholder beside other results in
its column cannot be told from a result, and neither can one that a spreadsheet program saved again without a calculation.

**Cost.** A sheet with formulas is parsed twice.

**Tests.** The last seven of `tests/clinic/scans/test_labels.py`, from `test_positive_in_a_second_column_of_a_finding_is_refused` on.
