# Client failover

All figures come from one shared 32-core AMD EPYC machine at a load average of 20 to 140.

## Problem

No step may take over 2 s when a minority is paused or black-holed (T5), and neither sends a reset.
Yet one 32-row step needs 17 s on a 2 Mbit/s link, and lossy TCP is silent for seconds (P12). No
fixed timeout serves both. The client must also know whether any attempt can have been applied (P8).

## Options

| Option | Verdict |
|---|---|
| A timeout on the whole step | Rejected on paper: under 2 s for T5, over 17 s for the slow link. |
| A timeout on silence, with progress frames | Needed, but it cannot tell a silent server from a silent link. |
| Hedging: send the batch to a second server | Rejected on paper. The ledger makes it safe, but it doubles the traffic on the link that is already the problem. |
| After a failure, connect to the next server | Rejected on paper: with 4 of 9 paused, the worst case is 4 × 0.6 s. |
| **On silence, probe the others and keep the attempt open** | Chosen. A probe that answers proves the link, and its connection carries the resend. |

Every connection starts as a probe. That costs one round trip, and has three gains: connecting past
dead servers is the same code as failover; no batch is sent to a server that knows it has no
majority, so an outage gives `UnavailableError` and not an unknown outcome; and an outage is polled
on open connections, with no handshakes.

`python -m experiments.client_failover --rounds 4`, 9 servers, 18 clients, slowest step in seconds:

| | Round 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| All healthy | 0.74 | 0.27 | 0.28 | 0.26 |
| 4 paused, with the coordinator | 1.21 | 0.99 | 1.05 | 1.19 |
| Connecting while they are paused | 0.69 | 0.69 | 0.82 | 0.78 |
| After a paused majority resumes | 0.99 | 1.05 | 1.11 | 1.07 |
| With `--black-hole`: 4 cut off | 1.02 | 1.03 | 0.87 | 0.90 |
| Connecting while they are cut off | 0.72 | 0.74 | 0.66 | 0.68 |
| After a cut-off majority returns | 0.91 | 0.95 | 1.21 | 1.02 |

## Widening the silence limit

A probe can succeed while the step's own connection waits for a retransmission. Two rules limit such
false failovers: the limit is at least half of the transfer's duration, since a failover repeats the
transfer; and it doubles with each failover of a call.

The kernel had no netem, so `experiments/client_link.py` delays real TCP packets behind a TUN device.
At 2 Mbit/s, 100 ms each way, a 2 s queue, 3% loss and CUBIC, with 8 steps of 8 rows, one run each:

| Rules | False failovers | Bytes uploaded per payload byte | Mean step |
|---|---|---|---|
| Neither | 2 | 1.29 | 25.6 s |
| Doubling alone | 4 | 1.33 | 22.0 s |
| Duration alone | 0 | 1.10 | 26.2 s |
| Both | 0 | 1.10 | 26.9 s |

The guess that the client would make no progress without these rules was wrong: probes suffer the
same loss, so few win. The duration rule saves about 15% of the upload. It shows no gain in time:
single steps ranged from 11 to 38 s, set by CUBIC's window. Doubling gains nothing on this link. It
stays for a server that is always silent for a little over the limit, where without it the call
never ends (`test_silence_limit_widens_until_a_late_reply_arrives`).

With BBR and 1% loss, 32 rows took 17.8 to 19.8 s against the link's 16.8 s.

## Failure: a handshake livelock

The first version staggered probes by 40 ms and timed them out after 2 to 8 s, by the clock. It
passed every test with one client. A profile of bulk enrollment then showed the client process in
`do_handshake`. With 300 clients in one process, an event loop iteration outlasted the stagger, so
every client probed every server. Iterations then outlasted the probe timeout, and each handshake
was abandoned before it finished.

The timers now count short sleeps, so they stretch with the loop as the probes do. Probes after a
silence also wait three iterations, so that bytes already in the socket are read first. The three
changes, and a stagger of 60 ms, were measured only together. On 5 servers:

| | Connections per join (2 needed) | 300 joins | 300 simultaneous connects |
|---|---|---|---|
| By the clock | 10.1 | 35 s | not done after 9 minutes |
| In loop iterations | 2.0 | 16-17 s | 3.7 s, one connection each |

## Knowing the outcome

An attempt is certainly not applied if the server answered 503, or if the last chunk of the body was
never handed to the socket. The flag is set before that write, and an abandoned connection is
aborted before the flag is read. Sockets close with `SO_LINGER` 0, so the kernel drops an abandoned
upload and does not send it in competition with its retry.

A conflict after an unknown attempt settles it: the ID belongs to another payload. `invalid_batch`
does not, because an overflow depends on the replica's weights. The client then validates the batch
itself. If that fails, no server can have accepted it; otherwise the outcome stays unknown.

A review found one false claim. If every probe met a foreign certificate while a step was in flight,
as behind the captive portal of a failed link, the call ended with `AuthenticationError` and forgot
the attempt. Foreign certificates are now final only for a client that has never reached its cluster.

Nine bugs planted in this logic, such as never marking an attempt unknown, always marking it, and
accepting an older version, each failed a test in `tests/client`.

## CPU per step

CPU milliseconds in the client for 32 rows, 2 MiB each way. The machine's load inflates all of them.

| | CPU |
|---|---|
| Floor: a blocking TLS socket, `recv_into` one buffer, the same tensor codec | 8.9-9.4 |
| The library on uvloop, alternated with the floor | 12.1-12.4 |
| The library on asyncio's loop (a separate run, in which uvloop took 12.0-13.2) | 13.1-14.1 |

Upload chunks of 64 KiB, 256 KiB and 4 MiB were within noise of each other. The 3 ms above the floor
are mostly the event loop and the copies in its TLS layer and in aiohttp's reader. Removing them
needs a hand-written HTTP client with CONNECT support, which was not built. The blocking client uses
asyncio's loop, which exists on every platform; the load generator uses uvloop.

## Failures that a retry cannot end

Three faults looked like a lost connection, and were retried until the timeout.

- **Valid replies.** The size limit forgot int8's scales, which for the shape (2048, 1, 1) are one a
  value. Requests and replies now share one formula. One scale a row would be smaller, but clients of
  0.3.0 would reject it. Predictions had to have rows; now the tail alone decides their shape.
- **Unusable replies.** A call ends at the third from one server. A limit on the total was rejected:
  one faulty server among healthy ones must only cause a failover. A stale version does not count,
  because a server catches up.
- **A certificate outside its validity by the server's clock.** In TLS 1.3 that is a disconnect
  after the handshake. Checking the start date by the clinic's clock would miss a clinic whose own
  clock is wrong, and renewing after every disconnect would add a commit to each link drop. So after
  8 disconnects from one server the client reads that server's time without a certificate, and
  renews there if the time explains them.

## The rules and values of 0.5.0

A client uses one server at a time. It picks that server at random by the advertised weights. A
connection opens with a health request. If that is not answered within 0.3 s, the client tries the
other servers as well, 60 ms apart, and uses the first available one. On a slow link, both delays
stretch up to 5 times.

Steps travel on one connection, and other requests use a second one to the same server. When the
server asks the client to move, the client opens the new connection in the background and switches
once no step is pending. If that takes over 1 s, it holds new steps back until the switch.

During a step the server sends a progress frame every 0.2 s, or [less often](../docs/protocol.md#results) during a long
wait. After 0.6 s without a byte the client
probes the other servers, and resends only if one is available while its own is still silent. If
none answers, the link is at fault and the attempt stays open. The silence limit grows to half of
the time that the transfer or the wait has taken so far, and doubles with each failover of a call, up to 20 s.
Retries back off with jitter from 50 ms to 1 s.

A reply is used only if its step ID, its version and its gradient's shape are right. Otherwise the
client fails over. Once one server has sent three malformed replies or internal errors, the call
raises an error that names them: `OutcomeUnknownError` for a step, and `CutlayerError` for a prediction.
