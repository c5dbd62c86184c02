# A reverted volume votes before a distant peer's report arrives

**Found by** an independent fault test of the commit protocol, run by a model.

**Symptom.** A server on a reverted volume started together with a stale server of its own site. The
third server, 250 ms away, remembered the later state. The first two elected a leader, the commit log
went back, and only `recover` was left.

**Cause.** etcd started as soon as any majority had answered one query of 0.5 s. A distant peer's
connections were not yet open then.

**Fix.** etcd starts at once only if every peer has answered. Otherwise the server keeps asking for five
failure timeouts after it first had a majority. Each query waits for one failure timeout.

A review of the code found that this timeout ran only once in a process: a server that had briefly
reached a majority did not wait when the peers returned later. It now restarts after an equally long
time without a majority (`test_report_timeout_restarts_when_the_majority_returns`).

**Cost.** While a server is down, another one's restart takes 3 s longer. A peer that stays silent
for that long still cannot report a rollback.

**Test.** `test_member_waits_for_a_late_report_of_a_rollback` in `tests/etcd/test_member.py`.
