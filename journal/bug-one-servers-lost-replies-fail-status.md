# One server's lost replies made `status` report all servers as down

**Found by** a rerun of the earlier fault scripts, by a model.

**Symptom.** With packets over 1,500 bytes from one follower dropped, 6 of 12 calls of `status` said "Cannot commit" while steps committed.

**Cause.** A silent control request probes its own server first. The small probe passed, so the request waited for 5 s and was then sent to the
same server again. By the code, the same held for the dashboard, a clinic's session, backups and public files, whatever their timeout.

**Fix.** A GET request that has been silent for 2 s is also sent to another available server, and after 3 s to a third (`transport/hedging.py`).
The first reply counts. The next request prefers its server, except a status, which probes all servers again. A download of which only the headers arrive moves to the next server.
On real servers, 12 of 12 calls of `status` were then right, and 7 of 7 backups ended, two of them in 8 s instead of 1 s.

A second independent test found that a client with pending steps read its session without this, so 4 of 6 clinics stayed at such a server. They now resume within 3 s.

**Rejected.** Failing over sooner would abandon a slow status that arrives in time. Moving every silent download would make each server in turn start to build a large backup.

**Cost.** A read that is silent for over 2 s is computed by up to three servers.

**Open.** A POST request with a large body or reply, such as `history` or `restore`, still stays with such a server until its timeout, and the error names that server.
Its silence can be a slow commit, which another server would only start again.
So does a download that has received any byte: moving would discard them, also when only the clinic's own link is at fault.

**Tests.** `tests/transport/test_hedging.py`.
