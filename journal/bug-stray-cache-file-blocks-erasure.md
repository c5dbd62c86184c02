# A stray file in the cache blocked erasures and the server's start

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** With rsync's temporary file `.TAG-ID.v1.aB3dEf` in `cache/`, no leave ended, and the server did not start again.

**Cause.** Everything after `.v` counted as the format version.

**Fix.** Only digits are a version, and only in an exact name. A copy with a dot before the name or text after it counts as its owner's file, so a leave erases it too.

**Cost.** None.

**Test.** `test_stray_copy_of_a_share_is_listed_under_its_owner`.
