# Inputs that were misread with exit code 0

## The problem

Release 0.3.0 took the first of two candidate columns, treated rows with different findings as a
conflict, trusted any VOI LUT, and failed only if no row was usable. Small constructed inputs showed
each fault. The published tables in `torchxrayvision` 1.5.7 showed their size. They were read with the
14 NIH findings, a simulated directory and no pixels:

| Table | 0.3.0 | Now |
|---|---|---|
| VinBigData, with 9 aliases | 11,015 of 15,000 images; 3,985 of 4,394 abnormal ones lost | 15,000, equal to a plain `csv` pass |
| NIH boxes, with 1 alias | 787 of 880 | 880, equal to a plain `csv` pass |
| NIH boxes, no alias | 708, without `Infiltrate` | Stops and names that label |
| SIIM masks | 9,378 negatives and no positive | Stops: 2,669 of 2,669 positives are unreadable |
| Google's relabelling of NIH | 258 rows skipped, whose two label sources disagree | Stops: 34 of 110 Emphysema images |
| NIH, CheXpert, RSNA | All images | All images |
| NIH, with 50% or 1% of the files | The present files | The same |

## Two candidate columns

Any difference between them stops the command. Choosing the column that matches more files was rejected
unbuilt: row numbers match `0001.png` as well as the file names do. Headers alone miss a row number
beside a column such as `Export`, so file names count as a candidate there. They do not count beside
other names, where they are usually masks.

## One row per finding

An image gets the union of its rows. That alone would have added a misread: `image,finding,present`
lists absent findings too, and would make everything positive. Such tables are refused, by a Boolean
column that has a telling header or varies within an image, or because every image lists the same
findings. `No Finding` beside a finding stays a conflict,
since choosing between readers is a policy; VinBigData has no such image.

## Loss of a class

| Option | Outcome |
|---|---|
| A limit on all skipped rows | SIIM loses 22% of its images and 100% of its positives. Not built. |
| 25% of each class, whatever the cause | Refuses any table that covers a larger archive. Not built. |
| Missing files count beyond their rate outside the class | Built first. With only one of six equal classes copied, each other class is 100% missing against 80%, and passes. |
| **The same, but a nearly complete class caps the accepted rate** | Chosen. |

A label that the task lacks has no class, so it is charged to the rarest one: NIH's Hernia is 0.2% of the
rows, and another spelling would remove all of it. The limits (25%, 5 images) are judgements, not
measurements. No option overrides the whole check, because it would stay in a service's command line and hide
the next fault.

## VOI LUTs

Refusing a table that covers little of the stored range would be wrong: the 3,037 LUT descriptors in
Open-I's headers cover 14% to 100% of it, 53% at the median. So the test is the fraction of this
image's pixels that is clipped, on a grid of about 128x128. It also covers windows and modality LUTs,
which had the same fault. Every `.dcm` test file of `pydicom` and `pydicom-data` gives the same result as
before.

## Variants and cost

93 generated variants of two label files gave no wrong label beyond the stated policy for blanks. They
showed one more fault: spreadsheet errors such as `#N/A` in the patient column counted as one patient.
They are now placeholders.

## A second pass

| Still silent after the first | Now |
|---|---|
| A sparse table of probabilities made every listed finding positive | Refused, by the column's header, or as the only column of fractions that varies within an image. Several such columns are boxes. One row per image under an unknown header still passes. |
| One joined cell, or a single-label task, turned the check for a `present` column off | Checked |
| IDs rounded to `1.2E+15` merged patients; in a workbook they looked like 16 exact digits | Refused |
| A LUT without a window was used while it clipped up to 85% | The whole range replaces it from 30%. Skipping would refuse small bodies on large plates. |
| Black and white were counted apart, so a window that left only those two passed | They are added |

Real exports set the limit. Of 1,930 films and slices from `ieee8023/covid-chestxray-dataset` and
`muhammedtalo/COVID-19`, 99% have under 31% of the image at black or white, but under 6% of its centre.
So the measure is the smaller of the two. Four exceed 30%, which only selects another transform, and none
exceeds 85%, which skips. These are 8-bit exports; no large set of DICOM films was at hand.

A selection by class from a published table cannot be told from a directory that was half copied, so it
stops by default. `--subset` excuses missing files alone; damaged files and unreadable labels still count.

The first pass slowed reading, because it compared every cell of each skipped row with the known headers,
and scanned every unused column.
Removing both took PadChest from 18.6 to 13.5 s of CPU time. Half of the rest was the garbage collector,
which is now paused while a table is read. Three alternating runs on a busy machine, in CPU seconds:

| Table | 0.3.0 | Now |
|---|---|---|
| PadChest, whose lists 0.3.0 did not parse | 7.7-10.1 | 7.5-7.9 |
| NIH | 1.6-2.4 | 1.1-1.5 |
| CheXpert | 4.4-7.2 | 2.9-3.9 |

Earlier runs of 0.3.0 took 6.2-8.3 s for PadChest, so that table gains nothing.
