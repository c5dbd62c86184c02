# A late copy of `invite` reopened revoked and used invitations

**Found by** two independent tests, of access control and of the operator's tools, run by models.

**Symptom.** A worker stalled with an `invite` in its socket, and the library failed over. After the invitation had been revoked
or used, the worker resumed and committed it again. A used `--replace-key` invitation then admitted a second key.

**Cause.** The command carried no version, and added any digest.

**Fix.** An invitation records the version that added it. When it is revoked, used or dropped as expired, that number goes into
`Version.closed_invitations` under its name. An `Invite` whose `seen_version` is lower adds nothing.

**Options that lost.** One number for the cluster's last revocation would fail an unrelated `invite` that runs beside a `revoke`.
Storing the closing version would do that to parallel `invite` commands, each of which drops the expired invitations.

**Cost.** One more read for each `invite`, and one integer for each name ever invited. It needs feature level 3.

**Tests.** `test_a_revoked_invitation_does_not_reopen` and `test_a_used_invitation_does_not_reopen` in `tests/admin/test_late_requests.py`.
