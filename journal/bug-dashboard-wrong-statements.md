# The dashboard blamed absent clinics, and said "None detected" before it had looked

**Found by** an independent test of the dashboard in a browser, run by a model.

**Symptom.** After a restart it said "None detected" with 6 of 306 clinics scored. After `replace-server` it named absent clinics as the
likely cause. A server that took batches was "refusing batches", and a search for "R&D" put that name on page 4.

**Cause.** The answer ignored the clinics that were not yet scored. A new server took each clinic's lifetime rows for recent ones, and so
did every server after a `resume`. Every unhealthy state had one label, and the search dropped punctuation.

**Fix.** The page says for how many clinics the answer is unknown. Rows that a server learns of while it starts are not recent, and a
suspended clinic keeps its total. A server that takes batches is "degraded", and an exact name comes first. There is no cost.

**Still open,** for lack of time: ages use the dashboard's clock, the loss is shown without its age, an unreadable admin directory
reads as an outage, and a clinic with very few held-out rows shows a meaningless change.

**Tests.** `test_forgetting_is_unknown_until_every_cached_clinic_is_scored`, `test_a_resumed_client_is_not_blamed_for_its_earlier_rows`,
`test_a_replaced_server_blames_nobody_for_the_rows_that_it_catches_up_on`, and the last two of `tests/admin/dashboard/test_tables.py`.
