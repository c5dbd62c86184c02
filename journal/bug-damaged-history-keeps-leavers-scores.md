# Some flipped bits in the history's file were never repaired

**Found by** an independent test of the operator's fixes, run by a model.

**Symptom.** After one flipped bit in the schema of `history.sqlite`, the server warned for good that it could not use the file, and a leaver's scores stayed in it.

**Cause.** Only `SQLITE_CORRUPT` and `SQLITE_NOTADB` started a rebuild. A damaged schema or header raises other errors, and an erasure misses a row whose client name is damaged without any.

**Fix.** A decoding error, `SQLITE_ERROR` and `SQLITE_READONLY` start it too, and opening the file runs `PRAGMA integrity_check`.

**Left out.** Damage that SQLite reports as a full disk, and a damaged format number, look like a full disk and a newer release. `status` names both errors,
and deleting the file repairs them.

**Cost.** A server reads the whole file once as it opens it, in the history's own thread.

**Test.** `tests/storage/test_history.py::test_flipped_bit_does_not_prevent_an_erasure`.
