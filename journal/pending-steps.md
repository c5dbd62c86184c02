# Pending steps on the server

## Problem

In 0.3.0 a client waited for the commit before it got its gradient, and had one step in flight. Two
thirds of a step were that wait, and 3 s with the ResNet tail. The client's side of the change is in
[pending-client.md](pending-client.md).

## The transport

These were compared on paper. Only the last was built.

| Option | Against it |
|---|---|
| One request for each step, with acknowledgements on later replies | A paced client sends a step every 0.64 s, so its acknowledgement would wait that long. |
| The same with a long poll | On one HTTP/1.1 connection the poll blocks the next step. A second connection reaches another worker, and doubles the handshakes. |
| One connection for each pending step | The steps reach different workers, in any order. |
| WebSocket | The client masks every byte, and no progress shows within a message. |
| **One chunked request, open in both directions** | Needs an HTTP client that reads while it writes. Progress frames already needed that. |

## Order

A stream's steps reach one worker, which computes them in order. Each request names the request
before it, and the node admits it only if that one is the client's last pending step. So a window
never mixes two streams, and a resend on another stream waits and becomes a duplicate. The ledger
check at the merge remains the authority.

The worker also refuses a step whose predecessor has failed. Otherwise a second process with the same
identity could commit its own step 5, and the first one's step 6 would follow it.

## Slots

Each step had a slot as large as the tail until its commit.

| Option | Verdict |
|---|---|
| A lock in shared memory, so that the node takes a worker's sum at any moment | A stuck worker would hold it. |
| The worker publishes running totals, and the node subtracts | Rounding makes the `sum` rule inexact. |
| The node asks the workers for their sums in each round | A worker inside a pass answers 10 ms later, so the step misses the round. |
| **The worker submits its sum whenever another slot is free, and otherwise adds to it** | No message and no wait. With few slots a step can lose a round, so their number follows the tail's size. |

A sum cannot give up a step, so all steps of a slot are withdrawn together. Both causes of a
withdrawal, a reset and a stalled worker, already worked that way.

## The simulation

Half of the simulated clients now keep windows of 2 to 8 steps. They change streams with steps in
flight, change payloads as a restarted program would, and are suspended and removed. The checker reads
every step of a round instead of the ledger's last, which also removed its exemptions for a leave.

The first 3,000 schedules had three failures, all in the new test code:

- A simulated stream outlived its killed server, and got a gap error that a real one cannot get.
- Twice a node admitted a step 0.9 s after it had lost its majority. The network had delivered a
  duplicated heartbeat late, which a node cannot tell from a live peer. The check now counts its 0.8 s
  from the last message in transit.

Three new planted bugs are caught: continuing another stream's window, keeping a window after a reset,
and admitting steps without a majority.

With the coordinator's handover and the merge's threads in it too, 100,000 schedules passed
(`python -m tests.simulation --count 100000`; 1.65 million commits).

## A kill that did not happen

The tests that kill a trainer wait until 2 or 3 steps are pending. On loopback the commits can keep pace
with the steps, and 2 of 18 repeats failed. The one whose output was kept had finished its training
without being killed. Both tests now slow the rounds to about 0.2 s, with the same assertions.
