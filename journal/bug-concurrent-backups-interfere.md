# Concurrent requests for a backup interfere (open)

**Found by** a review of resumed downloads, and an independent test of the operator's tools, both run by models.

**Symptom.** Two admins replace each other's retained reply, so neither resumes. A request that the library repeats after 5 s builds a
second copy, and memory rose by 3.6 to 4.9 times the backup's size.

**Cause.** A server retains one reply for each path, and neither shares nor cancels a build.

**State.** No fix has been tried.

**Tests.** The last two of `tests/server/node/test_control_api.py`, expected to fail.
