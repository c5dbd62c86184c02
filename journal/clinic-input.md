# Reading a clinic's files

## The problem

A clinic has a directory of exports and a spreadsheet, and nobody to write Python. The dangerous
failures are the silent ones: an inverted film or a misread label trains the shared tail without any
error. Prototype results that set the scope: 48% of 7,469 real DICOM headers are MONOCHROME1, some also
say `INVERSE`, Pillow's `convert("L")` saturated 99% of a 12-bit PNG, and one JPEG 2000 film took 1.2 s
to decode.

All timings here are from a shared 32-vCPU AMD EPYC machine under other load.

## Images

pydicom and Pillow decode. The LUTs and the window are applied to a ramp of all storable values, at most
65,536, and the film is then one table lookup. Three things in pydicom 3.0 needed care:

- `apply_windowing` returns the modality's output range, reversed for a negative slope. Passing
  minus and plus infinity through it gives black and white in every case.
- `apply_voi` stores indices in the table's own type, so an 8-bit table with 4,096 entries wraps at 256.
  The VOI lookup is therefore our own.
- A file cut inside compressed pixel data loads with a warning and no pixel data, like a report. The SOP
  class tells the two apart.

Of the 244 test files of `pydicom` and `pydicom-data`, 128 decode; a contact sheet of the larger ones
looked right, except one big-endian palette ultrasound, which is black. The others are reports, multi-frame or 32-bit files,
files without pixels, and deliberately damaged ones. One 12-bit JPEG (`JPEG-lossy.dcm`) is refused by
libjpeg and skipped. The 1841x1955 chest film takes 0.05 s uncompressed, 0.33 s as lossy JPEG 2000 and
0.89 s as lossless JPEG 2000.

Decoding runs in child processes. A native decoder's crash breaks the whole pool, so the pool then
continues with one process, one file at a time, until it finds the file.

## The cache

At 0.9 s a film, 4 cores feed under 5 samples/s, so decoded images must be kept. The cache is one SQLite
file. A file per image doubles the directory's 80,000 inodes, and one memory-mapped array needs its own
index, crash recovery and locking; neither was built. Pixels stay 16-bit, because a DICOM file without a
window may use a few hundred of 65,536 levels. The signature includes the change time, since `cp -p`
preserves the size and the modification time. Failures are not cached, so a network share's hiccup is
not permanent.

## Normalization

The first version used fixed constants, on the guess that a private head adapts to its own scanner. The
flat gray squares on the contact sheet said otherwise. Accuracy of the reference model after 300 batches
of synthetic images, three seeds:

| Exposure | Fixed | Per image |
|---|---|---|
| Uniform and well spread | 78.6, 65.3, 63.1 | 81.7, 69.7, 59.6 |
| Brightness and contrast vary by image | 55.3, 58.6, 48.7 | 79.6, 73.6, 63.3 |
| Uniform, low contrast (no window) | 55.0, 50.5, 44.0 | 80.1, 71.0, 61.8 |

Per image is the default: it is level on good exposure and 18 to 21 points ahead otherwise.
`normalization = "fixed"` remains for tasks in which absolute brightness is diagnostic.

## Label files

The header selects the delimiter: the first one under which some row has an image column and a label
column wins. That handles title rows and `sep=;` lines, with no statistics to go wrong.

The first version detected the encoding with charset-normalizer, limited to UTF-8, UTF-16 and cp1252. It
read a short, valid UTF-8 file with Cyrillic names as cp1252. Now nothing is guessed. Undecodable bytes
are harmless in unused columns, and stop the command with `--encoding` as the fix in used ones.

178 generated variants of four sample files (separators, quoting, titles, number formats, damage) found
two silent misreads. A spreadsheet error cell such as `#REF!` came back from calamine as an empty string
and so became a negative finding; it is now an invalid row. A finding column that was blank in every row
became all negative; it still does, by the stated policy, but with a note. Accounting forms such as
`(1.0)` are reported as invalid rows and were left so.

The real NIH table (112,120 rows, 30,805 patients) and CheXpert's (223,414 rows) load without a skipped
label. All 14 NIH counts, and CheXpert's count of effusions, equal those of a plain `csv` pass. CheXpert has no patient
column and nearly all its files share three names, so patients come from the directory names and images
are matched by the end of their whole path. A name only ever selects from the directory's listing, which
is what keeps `../` and absolute paths out.

A bad row is skipped, not fatal: with 80,000 rows some are always wrong, and an unattended `train`
should run.

## The holdout

Holding out the lowest tenth by rank would move patients across the boundary as rows arrive, so a fixed
hash threshold decides. IDs are compared without leading zeros, because saving in Excel drops them.
`evaluate` does not recompute the split: it leaves out the patients with an image in any schedule so far,
so another `--holdout` cannot leak training images into a score.

## Following the guide from an installed wheel

Three faults that no test had shown: epoch losses were never printed (tqdm's log redirection only wraps
an existing handler); `doctor` reported no problem after the clinic had left; and files with one shared
PatientID, as anonymizers write them, gave one patient and an empty holdout.

## Threads and the ResNet example

With the reference head on 4 contended cores, alternating runs gave 351-407 samples/s with one torch
thread and 81-192 with four. `train` now gives a head under 100,000 parameters one thread.

The ResNet-18 head at 224 pixels, forward and backward, in samples per CPU-second after a warm-up run:

| | Default malloc | Raised thresholds |
|---|---|---|
| Default layout | 9.5-9.9 | 10.9-11.0 |
| Channels last | 12.4-12.9 | 13.5-13.7 |

Both changes are in. Even so, four cores would barely compute 50 samples/s, and a sample would be
196 KiB. The example therefore uses 128 pixels: 64 KiB a sample, and 36-42 samples per CPU-second for
the whole of `Trainer`. With the reference head that figure is 1,250-1,350.

A clinic has one step in flight, so its rate is also bounded by the commit. A step spent about 60 ms
waiting with the reference tail, and 1.2-1.3 s with the 34 MB tail on one CPU worker.
With four threads the clinic's side alone
ran at 54-94 samples/s, so the first ResNet example missed 50 samples/s end to end because of the wait:

| Batch size | Wait per step | Samples/s | With replay off |
|---|---|---|---|
| 32 | 1.5 s | 16 | 21 |
| 128 | 2.1 s | 36 | 38 |

Computing the next batch's activations during the wait was first rejected unbuilt, on the guess that
stale head weights would hurt. The guess was wrong; see the next section.

Three runs of an epoch over 80,000 files gave 232, 280 and 341 samples/s, and first decodes of 53, 47
and 26 s, as the machine's load and the server's code changed. Four early runs of the ResNet example
(12-13 samples/s at batch 32, 18 at 128) had `OMP_NUM_THREADS=1` left in the environment by mistake.

The example scales the head's learning rate by 0.1, so that Adam does not erase pretrained weights. Mean
AUROC on synthetic findings after 60 batches, with four clinics on one tail, one clinic per cell:

| Head's initial weights | Scale 0.1 | Scale 1 |
|---|---|---|
| ImageNet | 0.80 | 0.72 |
| Random | 0.73 | 0.71 |

## Feeding 50 samples/s with the ResNet example

A lone clinic's step, from the server's stage gauges and the clinic's own clock: 4 threads, one CPU
worker, 1,543 samples, three alternating runs at a load average of 16-24 on 32 vCPUs. Times are in ms.

| Batch, overlap | Wire | Queue | Tail | Commit | Clinic waits | Samples/s |
|---|---|---|---|---|---|---|
| 32, off (before) | 4-5 | 5-10 | 330-440 | 360-420 | 68-71% | 25, 30, 26 |
| 32, on (one run) | 5 | 120 | 440 | 430 | 57% | 33 |
| 128, off | 19-22 | 0 | 1,000-1,350 | 410-470 | 57-63% | 41, 47, 38 |
| **128, on** | 19-24 | 340-490 | 850-1,320 | 420-480 | 22-39% | **83, 66, 58** |

The commit costs the same whatever the batch, so the task now sets the batch size. The head and the
tail each take about 10 ms a sample and used to take turns, so `overlap_steps` (03835da) runs them
together. Neither change reaches 50 alone. The head by itself does 98-117 samples/s on 4 threads, which
is the ceiling; it needs about 2.6 GFLOP a sample. The queue time under overlap was not traced; the
worker's labelling of rows for the replay cache is the likely cause.

| Way to overlap | Outcome |
|---|---|
| Use the gradient when it arrives, before its commit | It has no staleness, but hides only the commit, and hands the caller a gradient that is not yet acknowledged. Not built. |
| Two steps in flight | The ledger takes one step of a client at a time. Not built. |
| **One step in flight; backward of k-1 and forward of k+1 meanwhile** | Chosen. Each forward pass uses a copy of the weights, so its gradient is exact for them, and is applied one update late. |

The late update costs no measurable accuracy for a lone clinic on a new tail, with synthetic images:

| Model | Overlap off | On |
|---|---|---|
| Reference, accuracy after 800 batches, four seeds | 90.2, 90.1, 88.5, 88.3 | 90.6, 87.5, 90.0, 88.4 |
| Reference, samples/s in those runs | 306, 337, 296, 342 | 405, 296, 442, 452 |
| ResNet-18 from ImageNet, mean AUROC after 40 batches, three seeds | 0.726, 0.762, 0.742 | 0.731, 0.734, 0.758 |

It stays off by default: a joiner on a trained tail was not measured, the peak memory at batch 128
goes from 2.1 to 3.5 GB, and `functional_call` refuses TorchScript heads. The effect of batch 128 on
accuracy per epoch was not measured either; it gives the head a quarter of the updates.

On an overloaded machine, 4 pinned cores fed 19-28 samples/s and 2 cores fed 39-49. OpenMP's threads
spin at each barrier while one of them is descheduled. The head alone on 4 threads, alternating, in
samples/s:

| Load average | Spinning (torch's default) | `OMP_WAIT_POLICY=PASSIVE` |
|---|---|---|
| 45-80 | 24, 15, 11, 13 | 37, 30, 26, 29 |
| 17-24 | 107, 106, 117 | 104, 106, 98 |

The clinic's commands now default to passive (b194cd6): twice the speed on a busy machine, for about 7%
on one with free cores. Whole commands still fell to 27-37 samples/s at a load of 30-65.

The ResNet head's checkpoint is 33 MB with its optimizer. Every 2 s, that is up to 1.4 TB a day on a
clinic's disk, so checkpoints are now limited to 1 MiB a second.

## A second pass from an installed wheel

89 variants of two label files, 43 unusual images, the NIH and CheXpert tables, proxies and a shifted
clock were tried against running servers. The variants found no silent misread. Reading the code and
making a user's mistakes found these:

| Fault | Now |
|---|---|
| An unmounted share looked like deleted files, and one `train` emptied the image cache. | Only `train` prunes, and only if it found usable images. |
| SIGTERM, as from `systemctl stop`, lost the head's last 14 updates. | It saves the head first. |
| `doctor` needs a completed join, which is the command that a proxy or TLS inspection breaks. | A failed `join` runs the checks. |
| In a multilabel task, a column of 0 and 1 was read as the first two findings. | Those rows are unknown labels. |
| Classes numbered from 1 were all shifted by one. | Refused if the last class occurs; otherwise a note shows the mapping. |
| Rows that nobody had filled in counted as healthy. | They still do, by the stated policy, with a note. |
| A DICOM window that misses every pixel gave a white square, which was trained. | Skipped as `blank`. |
| A blank `VOILUTFunction` skipped a good film as damaged. | Read as `LINEAR`. |
| A finding that was unknown in every row still got a probability. | An empty cell. The first fix wrote 0, which reads as a confident negative. |
| Tracebacks: `--holdout nan`, a malformed proxy URL, a head that raises or has no parameters. | Errors that name the option. |

Two were left at first, although both trained a wrong image without a message:

**A 16-bit colour PNG** was read at 8 bits, so 12-bit data in one kept 16 gray levels. Pillow has no
16-bit colour mode, but decoding again with the little-endian raw mode yields the low bytes. OpenCV or
imagecodecs would do it in one call, for tens of MB of dependencies; neither was tried. The second
decode runs only if the image has 14 bits or fewer, so full-range files keep their pixels, and with them
their identity in the schedule and the holdout.

**Pixels with more bits than BitsStored** wrapped around into noise, because pydicom masks the bits
above it. The mask is right for overlays and garbage, which the standard allows there, so refusing every
such file would lose good ones. The two cases differ in smoothness. The table gives the roughness (mean
squared difference of neighbours, over the variance) with the mask, divided by that without it:

| File of `pydicom-data` | BitsStored too low by 1, 2, 4, 6 | Overlay of text, a solid box, noise |
|---|---|---|
| Chest film RG1 | 11, 88, 354, 808 | 0.01, 1.1, 0.00 |
| Film RG3 | 60, 169, 864, 1,924 | 0.01, 0.3, 0.00 |
| CT 693 | 4.2, 5.4, 8.7, 15 | 0.05, 1.1, 0.01 |
| MR2 | 1.5, 8.3, 21, 26 | 0.10, 3.8, 0.02 |
| Test pattern mlut_18 | 0.9, 0.8, 0.7, 0.6 | 0.92, 1.8, 0.25 |

A ratio above 4 skips the file. That alone refused good films with an overlay of full width, which adds
variance and no horizontal edge. So the image must also be continuous where its high bits change, unless
they change between a tenth of all neighbours. On these files and three more, none of 224 overlays is
then refused, and both films are caught with 1 to 8 bits too few. The thresholds were chosen on the same
files. The rule misses images that are rough anyway, those in which few pixels wrap, and the CT with 4 or
6 bits too few. All 244 test files decode to the same bytes as before.

## A third pass, by a model that had not written the code

It used a wheel and two running servers, and was told to look where the earlier passes had not. The
readers held up again (138 label variants, about 90 encodings of one film). Nearly all faults were in
what is remembered between commands, which no earlier pass had varied.

| Fault | Observed | Now |
|---|---|---|
| `evaluate` knew trained images only by name and pixels together, and patients only through the rows of the present file. | Renamed files scored 0.964 instead of 0.726. Follow-up scans of trained patients were all scored. | `train` stores hashes of each image's pixels, patient and DICOM PatientID. |
| `--output` replaced any file that was not an input of the command. | `predict` destroyed a label file and a scan; `finetune` the head. | It replaces only its own kind of file. |
| An own head with the built-in shapes loaded without `--head`. | 0.516 instead of 0.726. | The checkpoint names the layer types. |
| `finetune` took the label counts from its own rows. | A subset removed seven classes: 0.298. | It continues the ledger's counts. |
| `finetune --epochs 0` took an untrained head, or another network's tail. | 0.169 and 0.226. | The first is refused. The held-out score shows the second. |
| A half-filled patient column, `N/A`, or one file that differed from the anonymizer's ID. | Patients in both parts; or 1 image trained and 199 held out. | Rows are linked by PatientID, and placeholders dropped. |
| Label files: ignored finding columns, a cut last row, a second header in another order, ditto marks read as quotes, a typo in an image's second row. | Wrong labels or lost rows, without a message. | Each is a skipped row or an error. |
| DICOM: a cut JPEG stream, a descending presentation LUT, white padding, colour with `INVERSE` (which the standard forbids, so its polarity is unknown); decimal commas and a negative LUT start. | Wrong images; good ones skipped. | Skipped or decoded. |

Options that lost:

- The first version of the stored hashes was a plain set, written before training. A `train --holdout 0`
  that trained nothing then marked every patient for good. They are now stored per sample ID, and count
  only once the schedule has that sample.
- The second version copied them into the model file, from which short patient IDs could have been
  guessed. They stay in the state directory, which `evaluate` needs anyway.
- One namespace for the column's and the header's patient IDs would exclude held-out patient 42
  because a trained file has the PatientID 42.
- The head's output on a probe image would tell any two heads apart, but `Trainer` does not know its
  input shape. `repr(head)` changes between torch releases. Layer types miss a changed stride, and are
  checked only for the built-in head, so that users may still edit their own.
- Refusing a tail from another cluster would forbid a proper use: after a network is created anew,
  fine-tuning adapts the head.

A second model reviewed these fixes against the previous release, and found that they had added faults:

| Fault | Now |
|---|---|
| Images that decode differently got new sample IDs: after the upgrade 600 were scored instead of 67, and 160 trained twice. | The cache keeps an unchanged file's first digest. |
| A device that writes one PatientID for everybody excluded every held-out patient. | An ID that the column gives to several patients is dropped. |
| Label counts reached the checkpoint only at an epoch's end, and never in a clinic that had finished. | They are counted per step, and a `train` without steps adds them. |
| The test for ditto marks counted commas per line, and refused a valid note of two lines. | Its first and last line must have equally many cells, one of them a lone quote. (Testing the cell's first and last character, tried in between, missed marks in the first column.) |

The NIH and CheXpert tables give the same labels in both releases, in the same time. Old and new
clinics and servers worked in all four pairings, and through six rolling changes of three servers.

Left: a last row that is cut just after a separator reads as blank, and a label file with a single
patient and no patient column is not recognized as trained. Pixels overwritten by zeros in an uncompressed file, and a JPEG that was cut and given a new end
marker, both decode. `--head` cannot name a file with a second dot.
`Trainer` passes on torch's own errors for samples that are not tensors.

The fixes cost no measurable time. On an idle 32-vCPU machine, three alternating runs over 15,000 files
trained 387-427 samples/s before (81b227f) and 364-456 after (7f51c64), and a later `--check` took 3.4-3.6
and 3.6-4.9 s. Single runs on the shared machine were slower than the reference's earlier ones, which
they replace: 381 against 428 samples/s and 12 against 7 s for 80,000 files, and 160 against 171 for films.

## The GPU

No GPU was available, so `--device cuda` is unchecked and has no throughput figure. What could be
checked without one:

- A dispatch mode backs torch's `meta` device with CPU memory and refuses operands on two devices. On
  it, training, replay, rebasing, duplicates and predictions equal the CPU's results. Three planted
  bugs (two dropped transfers to the device, one dropped copy back) each fail 6 of its 7 tests.
- With a CUDA build of torch and no driver, the server exits with torch's message and the fix.

Running out of GPU memory was reported to the clinic as an invalid batch, which ended its `train`. It is
now a refusal that the client retries, and a worker computes the largest batch as it starts. A tail that
raises `torch.OutOfMemoryError` on a real server tests both. A failed rebase
had also left the replica marked as current.

Open risks, from reading the code: each step copies a 34 MB gradient to pageable host memory and the
node adds it on one thread; the first batch of a new size may take cuDNN longer than the worker's 1 s
stall limit; and cuBLAS or cuDNN may report a lack of memory as another error.

## Timings up to release 0.4.0

`python experiments/clinic_input.py --cpus 0-3 [--count N] [--film FILE] [--task FILE] [--device D]`
times whole commands, start-up included, against a local server with one CPU worker. The clinic had
vCPUs of an AMD EPYC machine that was under other load. The films are `RG1_UNCR.dcm` and
`RG1_J2KR.dcm` of the package `pydicom-data` (1841x1955, 15 bits), hard-linked, so disk reads are not
included. Ranges are of three runs; the other rows are one run. **The table is of release 0.3.0 or
earlier**, which waited for each commit and did not augment images.

| Files | Model | vCPUs | First `--check` | Later `--check` | An epoch from the cache |
|---|---|---|---|---|---|
| 80,000 PNG, 64x64 | Reference | 4 | 31 s | 12 s | 189 s, **381 samples/s** |
| 2,000 films, uncompressed | Reference | 4 | 29 s | 4 s | 11.2 s, **160 samples/s** |
| 200 films, lossless JPEG 2000 | Reference | 4 | 50 s | 4 s | 7.5 s, mostly start-up |
| 4,000 PNG, 64x64 | ResNet-18 | 4 | 5.5 s | 3 s | **62-70 samples/s** |
| 4,000 PNG, 64x64 | ResNet-18 | 2 | 6 s | 3 s | **54-61 samples/s** |

With release 0.4.0, `train --check` on 80,000 DICOM files of 96x96 pixels, labelled by 40,000 accession
numbers, took 54-60 s at first and 17-24 s later (two runs, 4 vCPUs). It reads every header, and decodes the frontal half.
Full-size films add their decoding time from the table.

Only the first run decodes, so later epochs do not depend on the file format. After each epoch,
`train` prints its samples/s and the share of the time that it waited for the link and the servers.

| Limit | Effect |
|---|---|
| The link | 100 samples/s need about 3 Mbit/s up and 2 down in the default [wire format](../docs/wire-formats.md), and 52 Mbit/s each way in `float32`. |
| The servers | A clinic waits for each gradient, and for a commit only when 32 steps are pending or an epoch ends. With `overlap_steps`, its head computes meanwhile. Busy servers lengthen the wait. |
| Memory | In release 0.3.0, a ResNet-18 head with `overlap_steps` took 3.5 GB at a batch size of 128, and 2 GB at 64. |
| Other programs | At a load average of 30-65 on 32 vCPUs, release 0.3.0's ResNet example fell to 27-37 samples/s. |
