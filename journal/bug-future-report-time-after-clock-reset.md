# After a majority's clocks were ahead, a clinic's reports kept the future time

**Found by** [an independent check](independent-check-of-0.5.0.md), run by a model. Three real servers, two of them a day ahead, reproduced it.

**Symptom.** Once the clocks were set back, new reports were dated just after the last one, until real time passed it. They fell into one interval of the history, so each replaced the previous one.

**Cause.** One time both dated a report and ordered it, on servers that receive reports in any order.

**Fix.** A stored report already had that time twice. The point's time now only orders it, and `reported_at` and its scores get the cluster's time.
Queries and downsampling skip a clinic's scores that are dated after its latest report, so its series and the network's mean end with that report.

**Rejected.** Deleting points that lie in the future would delete right ones whenever a majority's clocks are behind. The servers cannot tell those two cases apart.

**Cost.** A report under clocks that are behind hides the clinic's later-dated scores until its next report under right clocks. A date can be up to a minute late,
if a misdated point is in its interval. The mean scores of 600 clinics with a year of points and a report each took 0.8 to 1.2 s, against 0.7 to 1.1 s (three runs each).
The format is unchanged. Below feature level 4 the old rule applies, because older servers order by `reported_at`.
The first version switched at level 3, which 221c64c already had. An independent review, run by a model, found that; `tests/server/node/test_report_order.py` shows it.

**Limit.** A point that was made under the wrong clocks keeps its date.

**Tests.** `test_report_has_the_true_time_after_a_majority_of_clocks_was_ahead`, `test_scores_end_with_the_latest_report_after_the_clocks_were_ahead`
and `test_report_under_clocks_that_are_behind_deletes_no_score`.
