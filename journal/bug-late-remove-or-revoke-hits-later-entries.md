# A late `remove` or `revoke` hit a later clinic or invitation

**Found by** independent tests of partitions and of access control, run by models.

**Symptom.** A stalled worker delivered a `remove` that had already been refused elsewhere, and removed a clinic that had joined
since. A late `revoke` deleted a newer invitation.

**Cause.** Neither command carried the version that its sender had seen to the merge.

**Fix.** Both do. A revocation closes only invitations up to that version, and a removal fails if the clinic's record is newer.
A clinic's own `leave` had the same gap between the check of its key and the commit, and now carries the version of that check.
The other commands already had a precondition: a version, a revision, a generation, a digest or a fingerprint.

**Cost.** One more read for each `remove` and `revoke`. A `remove` that overlaps a change of that clinic asks to be repeated.

**Tests.** `test_a_revocation_leaves_a_later_invitation_open` and `test_a_refused_removal_does_not_remove_a_later_joiner` in
`tests/admin/test_late_requests.py`.
