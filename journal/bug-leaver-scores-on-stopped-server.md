# A leaver's scores stay readable on a server that is off (open)

**Found by** a review of the history, run by a model.

**Cause.** `history.sqlite` is not encrypted, so only its own server can erase it. Cached rows have keys that a majority destroys.

**State.** No fix was built. Clinics now report scores only if they opt in, but the scores on their cached rows are stored too. These designs were examined:

| Design | Why not |
|---|---|
| A key in the server's own directory | The disk of the server that is off has it. |
| Keep the history in memory only | A restart of all servers would lose a year of it. |
| Store each server's key on a peer | Two of five can be off, and hold each other's keys. |
| Encrypt under the client's cache key | That key expires with its last block, does not exist without replay or after a `recover`, and must never enter the node, which runs the queries. |
| A key of its own for each client, split among the servers | It works, and nothing less does: any majority must read the scores, and no minority may after a leave. But it needs a second set of shares, with escrow, repair and erasure, and queries that no longer run in SQLite. That is a feature and a new format. |

**Test.** `tests/storage/test_history_at_rest.py`, expected to fail.
