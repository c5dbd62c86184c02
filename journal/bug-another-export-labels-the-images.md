# Last year's table labelled this year's films

**Found by** an independent test of the clinic's commands, run by a model.

**Symptom.** Rows such as `E:\export-2025\film-7.png` labelled `film-7.png` of a later export.

**Cause.** A foreign prefix was dropped unless something on this machine contradicted it.

**Fix.** A name with a short serial number matches only if the path also shares a directory, or the name of `--images`. Otherwise the row is skipped with the remedy.

**Cost.** A flat directory of numbered films that was copied under another name needs a link of the old name.

**Still open.** Two exports with equal subdirectories still match. Such a table cannot be told from that of a copied and renamed archive,
and refusing both would stop most published data sets.

**Test.** `test_serial_number_of_another_export_is_no_match` in `tests/clinic/scans/test_pacs_exports.py`, whose last case is an expected failure.
