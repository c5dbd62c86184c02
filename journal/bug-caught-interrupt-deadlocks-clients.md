# A caught Ctrl-C could deadlock every client of a process

**Found by** an independent test of the client library, run by a model.

**Symptom.** About one interrupt in a thousand made all later calls hang past their timeouts, or became
`RuntimeError: cannot release un-acquired lock`.

**Cause.** Results crossed from the event loop to the caller in a `concurrent.futures.Future`. Its condition variable is Python code,
so `KeyboardInterrupt` could leave it locked. The loop, which also runs the timeouts, then waited for that lock.

**Fix.** `LoopCall` passes the outcome by a list append and a bare lock that the loop only releases. The future of `start_step` reads
from it too. `concurrent.futures.wait` needs the standard locks, so an executor thread notifies its callers. An interrupt between
the start of a step and the return to the program is now recorded, so that the repeated call trains once.

**A failed attempt.** Keeping the finished task as the outcome freed it in the caller's thread, where a weak reference's callback swallowed the interrupt.

**Cost.** `concurrent.futures.wait` returns one thread switch later.

**Tests.** `tests/client/test_interrupts.py` raises the interrupt at each function entry and each return from C in a call.
