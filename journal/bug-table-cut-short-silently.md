# A table was cut short at a quote, and a cut row read as negative

**Found by** independent tests of enrollment and of the clinic's commands, run by models.

**Symptom.** `invite --csv` invited 10 of 600 clinics and succeeded, because row 11 lacked its closing quote. A label file that had
lost its last two bytes trained its last finding as negative.

**Cause.** The reader ignored an unreadable line without the delimiter, since it may have been trying the wrong one, even below the
header. And only missing cells counted as a cut, while a cut after a separator leaves an empty one.

**Fix.** Below the header, every unreadable line is an error. The last row of a file without a final line break is skipped and
reported if it ends in a blank that would count as a label, or within a list of findings. A test that expected such a blank to be
negative now expects that only with the line break.

**Cost.** A complete file that ends in this way loses its last row, with a message that names the remedy. A cut that leaves a valid
label cannot be detected.

**Tests.** `tests/cli/admin/test_inspection.py::test_an_unmatched_quote_drops_no_names`, and `test_truncated_last_row_is_not_negative`
and `test_truncated_list_of_findings_is_not_used` in `tests/clinic/scans/test_labels.py`.
