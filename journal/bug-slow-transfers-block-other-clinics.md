# One clinic's slow replies, or a few slowed links, stopped all other clinics

**Found by** an independent stress test, run by a model.

**Symptom.** Five small requests with replies of 31 MiB, read at 1,000 bytes/s, blocked every other clinic on a worker for hours. So did
four clinics whose links became slow between two large batches, for minutes.

**Cause.** A transfer's pool was chosen once, from its client's earlier transfers, and a client's limit counted a reply only once it existed.

**Fix.** A transfer that has lasted 4 s moves to the slow pool as soon as it holds up another. A batch is computed only while its client's
replies, expected ones included, are within the client's limit.

**An option that lost.** Moving without a limit frees the fast pool in every case, but lets memory grow by 128 MiB every 4 s. So the slow
pool stops at 256 MiB, and a transfer beyond that loses its connection.

**Cost.** In that case a clinic repeats 4 s of its transfer, at most once for each worker that it tries while its link stays slow.

**Tests.** `test_one_client_cannot_fill_a_pool_with_replies_that_exceed_their_bodies` and
`test_links_that_become_slow_delay_a_fast_client_only_briefly` in `tests/server/worker/http/test_flow_control.py`.
