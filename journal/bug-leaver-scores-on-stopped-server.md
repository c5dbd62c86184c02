# A leaver's scores stay readable on a server that is off (open)

**Found by** a review of the history, run by a model.

**Cause.** `history.sqlite` is not encrypted, so only its own server can erase it. Cached rows have keys that a majority destroys.

**State.** No fix has been tried. Clinics now report scores only if they opt in, but the scores on their cached rows are stored too.

**Test.** `tests/storage/test_history_at_rest.py`, expected to fail.
