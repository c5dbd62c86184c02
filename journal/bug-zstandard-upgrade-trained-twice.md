# An unfinished step trained twice after an upgrade of Zstandard

**Found by** an independent test of the client library, run by a model, with zstandard 0.23.0 and a later version.

**Symptom.** The restart sent the same tensors in `int4`, and they trained as a new step.

**Cause.** A step's digest covers the compressed bytes, which differ between versions of the library.

**Fix.** The record also holds a digest of the decompressed tensors, in bytes that 0.5.0 ignores. A call that matches only
that digest raises `AmbiguousStepError`. It cannot be repeated silently, because the servers would answer with a conflict
and no gradient. A record that 0.5.0 wrote has no such digest.

**Rejected.** Storing the library's version, which cannot tell the resent batch from any other and would refuse them all.
Changing the ledger's digest, which would break the resends of running clinics.

**Cost.** One decompression for each `int4` step: 0.27 ms beside the 5.4 ms of encoding 32 rows of 64 x 16 x 16 values
(the best of 100 calls on one core).

**Test.** `test_unfinished_step_is_recognized_under_another_compression`.
