# Reading what a PACS exports

## The problem

Release 0.3.0 matched each row to one file name. Tables keyed by accession number, UID or directory gave
no usable image. Its JPEG decoder was GPL-3.0, and its JPEG-LS decoder had no wheel for Python 3.14.

## What a row names

| Option | Outcome |
|---|---|
| Parse the DICOMDIR | Not built. Many exports have none, and it need not hold the view. |
| Try each reading for each cell | Not built. Accession number 17 would label a file named `17` when its study is missing. |
| **One reading for the column** | Chosen. The header decides, or else the most matches; two readings that disagree stop the command. |

This needs every file's header, so headers are cached beside the pixels. A column of paths reads only the
listed files' headers. The new table does not change the cache's format, and a 0.3.0 cache opens as it is.

Matching foreign paths by their longest common end would give `test/1.png` the pixels of `train/1.png`.
A cell must end in a whole relative path, and a prefix is distrusted after one collision. A table of
entirely different images with equal names, under one unremarkable prefix, still matches.

## Findings, readers and views

Ignoring all findings that the task lacks is a misread by itself: NIH's boxes say `Infiltrate` for
`Infiltration`, so those images would become negatives. The option therefore stops at similar names. That
asks for 3 decisions in VinBigData and about 30 in PadChest, among them `pericardial effusion`, which is no
`Effusion`. A similarity limit of 0.8 missed PadChest's `infiltrates`, so it is 0.75.
Synonyms still pass, so a note lists the ignored names. Wildcards
keep aliases short: one replaces 20 for `ieee8023/covid-chestxray-dataset`.

Readers combine by `any` by default, which equals the result without a reader column. An image without a
stated view is kept, since 2,586 of Open-I's 7,469 headers have none. Unmarked lateral films thus pass.

## Published tables

The compressed tables of `torchxrayvision` were compared, image by image, with a separate pass of the `csv`
module. The directories were simulated, without pixels.

| Table | Images | Differences |
|---|---|---|
| VinBigData, `any` and `majority` | 15,000 | None |
| NIH, and its boxes | 112,120 and 880 | None |
| SIIM's masks | 12,047 | None. Without `--uncertain negative` it stops. |
| Open-I's headers, by UID and by accession number, frontal | 6,602 | None. It has no findings, so the modality was the label. |
| PadChest, frontal | 109,894 | 157 more are skipped, which say `normal` beside a finding |

184 generated variants of four small tables gave no wrong label and no crash.

## Decoders

| Option | Outcome |
|---|---|
| `python-gdcm`, with the GPL decoder as an extra | It needs no code, but reads no lossy 12-bit JPEG, and the extra rejects the wrong scan header. A directory named `dl` on the import path also made `import pydicom` fail. |
| **`imagecodecs` (BSD), through a 40-line pydicom plugin** | Chosen. It reads both, so there is no extra. |

Of 151 test files, 103 now decode, against 100 in 0.3.0. None is lost, and the new decoders differ by at
most 0.13% of white. Of 12 JPEG-LS streams that were cut or partly zeroed, all are now refused; before,
none was. Neither decoder notices the same damage in JPEG streams that keep their end marker.

## Versions

956 tests of the client, protocol, tail, replay and clinic commands pass from a wheel, with only binary
packages: on Python 3.11 with every lowest declared version, and on 3.14 with the newest (torch 2.14.1).
The first attempt found a false deadlock in `filelock` 3.30.0 to 3.30.2, and an error text that Click 8.2
drops. Nothing was run on Windows.

## Three clinics

They followed the guide from a wheel against one server, from `join` to `leave`, with the reference model,
10 findings, the views PA and AP, and 3 epochs. Each also started a new identity from its own checkpoint.

| Films | Usable | Left out | Held-out mean AUROC, one run |
|---|---|---|---|
| `ieee8023/covid-chestxray-dataset` with its table | 698 | 168 lateral or CT rows, 84 unread | 0.54 on 87 images, Pneumonia only |
| `muhammedtalo/COVID-19` with NIH's whole table | 1,000 | 111,120 rows without a file | 0.83 on 91 |
| The same films as DICOM, indexed by DCMTK's `dcmmkdir`, by accession number | 1,000 | 1,000 files marked lateral | 0.89 on 91 |

The last two have equal class counts. They share their films, so the scores show only that the path works.
