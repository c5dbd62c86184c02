# Seams of the commit machine, and the faults that they hid

## Problem

A review of 0.3.0 found four faults around the commit machine. All were in code that only the seeded
simulation exercised, and the simulation pauses a node for at most 3.75 s while it allows 5 s for
recovery.

| Fault | Cause | Fix |
|---|---|---|
| A resumed node blocked the failover for as long as it had been paused. | It added the pause to the times of heartbeats that it had just read. | The times are clamped to the present. |
| Catching up blocked the event loop. | A committed delta without a result was applied inside the machine. | Every delta goes through `ApplyDelta`. Only start-up applies in place. |
| One slow merge raised the stall timeout for good, and a finished thread hid a hung one. | One doubling number and one flag served two threads. | The timeout is twice the longest of the last 8 computations, and every running one is checked. |
| Real timeouts did not grow with a large tail, while the machine's did. | The machine ran on a slowed clock. | One `CommitTimeouts` value in real seconds, which the driver uses too. |

## Scripted tests

`tests/commit/scripted_cluster.py` runs real machines on an instant network, with pauses and held
messages. A scenario takes about 10 lines and 50 ms.

Wrong guess: the first scenario for the paused node passed without the fix. It let the coordinator
run during the whole pause, so its last buffered heartbeat no longer listed the paused node, which
therefore did not count it as connected. The fault needs the coordinator to die early in the pause.
With that order the scenario fails without the clamp, for pauses of 5 and 30 s.

Applying deltas one at a time exposed the bound of 32 candidates, which would have discarded part of
a transferred history of 64 before it was applied. Candidates within a history's length of the
node's version are now kept. A hung apply is no longer bypassed after 1 s by applying on the event
loop; the node refuses requests once it lags by 3 s, and exits after 60.

## Evidence for a duplicate

The ledger kept one digest, and answered every older step as a duplicate.

| Option | Cost | Verdict |
|---|---|---|
| Every digest | Grows with uptime | No |
| The last 64 digests in each changed entry of a delta | 512 bytes for each client and round: 200 KB for 400 clients, beside a 500 KB update | No |
| The last 64 in the version, and only the new ones in a delta | 8 bytes a step; 5 MB in a snapshot of 10,000 clients | Kept |

An older step is refused as `step_expired`, unless the client states that it holds an
acknowledgement of that payload. Deltas of format 1 append nothing, so nodes that replay them from
different snapshots reach the same version.

One test relied on the fault: it resent step 1 in another wire format to compare the gradients. It
now trains both payloads and resends each.
