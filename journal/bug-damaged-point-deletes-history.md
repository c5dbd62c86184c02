# One damaged point or page deleted a single server's history

**Found by** an independent check of release 0.5.0, run by a model.

**Symptom.** One point that did not match its checksum, or one unreadable page, made a server delete `history.sqlite`. Without a peer, a year of scores was lost.

**Cause.** Deletion assumed that a peer has a copy.

**Fix.** The server renames the file, copies every point with a valid checksum to a new one, logs their number, and then deletes the old one. A crash in between repeats
the copy. It reads the rows straight from the leaf pages of the file and of its WAL, so a damaged page costs only its own points. The peers still supply those.

**The first attempt** read the rows through SQLite, and probed growing IDs after an unreadable page. Without the schema's page or the table's root page, SQLite
reads no row, so the whole history was still lost. Both readers got the same 1,844 single flipped bits in a file of 201 points, most of them in headers and in the schema:

| Outcome | Through SQLite | From the leaf pages |
|---|---|---|
| No point lost | 1,177 | 1,583 |
| 1 to 5 points lost | 264 | 227 |
| 49 to 92 lost | 13 | 3 |
| All lost | 359 | 0 |
| Taken for a newer format: the file stays, and `status` warns | 31 | 31 |
| A wrong point | 0 | 0 |

**Rejected.** Keeping the damaged file: no leave could erase a clinic's scores from it. SQLite's `.recover`: it needs the `sqlite3` program, which a server need not have.

**Cost.** A reader of SQLite's leaf pages, 100 lines long, which runs only on a damaged file. It can revive points that were deleted since the last checkpoint.
The erasure of leavers runs again whenever the file is opened, and the next downsampling removes the others.

**Tests.** `test_single_server_loses_only_its_damaged_point`, `test_single_server_keeps_its_history_without_the_schema_page`,
`test_intact_points_of_a_damaged_file_are_kept` and `test_lost_page_without_points_loses_no_point`.
