# `recover` dropped the dashboard's token

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** The dashboard of the recovered admin directory made a new token, so Prometheus got status 401 and reported an outage.

**Cause.** `recover` copied only the files that `init` writes.

**Fix.** It copies `dashboard-token` too. There is no cost.

**Test.** `tests/admin/test_recovery.py::test_recovery_keeps_the_dashboards_token`.
