# Flow control instead of refusal

## The problem

`cutlayer train` is unpaced, so real clusters are saturated. In 0.4.0 a worker charged each batch as its
bytes arrived, and refused or aborted uploads beyond 256 MiB. Reproductions showed five faults:

| Fault | Evidence in 0.4.0 |
|---|---|
| Refused clients reconnect and upload again. | One worker served 1,670 samples/s to 40 clients, and 280 to 400. |
| Slow readers hold the budget. | Nine downloads at 2 Mbit/s made an idle worker refuse a step of one row. |
| Freed batches count until their commit. | Ten pending steps of ResNet-50's shape did the same. |
| The budget does not bound memory. | 60 clients, one step at a time, took a worker from 389 to 2,648 MiB. |
| Turns go by batch. | With batches of 8 to 64 rows, the worst client got 0.26 of an equal share. |

Unless a figure names other hardware, it is one run on a 32-core machine that other jobs kept about
three quarters busy. [The manual](../docs/overload.md) has the final measurements.

## Options

| Option | Verdict |
|---|---|
| Credit frames, before which a client sends nothing | Not built. Clients of 0.4.0 would gain nothing, and each step would take another round trip. |
| Stop reading, and let TCP hold the upload | Chosen. The progress frames already keep old clients from failing over. |
| Write slow transfers to disk | Not built. It would need its own encryption and erasure. |

Not reading was not enough at first. aiohttp's `read(n)` raises a stream's buffer limit to 2n for good,
so one read of a whole body let every connection buffer two more. Reads now ask for 128 KiB at most. That
buffer had also let a slow link upload the next step during a download, so a stream now sends each
gradient from a task of its own.

## Fair shares

Each client has a virtual finish time in rows, and credit goes to the earliest. These went wrong:

- **Uploads in order of their start tags.** A body's rows are unknown before it arrives, so this seemed
  necessary. In the unit test a batch of 4 rows then waited for 8 of 512. The rows are now estimated from
  the client's last batch, and it waits for 2.
- **A lag counted in the client's own rows.** The compute queue lets a lagging client pass that many rows.
  But a lag of one row of virtual time is one row of every client. On 9 VMs with ResNet-18 and 1,440 clients,
  those with batches of 8 waited 2 s for the whole window at each step, and got 0.33 (worst) and 0.56 (median)
  of their share in the first 51 s. The lag is now multiplied by the batches in progress.
- **Credit for new clients**, rejected on paper. Clients that move between workers would get it each time,
  and starve those that stay.

## Slow links

With one pool, slow transfers end up holding all of it: each byte that a fast client frees goes to a slow
waiter. The first version had a fast and a slow pool, and trusted unknown clients with up to 8 MiB. Twenty new
clients that sent 7.9 MB at 2 Mbit/s then delayed a fast one by 62.8 s. With a third pool for unmeasured clients
it takes 1.4 s.

## Shares across workers

The latency router looks back 1 to 2 s, in which a worker of a large tail ends about one step. To test many
workers cheaply, the tail slept for 40 ms a row, on 3 servers of 6 workers. These are the lowest and the
highest share in the two intervals of 40 s after one server was killed:

| Clients | Latency router | Balancing the number of waiting clients |
|---|---|---|
| 72 | 0.50 to 5.9, then 0.53 to 5.8 | 0.81 to 1.24, then 0.70 to 1.19 |
| 288 | 0.53 to 2.3, then 0.51 to 2.1 | 0.68 to 1.38, then 0.77 to 1.33 |

A move takes effect only after the client's next step, which can be a minute later. So a worker gives up only
its surplus over the cluster's mean, and counts the clients that it has asked as gone.

The balancer's simulation first missed its bound. I blamed noise in the servers' speeds and averaged them
over 60 s instead of 10, which changed nothing. The simulated start, with 120 clients on one worker, had simply
not settled when the measurement began.

## Memory

glibc's heap kept the freed batches, split by each new connection's small allocations. An mmap threshold
of 8 MiB cures that for large batches only, and faults in every large activation of every pass. Instead a worker
calls `malloc_trim` whenever it has grown by 128 MiB since the last call. The 60 clients above then take it from
366 to at most 523 MiB.

With flow control alone, 400 joiners still took a reference worker to 1,348 MiB. By arithmetic 800 MiB of that
were rows that waited for the replay cache, 128 a client. They now have their own bound.

## The estimate of servers

For each batch, the worker divides the time since the client's previous gradient by the part of it in which
the client did not wait: its pause, its upload and its own computation. That factor times the rows is the demand.
With the sleeping tail and clients that never pause, the right answers were 6, 12 and 48 servers. About 20 s after
the loss of a server, `status` said 6, 11 and 33. A client's first step on a worker has no previous gradient.

Saturation is left out of the metric `cutlayer_warnings`. Its alert would otherwise fire for ever, and hide others.

## Related faults of the worker

| Fault | Fix |
|---|---|
| A hung node held its clients, since its workers sent progress frames. | The node sends its workers a status ten times a second, and frames need it. Failover takes 1.1 s. The same message refuses waiting batches without a majority. |
| A server without a majority rejected batches by old limits. A client that had left could download files. | Both now follow a linearizable read, as errors about state already did. Valid batches pay nothing. |
| A batch sent after a leave stayed in memory. | TLS decrypts it before any check can run. So workers report who has sent batches, and the node replaces a worker that names a client that has left. |
| A step that was cancelled during its pass stayed in the sum. | The cancellation takes effect after the step is recorded. |
| A leave killed workers after 90 s, during other clients' slow steps. | A replaced worker runs while it has requests, for at most 8 minutes from the leave. |
