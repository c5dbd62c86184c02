# Held-out scores and their history

## The problem

Nobody could tell whether the model was improving. `train` printed only its loss, `status` only each clinic's last loss,
and the dashboard's plots began when it was started. The history must last a year in bounded space, survive a minority's
loss, forget a clinic that leaves, and cost the commit path nothing, for 600 to 10,000 clinics.

## Where the history lives

Only the last option was built. The others were rejected on these estimates.

| Option | Why not, or why |
|---|---|
| In the version, as the releases are | About 260 points a clinic are 32 MB at 600 clinics, against a reference tail of 1 MB, in every snapshot and backup. |
| Only the latest reports in the version | 10,000 reports of 14 findings are about 4 MB a snapshot, and the history would still need a second mechanism. |
| In the admin's directory, or in Prometheus | It runs only while the operator's process does, and a leave cannot erase it. |
| In the cache process, encrypted under the clinic's key | Erasure would reach servers that are off. But a clinic without cached rows has no key, and the process is replaced at every leave. |
| **SQLite on each node, with the latest point of an interval winning** | Copies converge in any order, so replication is a push to all peers and a poll of one. It needs no feature level, since no version changes. |

The price is that a server that is off keeps a leaver's scores readable until it returns. The docs say so.

The poll follows a ring, so each point reaches a server about twice, and not once from every peer. Its position is kept
only in memory, with a random incarnation: after a restart everything is offered again, which covers lost and restored disks with no
further state. Writes are not synced one by one, because 600 clinics would add up to 20 fsyncs a second to the commits' disk.

## The network's mean is not stored

A stored mean of three clinics reveals a leaver's score to anyone who has the other two. So it is computed at each
query from the remaining clinics' points. It is unweighted, because a clinic could claim any number of patients.

`python -m experiments.history_size`, one run each, on a machine with a load of 50 to 60 on 32 cores:

| | 600 clinics | 10,000 clinics |
|---|---|---|
| Mean scores, one window query for each of four metrics | 2.0 s | 27 s |
| Mean scores, one query for all | 0.45 s | 12 s |
| Downsampling, every 10 minutes | 0.7 to 1.0 s | 10 to 14 s |
| An erasure, with VACUUM | 0.6 s | 7 to 8 s |

The first version ran each of these as one job in the store's thread, so at 10,000 clinics a report would have waited
past its timeout of 5 s. Means and downsampling now run in slices of 200 clinics. An erasure is still one job.

On three live servers with 600 enrolled clinics and a full year in one of them, the other two had copied most of it after 12 s.
A query of all clinics took 1.7 to 2.9 s and a report 24 to 44 ms, and a leaver's bytes were gone from all files 1.7 s after
`leave` returned. The effect on step latency was not measured.

## Validation at the clinic

The bound is in images and not in seconds, so that the same epochs are validated in every run. An image was thought cheaper to
validate than to train in both compute and bytes, which [was wrong](independent-check-of-0.5.0.md#validation-the-history-and-the-dashboard) until it used `int4`. Three clinics trained microsoft/resnet-18 at 96 pixels on radiography films, for five
epochs on three servers, of which one was killed and restarted:

| Training images | Validated between epochs, and at the end | Validation time | Share of the run |
|---|---|---|---|
| 4,520 | 4 x 226, 480 | 20.5 s | 3.3% |
| 1,783 | 4 x 100, 217 | 10.2 s | 3.7% |
| 902 | 3 x 98, 98 | 9.7 s | 5.9% |

The first validation takes 3 to 4 s longer than the others, probably for importing scikit-learn on that busy machine.

## Wrong guesses

- The holdout is not the set that `evaluate` scores. `train` validated 480 films and `evaluate` 479, which leaves out
  patients who have a copy of a training image. `train` now applies the same filter.
- Downsampling only whole intervals kept 172 points a clinic instead of 130, since up to 90 minutes stayed at full resolution.
- Balanced accuracy looked like a harmless aggregate. With one patient in a class, it tells whether that patient was
  classified correctly, so it is not reported.
