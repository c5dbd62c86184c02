# With many skewed classes, an absent clinic's accuracy falls slowly (partly fixed)

**Found by** an independent test of the documented learning scenarios, run by a model, with one server and frozen heads.

**Symptom.** Three clinics trained 40 classes of Gaussian features with Zipf frequencies under `cross_entropy`, and stopped. Two joiners had five of the classes.
An absent clinic's balanced accuracy fell by 2.7 to 3.6 points in 6 epochs (three seeds), and by 6.9 and 7.8 in 24, where it was still falling. `status` warned.
With joiners of the same frequencies it fell by 2.4. The loss is the same without the [fade of rare classes](bug-paediatric-joiner-lowers-sensitivity.md).

## The cause: the label term memorizes the cached rows

A quota of 384 rows holds two or three of each rare class, and replay's label term keeps training on them. The fade of rare classes averaged only 0.4.
It skips a class with a separation of 3.5, which among 40 classes is still often wrong, and a class without a held-out positive.

These are an absent clinic's balanced accuracies in a one-process emulation with the real replica and merge rule, on seed 1. *Subset* is the scenario above, from 76.8.
In *teaching*, the absent clinics had 600 rows each and start at 44.6, and the joiners have 15,000 of the same frequencies.

| Change | Subset | Teaching |
|---|---|---|
| None | 69.2 | 73.4 |
| The joiners' own gradient is dropped | 68.2 | |
| No fade of rare classes | 67.0 | |
| A class without a held-out positive gets the others' mean fade | 69.5 | |
| That, and both limits of the separation are 1.3 higher | 74.7 | 71.0 |
| Improved outputs are distilled too, which [undoes later learning](bug-young-rows-undo-later-learning.md) | 75.5 | |
| The stored outputs divide a mixed label between its two classes | 73.4 | 72.6 |
| The whole label term fades | 75.2 | 74.0 |
| That, without the lower bound of rare classes | 75.0 | 75.3 |
| That, and the stored outputs are scaled by up to 2 | 75.8 | 72.3 |
| The same, by up to 1.4 | | 74.4 |

**The fade alone had a cost that balanced accuracy hides.** A clinic's predictions include its log frequencies. Distillation restored the lower confidence of the stored outputs, so the frequent classes won more often.
With one absent clinic that stopped early, the accuracy on its own label mix fell from 76.5 to 73.1, against 76.2 unchanged (two seeds). With one scale for the stored outputs of each pass it was 76.6.
Keeping only the label gradient's mean (73.3) or its part along the logits (74.8) did less, as did no weight decay (73.1).

**Fix.** [The whole label term fades, and the stored outputs follow the tail's confidence](../docs/replay.md#many-classes), for an owner with more than 10 classes.
With 10 classes the emulation lost only 0.8 points in 12 epochs. The limit keeps replay's losses and gradients bit for bit in the other measured scenarios, where this rule was not tried.

These runs used one running server and seeds that no tuning did. *Images* are Fashion-MNIST in four rotations, with a tail of two convolutions. Cells give balanced accuracies. No client's labels were suspect.

| Data, heads and seed | Joiners' classes | Absent clinic, before the fix | With it | Joiner, before the fix | With it |
|---|---|---|---|---|---|
| Gaussian, frozen, 21 | Five, 24 epochs | 78.3 to 71.6 | 77.9 to 77.5 | 94.0 | 93.9 |
| 22 | | 78.5 to 70.0 | 78.6 to 78.3 | 96.8 | 95.5 |
| 22 again, because of that joiner | | 79.0 to 70.8 | 78.5 to 77.9 | 96.1 | 96.9 |
| 23 | | 77.7 to 68.4 | 78.1 to 77.8 | 95.4 | 97.3 |
| 21 | Reversed frequencies, 4 epochs | 78.3 to 79.0 | 78.1 to 80.2 | 79.0 | 80.3 |
| 21 | The same frequencies, after clinics of 500 rows | 46.6 to 72.6 | 46.5 to 73.2 | 72.7 | 73.2 |
| Images, frozen, 21 | The same | 63.5 to 72.2 | 63.5 to 72.7 | 72.3 | 72.8 |
| 21 | 20 that the absent clinics lack | 83.8 to 82.3 | 83.1 to 83.4 | 84.4 | 85.6 |
| 22 | Five, 8 epochs | 75.1 to 73.1 | 75.0 to 75.9 | 93.4 | 93.8 |
| Images, trained, 21 | The same | 76.1 to 72.4 | 75.5 to 76.3 | 97.9 | 98.5 |

With its log frequencies added, the absent clinic of the first four rows lost 0.9 to 2.3 points instead of 10.7 to 13.7.

**An independent test, run by a model,** compared 32 pairs on running servers. A sole absent clinic that had stopped after 1,500 to 2,500 samples ended 1.7 to 14.3 points lower with the fade, in all six pairs,
because its stored outputs were much worse than its labels. So the fade needs 4,096 samples. Two of those runs then ended at 78.5 and 60.7, against 65.0 and 54.9.
Above that count, the fade ended better in 13 of 16 pairs, with differences from -2.2 to 10.4 points.

**Cost.** In that test, a joiner with shuffled labels was suspended in 3 of 8 runs instead of 6, at a similar mean harm (5.5 points against 6.7); `status` named each one.
A weakly trained absent clinic with 32 or 100 classes was wrongly called suspect in three more pairs, before the minimum of samples existed. One honest joiner ended 1.6 points lower.
In the emulation of teaching on images, with a scale of up to 1.4, that score rose from 40 to 62 instead of 65.

## What remains

If a single absent clinic holds the rare classes, they still fall. With 32 classes and 1,000 steps of a joiner, it lost 1.6 to 4.7 points on eight seeds, against 5.3 to 11.5 on three without the fix.
The worst seed had lost 6.2 after 2,000 steps and 6.5 after 4,000. These runs used the tests' `SeededServer`.
The loss is in the rarest classes, and most of it remains without the joiner's gradient (2.5 of 3.1). Distilling improved outputs too raises it to 5.5, so the stored outputs appear to be worse there than the clinic's last tail.
Admitting rows by class was not tried.

**Tests.** In `tests/server/worker/test_joiner_with_few_of_many_classes.py`, one test compares the loss with the fade and without, which is 2.0 and 6.4 points. The other is expected to fail for what remains.
Its mark is not strict, because half of the seeds pass. `tests/tail/test_many_classes.py` covers the rules.
