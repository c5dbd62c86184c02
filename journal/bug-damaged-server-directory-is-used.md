# Damaged initial weights were used, and a damaged CA key failed joins

**Found by** an independent test of power losses and disk faults, run by a model.

**Symptom.** A server with one flipped bit in `initial-weights.safetensors` could define version 0, and the intact servers raised the alarm.
With a truncated `client-ca-key.pem` on one of three servers, 6 of 24 joins failed while `status` showed no problem.

**Cause.** The weights had no checksum. The key was loaded at its first use, and the error was final for the client.

**Fix.** `init` puts a checksum into the weights' metadata, and a server whose copy fails it exits and names the file. Exports have one too.
A key that does not load, or is not the CA's, makes the request unavailable, so the client tries another server, and `status` warns until the file is repaired.
Exiting at start-up was rejected: it would stop training in a cluster that runs with such a key today.

**Cost.** The initial weights of a cluster that an earlier release created stay unchecked.

**Tests.** `tests/server/node/test_damaged_directory.py`.

**The receipt key** followed later. A server with a damaged one ignores the other servers' receipts, and they ignore its own, so a rollback can go unnoticed. `init` now writes
`receipt-key.xxh3`, and a server whose key fails it exits and names the file. A separate file also reveals a truncated key, and leaves older clusters, which have none, unchecked.
The test is `test_server_does_not_start_with_a_damaged_receipt_key`.
