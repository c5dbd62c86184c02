# An unexpectedly slow batch

## The problem

A worker ran a batch on its event loop if it expected under 0.1 s. On 3 servers with 2 workers each,
one batch that took 10 s among 12 clients' fast ones silenced its worker. The node withdrew the step,
and the client resent it to one worker after another: 9 to 12 computations, no commit, and 51 s for
the slowest other step. A slow read of cache rows had the same effect.

## Keeping the loop alive

No estimate can foresee such a batch, so the loop must be able to run during any computation.

Median milliseconds of one reference training pass, with the variants interleaved in random order,
three runs each, on 32 shared vCPUs with a load average of 23. Each row is compared with inline
passes in its own process.

| Option | 32 rows | Inline | 1 row | Inline |
|---|---|---|---|---|
| A compute thread, on which the loop blocks for up to 0.1 s | 12.8-16.2 | 11.6-15.0 | 2.7-3.2 | 2.2-2.7 |
| Stop the loop, compute on its thread, and let a standby thread run the loop after 0.1 s | 12.3-13.1 | 11.6-13.4 | 2.8-3.1 | 2.4-2.7 |
| The same, with the main thread as the standby (chosen) | 11.7-13.9 | 11.7-15.0 | 2.3-2.7 | 2.2-2.4 |

The first option (commit `bec6b51`; six runs) was expected to cost 0.1 ms. It cost about a tenth of a
pass, presumably because the work moves between cores. Pinning both threads to one core for the pass
still cost 0.4 to 0.7 ms at one row. The second lost 0.4 ms at every restart of the loop; uvloop sets
up signal handling then, but only in the main thread. Running every pass in a thread beside the loop
had already cost 7% of the throughput ([step CPU time](step-cpu-time.md)).

Samples/s of `cutlayer bench --servers 1`, unpaced, with a load average of 25 to 47:

| Runs | Inline | Chosen |
|---|---|---|
| 2 workers, alternated | 1,867; 1,644; 2,658 | 1,690; 1,618; 1,808 |
| 1 worker, each pair at the same time | 1,042; 1,273; 1,258; 926 | 1,040; 1,224; 895; 947 |

Inline was ahead in six pairs of seven, by a median of 4%. The ranges overlap, so this neither shows
nor rules out a loss. It needs a quiet machine.

## The other clients, and a stuck worker

With only that change, everybody queued on that worker would wait for the slow batch. So after 4
times its expected duration, and at least 1 s, the worker refuses other requests as not applied, and
the node prefers other workers for new connections. Cache blocks wait, since nobody would resend
them. The scenario above now has one computation, of 10.1 s, and the slowest other step takes 1.1 s.

A hung computation cannot be told from a slow one. It now holds its own client until the worker
exits, after 300 s, where that client used to fail over within a second. A worker that is stopped,
or whose computation holds the GIL, still falls silent and is detected after 1 s.
