# `close` took minutes despite its timeout

**Found by** an independent test of the client library, run by a model.

**Symptoms.** In an outage, `close(timeout=1)` and Ctrl-C in a `with` block waited for the whole timeout of a started step, 10 minutes by default.
If a second process of the state directory was stopped while it held the lock of `steps`, `close` took 5 s for each pending step.

**Causes.** `close` waited for the earlier calls outside its timeout. Each update of a record polled the file's lock on the event loop.

**Fix.** At its timeout, `close` expires the timeouts of the earlier calls, so each raises the error that says whether it may have trained.
Cancelling them would have cancelled the program's own tasks. The default timeout starts again whenever a call ends, so a long queue of started steps still completes.

A locked `steps` file blocks the loop once, for 0.25 s. A step then waits asynchronously, within its own timeout. Updates of earlier steps are kept in memory
and written at the next access, since dropping one could turn a frozen head's next epoch into a repeat.

Related: `close(timeout=-1)` abandoned the pending steps before it refused the value, and `predict` with a release's name could take twice its timeout.

**Cost.** A normal `close` now fails a single call that needs over 30 s; pass a longer timeout. If the file stays locked until the process ends, the next run
treats the last steps as after a kill. A warning says that they were not stored.

**Tests.** `tests/client/test_deadlines.py`.
