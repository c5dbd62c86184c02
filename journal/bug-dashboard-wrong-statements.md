# The dashboard blamed absent clinics, and said "None detected" before it had looked

**Found by** an independent test of the dashboard in a browser, run by a model.

**Symptom.** After a restart it said "None detected" with 6 of 306 clinics scored. After `replace-server` it named absent clinics as the
likely cause. A server that took batches was "refusing batches", and a search for "R&D" put that name on page 4.

**Cause.** The answer ignored the clinics that were not yet scored. A new server took each clinic's lifetime rows for recent ones, and so
did every server after a `resume`. Every unhealthy state had one label, and the search dropped punctuation.

**Fix.** The page says for how many clinics the answer is unknown. Rows that a server learns of while it starts are not recent, and a
suspended clinic keeps its total. A server that takes batches is "degraded", and an exact name comes first. There is no cost.

**Smaller wrong statements** of the same test:

| Symptom | Cause | Fix |
|---|---|---|
| A training clinic read "2 min ago" | Ages used the dashboard's clock | Each server reports its time, and ages use the median |
| The loss looked current | It is one sample, up to 30 s old | It is shown with its age |
| "Outage" with an unreadable admin directory | Each status read the certificates' expiry again | It is read once, with the TLS context |
| "Cached score 0.0%, Change +9.6" | With few labels the estimate is the other clinics' prior | No change under 10 labels, unless the clinic is forgotten |
| "unchanged" after one report | The only point was compared with itself | The trend is unknown |
| The change mixed two sets of clinics after `resume` | The page kept the past means | It reloads them |
| One "Cannot commit" while the majority committed | A kept connection's server had lost its majority | `get_status` asks the others before it returns that |

**Tests.** `test_forgetting_is_unknown_until_every_cached_clinic_is_scored`, `test_a_resumed_client_is_not_blamed_for_its_earlier_rows`,
`test_a_replaced_server_blames_nobody_for_the_rows_that_it_catches_up_on`, and `test_tables.py`, `test_page.py` and `../test_status.py` in `tests/admin/dashboard`.
