# A backup of over 2 GiB ended the serving worker

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** With 31 releases of 65 MiB, within the documented limits, `backup` never completed, and each attempt ended a worker.

**Cause.** The node passed the backup to its worker in one write. libuv refuses a write of over 2 GiB and closes the stream, which the
worker took for its node's exit.

**Fix.** A channel writes a frame of over 64 MiB in chunks, and waits for the stream to drain between them. Later messages queue behind it.
Smaller messages, which include every step's, are written as before, so the fix costs them nothing.

**Test.** `tests/server/ipc/test_channel.py::test_a_message_of_over_2_gib_arrives_in_order`.
