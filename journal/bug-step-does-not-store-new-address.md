# One step did not store a server's new address

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** A client trained one step after `replace-server` and closed. After two more replacements it found no server.

**Cause.** The acknowledgement only marked the session as outdated, and the next call read it.

**Fix.** The window's task reads the session as soon as the window is empty, and `close` waits for that task.

**Cost.** The next call or the close can wait up to 2 s, if the servers fail just then.

**Test.** `test_one_step_stores_a_new_address`.
