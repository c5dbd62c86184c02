# A client whose server was killed logged "socket.send() raised exception." many times

- **Found by:** The [independent check of 0.5.0](independent-check-of-0.5.0.md), run by a model.
- **Symptom:** A server that was killed just before an upload of 26 MB caused 95 such lines.
- **Cause:** An unpaced upload never yielded to the event loop, in which a TLS transport learns that its socket has failed.
- **Fix:** It yields before each chunk. The same run then logged none.
- **Cost:** One iteration of the event loop for each 256 KiB.
- **Test:** `test_upload_ends_at_its_first_failed_send` in `tests/transport/test_upload.py`.
