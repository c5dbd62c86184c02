# `predict` printed a traceback after its error

**Found by** an independent test of the clinic's commands, run by a model.

**Symptom.** After a leave, 2 of 10 runs of `predict --release` added "RuntimeError: cannot join current thread" to the right error.

**Cause.** The generator that owns the decoder processes was left to the garbage collector, which can run in the pool's own thread.

**Fix.** `predict` closes the generator. The image cache and the sample of `leakage` had the same mistake, and close theirs. It costs nothing.

**Test.** `test_failed_prediction_stops_its_decoder_processes` in `tests/cli/clinic/test_holdout.py`, and
`test_failed_consumer_stops_its_decoder_processes` in `tests/clinic/scans/test_samples.py`.
