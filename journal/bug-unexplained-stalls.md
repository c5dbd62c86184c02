# A healthy follower stalled, and a slow server did not catch up (not reproduced)

**Found by** [the scale runs](scale.md) and [an independent check](independent-check-of-promises.md), run by a model, before 0.4.0.

**Attempts.** An independent test of the core, run by a model, put 65,481 batches through 103 faults, with up to 9 servers and 321 clients
that reconnected together. It saw no such stall, although some resends took 12 to 17 s on a starved machine.

**State.** [A worker's livelock](bug-prediction-livelocks-slow-worker.md) fits the follower's stall, and is fixed, but the link is not proven.
Without a reproduction there is no test.
