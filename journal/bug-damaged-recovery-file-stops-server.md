# A damaged `recovery` file stopped an intact server

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** With one flipped bit in that file, a recovered server exited with `the backup is truncated or damaged`, which named no file.

**Cause.** The node decoded the file at every start, although any snapshot from after the recovery supersedes it.
`recover` and `restore` read it in the same way, and a leaver's label counts could not be erased from it.

**Fix.** All readers skip a damaged file. A server with a snapshot starts and rewrites it. The first commit record is then unknown, so the new file names one below
its version, and a commit log that starts over raises the alarm. Without a snapshot the server exits and names the remedy, because it could form an empty cluster.

**Cost.** A server that has lost both its data and this file needs a copy of the file before it rejoins.

**Test.** `tests/admin/test_damaged_recovery_file.py`.
