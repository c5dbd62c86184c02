# A predicted finding had the probability 0.0

**Found by** an independent test of the clinic's commands, run by a model.

**Symptom.** For a finding without positive training labels, the prediction file named it in rows whose probability was 0.0.

**Cause.** Its probabilities and its threshold lay near 1e-9, and the file had six decimals.

**Fix.** The file has the shortest digits that identify each float32. Six significant digits would still tie the values near 1.

**Cost.** About two more characters in each cell.

**Test.** `tests/clinic/test_prediction_file.py`.
