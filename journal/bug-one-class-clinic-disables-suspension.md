# A clinic with swapped columns was not suspended beside a clinic with one class

**Found by** an independent test of forgetting on public films, run by a model, with one server and frozen heads. It is open, and no fix has been tried.

**Symptom.** Beside a clinic that had only normal films and most of the samples, a joiner with swapped columns took the sensitivity to COVID-19
from 85 to 11 with a small tail, and stayed active in 4 of 4 runs. It also stayed active when that clinic had 10,000 of 23,600 samples, and in one run
without such a clinic (75 to 0).

**Likely causes, by reading.** In `are_labels_predictable`, the baseline loss of a clinic with one class is about 0, so its samples vote that the
labels are random, and every report is dropped without a log line. That does not explain the other two misses. One bad last batch may tip
the vote, and `MIN_DEVIATION` may hide a conflict.

**Test.** `test_large_client_with_one_class_does_not_disable_suspension` is expected to fail. It shows only the vote.
