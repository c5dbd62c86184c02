# Label tables with several readings, and the selection of views

## The problem

Release 0.4.0 trained wrong labels with exit code 0. Constructed tables of 100 rows showed it: a score
column named `abnormality` made every film positive, `Portable` and `Erect` counted as other views than
AP, and `--label-column normal` inverted a one-hot table. Blank cells, unread rows and findings that a
clinic never reports all trained as negative. `predict` scored lateral films that `train` had left out.

## Decisions

| Input | Options | Choice and reason |
|---|---|---|
| A blank cell | Negative, unknown, or stop | Stop. A table of tick marks would have only positives under "unknown", and a half-read one false negatives under "negative". |
| A wholly blank row | Follow `--blank`, or a separate option | Separate, and skipped by default. CheXpert needs both: its blanks are usually taken as negative, but it marks healthy films in a column. |
| A finding in no row | Stop, or unknown | Unknown, which trains no wrong label. VinBigData mentions 7 of the 14 NIH findings, and a stop would hit most small clinics for Hernia alone. The cost is that such a clinic gets no prediction of that finding until it passes `--unreported negative`. |
| An unrecognized view | Drop, use, or stop | Stop. `Portable` is frontal, but PadChest's `OBLICUA` and `EXCLUDE` are not. Only an image with no recognized view from any source counts. |
| An unused column | More known headers; stop at every column; stop by its values | By its values. Stopping at every column would refuse NIH's table. |
| A task without views | Every view, or frontal films | Frontal. The stored default stays empty, so no stored task changes. |

## Published tables

These are the tables in `torchxrayvision`, read with the 14 NIH findings and the views PA and AP, without
pixels. The CPU times are of one run each on a busy machine.

| Table | Valid rows in 0.4.0 | Now | CPU seconds, before and after |
|---|---|---|---|
| NIH | 112,120 | The same, with equal label counts | 1.9, 1.8 |
| NIH's boxes | 984 | Stops, since no row is healthy and four columns are numbers. This is a false alarm. | |
| CheXpert, `--blank negative` | 191,010 | 190,400; 610 are blank for `No Finding` and all of the task's findings | 2.6, 4.4 |
| VinBigData | 67,914 | The same, but 475,398 negatives became unknown | 0.8, 1.4 |

Many of those 610 CheXpert rows are probably read films whose findings the task lacks. Skipping them costs 0.3% of the rows.

## Keeping the holdout

The split hashes the patient ID, so recognizing `MRN` would have reshuffled it and trained on about 90% of
the held-out images. Reading the new headers only where DICOM has no ID would fix that for DICOM alone.
Instead, when a trained image turns up under a new patient ID, the state directory records each known
patient's side. Release 0.4.0 stored no holdout, so it is recomputed without the patient column.

A client of 0.4.0 was killed in its first epoch, and this release finished it. The 929 images are from
`ieee8023/covid-chestxray-dataset` (Cohen et al.), of which 782 are frontal films.

| Patient IDs | Training and held-out images in 0.4.0 | Trained before the kill | After the upgrade | Trained then |
|---|---|---|---|---|
| `patient id` column | 829, 100 | 256 | 690, 92 | 471 |
| `MRN` column, and other IDs in DICOM | 831, 98 | 252 | 697, 85 | 491 |
| `MRN` column only | 827, 102 | 256 | 752, 30 | 528 |

In each case, `evaluate` afterwards scored only images that it had scored before. The holdout shrinks in
the last row because most of its images belonged to patients who had been trained on.

## Variants

176 generated variants of three tables of 12 rows went through `train --check --json`. They showed that one
bad cell or the notation `9.7E-01` hid a score column, and that `--where` refused full-width digits. Four
regular expressions for numbers became one parser. Respelled patient IDs, such as `1.000`, still give a
new clinic another split, but no longer change the split of a clinic that has trained. `1.000E+03` as an ID,
and `(1)` or `1-` as a finding's value, are refused by name.

## What failed

`clinic/scans/` was meant not to grow, and grew from 2,801 lines to about 2,970. The heuristics that could
have paid for it are documented behaviour. `predict` still cannot tell a lateral PNG file, since only the
label file states its view.

## An independent check

A model that had not written these changes found more inputs of each kind. Each has a test.

| Input | Before | Now |
|---|---|---|
| `--label-column healthy`, `isNormal` or `no_pneumonia` | Inverted labels | Only a list of neutral headers is read as indices. |
| Scores of 97 and 2, blank beside `No Finding`; two columns of probabilities | Every row positive | Stops |
| NIH's boxes, or ages, without healthy rows | A false stop | Known by their headers |
| `Patient Nr` with short numbers, hexadecimal IDs, an `MRN` beside an anonymized `patient` | Each image its own patient | Stops |
| A row for a directory of PNG files | Its images on both sides of the holdout | One side |
| Views under another header, or in other DICOM attributes than ViewPosition | Lateral films used | Left out |
| The view `Frontal and lateral` | The whole study left out | Unstated |
| `No Finding` in a multilabel task with the class `Normal` | Negative for `Normal` | Positive |

The first rule for whole-number scores stopped two published tables: VinBigData at `class_id`, and
`covid-chestxray-dataset` at `survival` and its laboratory values. A score must now vary under one label
text and fill three quarters of the rows, and both tables load again.

File names reveal CheXpert's lateral films, but none of the 84 in `covid-chestxray-dataset`. `predict` would need
a classifier of pixels for those.
