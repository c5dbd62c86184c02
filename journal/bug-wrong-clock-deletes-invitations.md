# One server's wrong clock deleted invitations, locked clinics out and spoiled backups

**Found by** independent tests of enrollment, of stress and of the operator's tools, run by models.

**Symptom.** A server that was eight days ahead deleted every open invitation. One that was 100 days behind issued expired certificates.
`recover` refused a backup from a fast server until that time had come.

**Cause.** The answering server's own clock decided for the cluster.

**Fix.** Invitations, certificates, backups and the history share one clock: the median of the servers' clocks, read from at least a
majority. With an even number of replies the earlier value wins, which deletes nothing.

That did not help a single server, whose median is its own clock, as a second independent test showed. So `recover` no longer compares
the backup's date. It requires only that the new version number exceeds those of the backup and of all evidence.

**Cost.** A round trip to the peers, at most once a second. These requests wait for up to the failure timeout when a peer has just failed.

**Test.** `tests/server/node/test_wrong_clock.py`.

**Still open.** With one of three servers down, the slower of two clocks wins, and invitations can be expired from the start. Refusing instead
would also stop renewals and backups (`test_a_slow_clock_dates_nothing_while_another_server_is_down`, expected to fail).
