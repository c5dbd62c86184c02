# A report that arrived late replaced the clinic's newer scores

**Found by** an independent test of the core, run by a model.

**Symptom.** A worker was paused for two seconds. A clinic reported an accuracy of 0.95, which failed over, and then 0.55.
When the worker resumed it delivered the abandoned first attempt, and `status` went back to 0.95.

**Cause.** A server dated and ordered a report when it arrived.

**Fix.** The client first reads a stamp from `GET /v1/quality-stamp`, and sends it with every attempt. The stamp has the report's date and order, so all attempts
store the same points, and the history's rule that the latest point wins does the rest. That includes a paused server that gets the newer report last.
The servers sign a stamp, so a clinic cannot choose its dates.

A stamp is the cluster's time, or else just after the latest one that a majority knows. It is issued once a majority knows it.
Stamps therefore rise also if the clocks are set back while the earlier report has arrived nowhere.

The commands of the registry and of releases already carry the version or revision that their sender saw. A leave is final, and a join or a renewal names its key.

**Rejected.** The clinic's clock can be set back, and its counter is lost or copied with its state directory. The cluster's time alone drops a newer report after the clocks are set back.
The version does not rise in an idle cluster. Comparing with the report that the client last saw drops the newer report if the late one arrives just before it.

**Cost.** A report takes one more request, with one more read of the commit log and two rounds of calls to the peers. No stored format changes.
With a worker paused, the two reports of the test took 2.2 to 2.4 s together, and 3 of 3 runs kept the second.

**Limits.** A report of an older clinic, or one that an older server receives, is still ordered by arrival: nothing in that request says when it was sent.
Servers keep the stamp of an undelivered report only in memory. If they restart and their clocks are set back while it is stalled elsewhere, it can still win, as it did on three real servers.
Only a stored stamp tells that run from one with no earlier report, and the history's format has no kind of point for it.

**Tests.** `tests/server/node/test_report_order.py`, and `test_late_attempt_does_not_replace_a_later_report`.

**A wrong step.** A stamp at first waited for every live peer, twice. An independent test, run by a model, found that one hung disk then lost 6 of 7 reports with `--failure-timeout 3`,
and that 0.4 s between servers outlasted the report's timeout of 5 s. A majority now suffices, and the timeout is 15 s.
