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

**Commands.** A stalled POST request was abandoned and sent to the same server, until its timeout. It now avoids each server at which it has stalled, unless no other answers within 2 s.
It is abandoned no sooner than before. Only the creation of a release stays: its bodies are small, and its repeat waits there for the first export instead of starting another.

**Downloads that have begun.** After a stalled attempt without a byte, a public file resumes at another server. A backup or an export would lose its bytes by moving, and the caller's own link may be at fault.
A resumed attempt that gets nothing for 2 s therefore reads the start of the body from another server. The download moves only if that arrives in the first half of an attempt in which the source sends nothing.
That costs one more build on the other server.

With packets over 1,400 bytes dropped between the admin and one of three real servers, and a 20 MB tail, one run each: `history` took 7.7 s and `restore` 7.5 s, where both had timed out after 60 s. A backup that had begun ended in 20.8 s.

**Failed attempts.** Moving a command only at its second stall took 18 s. Checking another server between the second and a third attempt of a download took over 20 s.
Hedging `history` was not tried: up to three long replies would share a slow link.

**Limit.** A download stays with a server from which bytes keep arriving, however slowly. When only offloaded packets over 1,500 bytes were dropped, retransmissions passed at about 3 kB/s.

**Tests.** `tests/transport/test_hedging.py`.
