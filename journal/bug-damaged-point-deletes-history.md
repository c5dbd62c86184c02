# One damaged point deleted a single server's history

**Found by** an independent check of release 0.5.0, run by a model.

**Symptom.** One point that did not match its checksum, or one unreadable page, made a server delete `history.sqlite`. Without a peer, a year of scores was lost.

**Cause.** Deletion assumed that a peer has a copy.

**Fix.** The server renames the file, copies every point with a valid checksum to a new one, and then deletes the old one. A crash in between repeats
the copy. After an unreadable page it probes growing IDs until a row can be read. The peers still supply what was damaged.

**Limit.** If the page of the schema or the table's root page is unreadable, SQLite reads no row, and only peers can restore the history.

**Tests.** `test_single_server_loses_only_its_damaged_point` and `test_intact_points_of_a_damaged_file_are_kept`.
