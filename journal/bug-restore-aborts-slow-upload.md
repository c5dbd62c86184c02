# `restore` aborted its own upload on a slow link

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** Over a steady 8 Mbit/s, a backup of 30 MB took 31 s to download. Its restore started the upload four times, and failed after 60 s.

**Cause.** Only received bytes counted as progress, and a control request gets none until its upload has ended.

**Fix.** Each chunk that the socket takes counts as progress of the attempt. It restarts the call's timeout if no earlier attempt got as far, so
a link that always drops cannot extend the call forever. After the last chunk, the server may be silent for half the upload's duration more, while the buffers drain.

**Cost.** A server that hangs after a long upload is left later. Requests of one chunk, 256 KiB, are unchanged.

**Test.** `test_steady_upload_is_neither_restarted_nor_timed_out`.
