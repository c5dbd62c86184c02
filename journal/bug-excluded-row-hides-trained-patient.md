# A row that is left out hides a trained patient

**Found by** an independent test of upgrades with merged cells, run by a model.

**Symptom.** Release 0.4.0 trained lateral films whose merged patient cell was empty in the CSV file. After the upgrade, `evaluate` scored 19 frontal films, 6 of them of those patients.
It needs no upgrade: train without a patient column, add one, and evaluate with a `--where` that leaves out the trained image.

**Cause.** The record has no patient for such an image. Only its present row names one, and views and `--where` drop that row before its file is matched or decoded.

**Fix.** The reader keeps the image and patient cells of every row. Before scoring, `evaluate`, `train` and `finetune` match and decode the unused files of the patients that they would score,
and leave out those with a trained one. That covers skipped rows too. The match is a separate one, so labels, samples and the split do not change. It does not run if the record is complete and every trained image is among the samples.

**Measured.** The upgrade from 0.4.0 now scores the expected 13 films. Of 44 test tables, the same 35 give the expected count of samples as before, and the other 9 the same wrong count.

**Cost.** Those files are decoded once and stay in the image cache, although `--where` left them out.

**What remains.** Nothing links the image to its patient if its row or its file is gone, or if those patients' unused rows make the image column ambiguous.

**Tests.** `test_trained_image_in_an_excluded_row_reveals_its_patient` and `test_unused_row_reveals_a_trained_patient`. `test_deleted_file_reveals_a_trained_patient` is a strict expected failure.

**A test of the fix, run by a model,** found that a viewer's logo in every excluded directory made all patients count as trained. An image of several patients now reveals none.
Another site's excluded rows that reuse both file names and patient numbers still remove those patients from the score, since the table gives them a trained file.
With 20,000 excluded CT slices, the first `evaluate` took 118 s instead of 29, and the state directory grew from 9 to 177 MB.
