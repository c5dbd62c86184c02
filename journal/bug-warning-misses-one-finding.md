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
