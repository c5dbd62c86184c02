# The forgetting warning missed the loss of one finding among 14

**Found by** an independent test of replay on real films, run by a model.

**Symptom.** A joiner had one inverted column among 14. Six absent clinics lost about 50 points of sensitivity to that
finding, and none was `forgotten`. With three findings the warning came after one epoch.

**Cause.** `sensitivity` pooled the positives of all findings, so the loss of one moved it by about 4 points, below the limit of 5.

**Fix.** A worker also counts the positives of each class by themselves. The same empirical Bayes estimate combines those counts over
the clinics, with a limit of 20 points, because one finding's sensitivity moves by up to 10 without any forgetting.
Such a metric enters `cache_scores` only while it is over the limit, so that the status and the history do not grow with the class count.

**Cost.** An evaluation holds four more integers for each class, and a status computes one more estimate for each class that has
lost two labels at some clinic.

**Test.** `tests/replay/test_forgetting.py::test_the_loss_of_one_of_14_findings_is_flagged_and_named`.

## What remains

On [records of real films](bug-inverted-or-shuffled-labels-stopped-late.md#method-and-results), the warning was on at 105 of the 164 evaluations at which a clinic had lost 20 points of a finding on unseen films, and at 80 of 91 from 30 points.
The held-out rows were trained on, and often lost under half as much. Rows that were stored while the tail was young showed gains, which cancelled losses, [until a later fix](bug-early-rows-hide-a-loss.md).

A limit of 14 points found 126 and one of 10 found 141. But among 839 evaluations with a true loss under 5 points, the warnings rose from 3 to 8 and 12, and the alert fires at once. The limit stays.
`test_a_loss_that_memorized_rows_understate_is_flagged` is expected to fail.
