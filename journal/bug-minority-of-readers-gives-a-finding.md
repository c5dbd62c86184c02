# One reader of three was a majority

**Found by** an independent test of the clinic's commands, run by a model.

**Symptom.** With `--readers majority`, one positive and two uncertain readings were positive.

**Cause.** The rule compared positives with negatives, and ignored the other readers.

**Fix.** Positive and negative each need over half of the image's readers. Requiring that of positives alone would lower the prevalence.

**Cost.** More labels are unknown.

**Test.** `test_majority_counts_uncertain_readers` in `tests/clinic/scans/test_pacs_exports.py`.
