# Concurrent requests for a backup interfered

**Found by** a review of resumed downloads, and an independent test of the operator's tools, both run by models.

**Symptom.** Two admins replaced each other's retained reply, so neither resumed. A request that the library repeats after 5 s built a
second copy, and memory rose by 3.6 to 4.9 times the backup's size. A backup that was built during a leave was sent with the leaver's label counts.

**Cause.** A server retained one reply for each path, and neither shared nor cancelled a build.

**Fix.** Replies are retained by ETag, and one build runs at a time. A download has a random ID, so a repeated request gets the first
request's build, and only the last of those requests gets the body. Other requests share the next build, because the running one can lack a
commit that preceded them. A leave repeats the running build.

**Rejected.** Sharing the next build without an ID: each repeat would wait for another build, so a build of 20 s would take about 60 s, the default timeout.

**Cost.** A server can retain two large backups in place of one.

**Tests.** `tests/server/node/test_control_api.py`, and `test_repeated_request_gets_the_export_that_was_built_for_the_first` in `tests/transport/test_download.py`.
