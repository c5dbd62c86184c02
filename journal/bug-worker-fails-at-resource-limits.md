# A worker crashed at its descriptor limit, and never recovered from a moment without memory

**Found by** an independent stress test, run by a model.

**Symptom.** With 300 idle connections and a limit of 256 descriptors, the worker died. After 3 s without address space, it refused every
new batch size for good, and stayed healthy in `status`.

**Cause.** The heap's trimmer opens a file in `/proc` five times a second, and its error ended the worker. And once oneDNN has failed to
create a kernel, it creates no other in that process.

**Fix.** The trimmer skips that check, and the link to the cache process waits for a descriptor. A worker exits after oneDNN's error, as
it does after a device's, and its node starts another.

**Cost.** That restart, after which the worker's clients resend their batches.

**Tests.** `tests/system/test_runtime.py::test_the_heap_trimmer_survives_the_limit_of_descriptors` and
`tests/server/worker/compute/test_queue.py::test_a_worker_that_can_generate_no_more_kernels_exits`.
