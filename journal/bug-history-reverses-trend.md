# The history turned a gain into a loss

**Found by** an independent test of the dashboard, run by a model.

**Symptom.** "72.1%, up 26.4 points" became "down 13.2 points; best 85.3%" half an hour later, without a new report. The mean never was 85.3%.

**Cause.** Thinning keeps a clinic's last score of an hour, day or week, and the mean was computed at shorter intervals. So the first
clinic to finish seemed to have arrived alone, with its final score.

**Fix.** The mean is computed only at the ends of the clinics' own intervals, where every latest score is known. Thinning stops at the
same boundaries. Each clinic's first report is kept, so the series always starts at the same value.

**An option that lost.** Keeping each clinic's oldest ordinary point needs no new kind of point. But in a history that is already thinned,
that point is a final score, and the reversal would have stayed.

**Cost.** The means have a point a minute, not one for every 10 s. `history.sqlite` has format 2, with one more point for each clinic. A history
from 0.5.0 has no first reports, and its means start at the end of its first interval.

**Test.** `tests/storage/test_history.py::test_the_mean_keeps_its_start_and_is_true_in_every_tier`.
