# Releases

## Problem

Every prediction used the latest tail: 45 of 351 predictions changed because another clinic took 8 steps. An export
was a file outside the cluster, and a prediction also depends on the clinic's head, gain and label counts.

## Storage

| Option | Outcome |
|---|---|
| Weights in `Version` | Not built. Every snapshot and every catch-up would rewrite all releases. |
| Push the file to a majority, then commit its digest | Not built. A server cannot tell an uncommitted file from an abandoned one, so deleting it needs a clock, and a late commit could name a deleted file. It also needs a push protocol beside the fetch that repair needs. |
| Commit the digest as staged, let every server fetch it, confirm once a majority reports it | Chosen. One loop copies, repairs and deletes. Both commits are compare-and-swaps on the table's revision, so a file that any server has dropped can never be confirmed. |

A report counts only if its server has applied the staging revision. A server deletes files only after a
linearizable read, since after a restart it may hold a file of a version that it has not applied.
A request waits 3 s for the copies and then answers "unavailable", because the admin's channel fails over after 5 s of
silence. Its retry carries the same `request_id` and continues to wait.

Two operators created and deleted releases as fast as they could for 100 s on three servers, while 12 kills, pauses and disk
wipes struck. All 12 remaining of the 102 confirmed releases were on all servers, no other file was left, and no prediction
changed. That run showed that a request whose staging had been replaced still waited its 3 s; it now returns at once.
36 requests were refused because the other operator had deleted a release meanwhile. That guard stays, since it is what
keeps a late retry from bringing a deleted release back.

With ten releases of 96 MiB on three loopback servers, a backup of 1.2 GB took 12 s, a restore that brought three of them back 19 s,
and an emptied server was healthy after 16 s. The private memory of all processes together, the admin's included, rose from 4.9 GB to 7.3 GB
and 12.7 GB. Streaming the backup would avoid that. The limit of 2 GiB has not been run.

## The clinic's state

The servers could have pinned each clinic's gain and counts in the release. A leave could then not erase them without
changing the release. So a server computes a pure function of the activations, and the client applies its pinned gain
and offsets. `finding_offsets` is tunable, so a release records it.

A head matches a release if the ledger's `batch_index` of the clinic's last step is at most the release's `batch_count`.
That needed no new state on the servers. `train` copies the head before its first step, and at the end of an epoch
during which a release appeared; without the second rule, a clinic that trains continuously would never have a head.

Downloads are off by default, so a later clinic needs gradients from the servers. A vector-Jacobian product would keep labels at
the clinic, but uploads each batch twice. The request carries labels and label counts instead, and uses the task's wire format.

## Serving

A cache of loaded releases would thrash when clinics alternate between them, and each load would block training. A worker
instead borrows its replica's module ([why](independent-check-of-0.5.0.md#chains-winograd-in-float32-and-the-stacked-merge)), and maps the file for each batch: 1 ms for 100 MB, with pages that all workers share.

`python -m experiments.release_load`, a 100 MB tail on three servers, one run on 11 cores that other jobs saturated, so the
times show only that nothing stalls:

| Beside one training client | Median step | Slowest step | Largest worker, private |
|---|---|---|---|
| Predictions by the latest tail, 2.5 batches/s | 3.3 s | 4.9 s | 537 MiB |
| Creating 6 releases, 4.1 s each | 2.8 s | 4.9 s | 537 MiB |
| Predictions by the 6 releases in turn, 2.6 batches/s | 2.6 s | 3.8 s | 634 MiB |

## ONNX

ONNX's `Resize` cannot reproduce Pillow's `reducing_gap`, whose box factor depends on the image's size. Both steps are linear and
separable, so the graph computes their two matrices from the input's shape. Calibration is a constant for each logit.

Largest difference of a probability, with three servers, real films, one server down during `release` and two disks wiped after it:

| Model | `--release` against `predict` at that time | The latest tail and head, an epoch later | Offline model | ONNX, 48 PNG films | ONNX, 51 large JPEG films |
|---|---|---|---|---|---|
| Reference, multilabel | 0 | 0.45 | 0 | 2e-6 | 0.005 |
| ResNet-18 example | 0 | 0.023 | 0 | 2e-6 | 0.008 |
| ViT-Base, 8 films | 0 | 0.0004 | 0 | 7e-7 | Not run |

The JPEG error comes from `predict`'s reduced-scale decoding, which precedes the file's input.
