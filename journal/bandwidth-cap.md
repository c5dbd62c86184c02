# The bandwidth cap

## The problem

`--max-mbit` paced the client's writes and reads. The mean was right, but a proxy on loopback saw
12-16 Mbit/s in one second under a cap of 5. Reading slowly holds a sender back only once the kernel's
buffer and asyncio's TLS buffer are full, and they hold a whole gradient. The clinic's shared link
therefore still saw every reply at full speed.

## Options

Two VMs of 2 cores, MTU 1500, one step per run and three runs per cell, which differ by at most 0.2 s.
The cells give the step's seconds, and the highest Mbit/s that the clinic's interface received in one
second, headers included. The first three columns ran alternately, and the last afterwards.

| Round trip | Cap, batch | Paced reads | Buffers of 0.15 s | Buffers of 0.4 s | **The server paces** |
|---|---|---|---|---|---|
| 50 ms | 1, 4 | 4.2, 2.2 | 4.2, 1.7 | 4.2, 2.2 | 4.2, 1.1 |
| 50 ms | 5, 16 | 3.3, 8.7 | 3.4, 8.2 | 3.3, 8.7 | 3.3, 5.7 |
| 50 ms | 30, 128 | 4.7, 64-70 | 4.7, 49-53 | 4.7, 69 | 4.7, 38 |
| 600 ms | 1, 4 | 5.9, 1.6 | 10.9, 0.4 | 6.3, 0.9 | 5.9, 1.6 |
| 600 ms | 5, 16 | 8.1, 6.0 | 10.8, 1.7 | 8.3, 3.8 | 7.9, 6.0 |
| 600 ms | 30, 128 | 12.4, 41 | 16.2, 10 | 12.5, 27 | 12.3, 39 |

Small receive buffers (1be72a3) looked adequate on loopback, where the peak fell from 16.8 to 9.4. With
a real delay, no size suits both links: one barely helps at 50 ms and costs up to 85% at 600 ms, since
the window also bounds the throughput.

The client now names its rate in a header, and the server paces the gradient with the same class. It
costs no time. The peaks that remain above the cap were not traced; at 600 ms, TCP's slow start probably
builds a backlog that then leaves at once. A capped clinic's request stays in its worker for the whole
download, as that of a clinic on a slow link does. The client still paces its reads, so that upload and
download share one budget.
