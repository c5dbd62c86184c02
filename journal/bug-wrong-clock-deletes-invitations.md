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

## A slow clock while a server is down

With one of three servers down, the slower of two clocks won: invitations were expired from the start, certificates ended early, and an expired invitation
could be redeemed. Two clocks cannot tell which is wrong, and refusing everything would also stop renewals and backups.

**Fix.** The clock gives both middle values. A certificate is valid from the earlier one until a whole lifetime after the later one. `invite` refuses, and names the
remedy, if they differ by over a tenth of the invitation's lifetime and over a minute. So does a join whose invitation has expired by one of them only.

**Rejected.** Extrapolating the absent server's last reading to break the tie. It is gone after a reboot, and wrong after a suspended virtual machine, which are the two usual causes of a slow clock.

**Cost.** With a server down and another's clock days ahead, invitations and joins used to work, and now wait for a correction. Backups and history points still get the earlier date.

**Tests.** `test_slow_clock_dates_nothing_while_another_server_is_down` and `test_invitation_that_only_a_slow_clock_finds_valid_is_not_redeemed`.
