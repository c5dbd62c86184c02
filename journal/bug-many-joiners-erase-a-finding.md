# Many joiners turned replay down, and erased a sole teacher's finding

**Found by** two independent tests of forgetting on real films, run by a model.

**Symptom.** Twelve joiners cost two absent clinics 1.1 to 2.1 points of AUROC. Twenty-four joiners without COVID-19 cases took its
only teacher from a sensitivity of 91 to 58, and from 83 to 21 with a small new tail.

**Cause.** Every joiner got an equal share, so replay fell to its minimum and drew mostly the joiners' own rows. Even at the full weight,
the tail memorized the teacher's 96 replayed rows.

**Fix.** An absent client keeps the share that it had at its last step, up to 16 fair shares, and replay also follows the absent part of
each label. Both come from the ledger, so they survive a restart. The default quota is 384 rows, the most at which reference rows fit the
default budget uncompressed. Stored tasks keep 128. [Learning](../docs/learning.md#when-few-clinics-taught-it) has the results.

**Options.** These are points of AUROC / sensitivity lost in a one-process emulation with the small tail, as means of one to three seeds. Sensitivity varies by about 8.

| Weight, rows a clinic | 12 joiners | Sole teacher |
|---|---|---|
| Release 0.5.0: 1, 128 | 1.9 / -2 | 2.0 / 37 |
| 4, 128 | 0.7 / 5 | 1.0 / 16 |
| 1, 512 | 1.5 / 8 | 1.1 / 9 |
| 2, 512 | 1.2 / 2 | 0.9 / 6 |
| 4, 256 | 0.6 / 0 | 0.5 / 10 |
| 4, 512 | 0.2 / -3 | 0.2 / 3 |
| That with a quarter of the replayed rows | 0.8 / 6 | |

- **A weight that follows the measured loss failed.** The loss on replayed rows was the same for joiners that cost 3.6 points and for
  joiners that gained 0.8, because the tail fits those rows either way.
- **Labels alone are not enough.** Joiners with the same findings from other sources cost 3.6 points at a weight of 1, and 0.1 at 4.
- **The full weight whenever a client is absent** was rejected on paper: a third of the clinics are absent at the peak.
- **Distillation from a slow copy of the tail** was not built, since the rules above sufficed without a second tail.

**Cost.** The cache is three times as large within its budget, and takes three times as long to fill. Replay stays at its full weight, with its smaller merge
steps, while a finding's only teachers are absent. [Replay](../docs/replay.md#cost-in-throughput) has the throughput.
With the other fixes of 0.6.0 included, `cutlayer bench --servers 3 --clients 32 --absent-clients 16 --duration 15` gave 12,454, 16,867 and 12,734 samples/s
on 32 AMD EPYC cores, against 13,021, 15,533 and 13,860 for 0.5.0 in alternating runs. The ranges overlap. The whole command, which first fills the cache, took 80 s instead of 51.

**Tests.** `test_joiners_that_outnumber_the_absent_clients_do_not_lower_replay`, `test_only_teacher_of_a_label_gets_much_of_a_full_replay`.
