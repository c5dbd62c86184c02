# After a recovery to fewer servers, a stall failed a step with IndexError

**Found by** an independent test of the operator's tools, run by a model.

**Cause.** A connection kept its server's former index when the list of routes shrank, and a stall probed that index.

**Fix.** Before each attempt, the channel closes a connection whose index no longer has its address. That covers admins too.

**Cost.** One new handshake.

**Test.** `test_stall_after_a_recovery_to_fewer_servers_is_waited_out`.
