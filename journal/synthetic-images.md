# Synthetic images

## The problem

The demo and the accuracy experiments need up to 600 clinics with 5,000 to 80,000 scans each and no
download. That is 400 GB as float32, so images must be generated on demand, and for much less than
the head costs (2,500 samples/s on one core). The task must be learnable within a minute on two
cores, plateau at 80-95%, and reward a small clinic for joining.

## Construction

- Every organ and finding is a product of a row profile and a column profile, so an image is one
  64x23 by 23x64 matrix product. The first version measured 37,000 images/s on one core.
- Random numbers are a hash of (clinic, index, stream, column). A sample does not depend on the batch
  that it is in, and no generator is seeded per sample.
- Noise is a window at a random offset into one table of a million normal values.

The price is that nothing rotates or curves. A contact sheet shows a recognizable chest, with
straight ribs. These images say nothing about accuracy on real X-rays.

## Calibration

One sequential Adam tail, private heads, batches of 32, balanced accuracy on held-out images.

| Version | Clinics x scans | Tail's rate | 500 batches | 1,500 | 5,000 |
|---|---|---|---|---|---|
| Pixels in [0, 1], severity 0.25 to 1 | 4 x 5,000 | 3e-4 | 42.3 | 65.3 | 80.1 |
| | 4 x 5,000 | 1e-3 | 10.0 | 10.0 | 10.0 |
| | 32 x 5,000 | 3e-4 | 33.2 | 50.5 | 67.1 |
| | 1 x 500 | 3e-4 | 47.5 (at 400) | 49.7 (at 1,400) | |
| Standardized, severity 0.8 to 1.5, a tenth faint | 4 x 5,000 | 3e-4 | 66.1 (at 450) | 88.5 | |
| | 4 x 5,000 | 1e-3 | 66.0 (at 450) | 89.7 | |
| | 32 x 5,000 | 3e-4 | 51.5 (at 450) | 71.1 | |
| | 1 x 500 | 3e-4 | 63.4 | 62.7 (at 1,000) | |

The first guess was to make every finding faint. That made learning slow, and left the plateau
unknown. At 1e-3 the run never left chance, probably because the inputs' common offset switched off
the 64 hidden units.

The second version separates the two aims. Most findings are plain, so they are learned quickly. 5%
are invisible and 10% fade in, which sets the ceiling at 95.5% at most. Long runs end at 92.5%. The
two changes were made together, so the table does not separate them. The rates decay over each run,
so columns of runs of different lengths are not at the same point of the schedule.

## The demo

It trains for a time, not for a number of steps, so that it takes a minute on any machine and the
accuracy varies instead. On a shared 32-core virtual machine, with four clients for 45 s: 89.4% on
one server, and 81.1% on three servers confined to two cores that other work also used.
