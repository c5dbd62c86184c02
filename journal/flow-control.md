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
  of their share in the first 51 s. The lag is now multiplied by the batches in progress. The next run had 0.48
  and 0.70, but shared passes too.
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
first called `malloc_trim` whenever it had grown by 128 MiB since the last call. The 60 clients above then took it from
366 to at most 523 MiB.

I expected that to settle, since a trim during a pass leaves a high baseline. It did not: on a VM, ResNet-50 ran
a quarter slower than in 0.4.0. Rates there were too noisy to choose by (63-84 samples/s with that rule, 76-109
without trimming, 72-104 with the mmap threshold), so these are one worker's counters over 55 s:

| Trim when the worker exceeds a fixed allowance plus | Page faults | System time | Peak MiB |
|---|---|---|---|
| its size after the last trim | 1,219,000 | 8.7 s | 1,371 |
| its largest size after any trim | 744,000 | 5.0 s | 1,330 |
| 1.25 times that | 341,000 | 2.7 s | 1,539 |
| 1.5 times that (chosen) | 148,000 | 1.3 s | 1,596 |
| never | 47,000 | 0.5 s | 1,573 |

With flow control alone, 400 joiners still took a reference worker to 1,348 MiB. By arithmetic 800 MiB of that
were rows that waited for the replay cache, 128 a client. They now have their own bound.

## The estimate of servers

For each batch, the worker divides the time since the client's previous gradient by the part of it in which
the client did not wait: its pause, its upload and its own computation. That factor times the rows is the demand.
With the sleeping tail and clients that never pause, the right answers were 6, 12 and 48 servers. About 20 s after
the loss of a server, `status` said 6, 11 and 33. A client's first step on a worker has no previous gradient.

Saturation is left out of the metric `cutlayer_warnings`. Its alert would otherwise fire for ever, and hide others.

## The window's size

With ResNet-18 at ten times the saturating load, on three VMs:

| Rows | Samples/s | Worst share |
|---|---|---|
| 384 (chosen) | 499, 544, 375 | 0.66-0.71 |
| 256 | 468, 539, 363 | 0.71-0.76 |
| 160 | 431, 522, 338 | 0.85-0.91 |

The reference model's worst share stayed near 0.35 at every size. Two processes of clients were the limit, and
a busy event loop serves its clients in turn. With five processes for two workers it is 0.8.

## 400 clients on one worker

`cutlayer bench` with 400 new clients reached 64-69% of its rate with 40, between seconds 4 and 16. The worker's
CPU time, on a machine with twice as many busy processes as cores:

| | 40 clients | 400, first 16 s | 400, after 24 s |
|---|---|---|---|
| CPU for a live row | 0.72 ms | 1.12 ms | 0.98 ms |
| Replayed rows for a live row | 0.12 | 0.45 | 0.12 |
| Mean batch | 30 rows | 24 rows | 30 rows |
| Writing progress frames | 1.4% | 10% | 9% |

Teacher passes were under 4% in each. Progress frames were the lasting overhead. The library already tolerates
a silence of half its wait, so their interval now grows to a fifth of the wait. A header asks for that, because
other clients may rely on the documented 0.2 s. After 25 s of warm-up, 400 clients then got 99% and 86% of the
rate of 40. Between seconds 4 and 16 they still got only 60-64% in three runs. Replay and the small batches explain
part of that; I did not account for the rest.

## One order for all stages

On separate machines the worst client had got 0.24 (reference) and 0.48 (ResNet-18) of its share. The first figure
was partly the clients' busy machines. But no loopback run of the reference model had lasted until passes are shared.
`tests/server/worker/http/test_fair_shares.py` runs the real flow control and scheduler in virtual time, and
reproduced such shares with idle clients too. A client sends its next batch only after its gradient, so it has
one turn in two or three passes, and those had up to 256 rows.

The compute queue had an order of its own: arrival time, plus cost, minus a lag in seconds. It now uses the finish
tag. A client's lag was earned only on the worker, which halves the share of one whose pause equals its fair
interval; it is now a constant bound. Each cell has the worst share and the mean rows of a pass, with pauses of 3 ms.

| Clients on the worker | Reference, 6 | Reference, 20 | ResNet-18, 20 | ViT-Base, 4 |
|---|---|---|---|---|
| Before | 0.24, 98 | 0.32, 185 | 0.52, 112 | 0.42, 24 |
| One tag, and a larger window for overtaking batches | 0.24, 98 | 0.42, 185 | 0.69, 112 | 0.88, 17 |
| One tag, and passes of at most 0.5 x clients x smallest batch | 0.98, 21 | 0.97, 51 | 0.97, 51 | 0.48, 22 |
| Both | 0.98, 21 | 0.98, 55 | 0.98, 55 | 0.88, 17 |
| **Both, with 0.75** | 0.78, 29 | 0.97, 74 | 0.97, 74 | 0.88, 17 |
| Both, with 1 | 0.75, 31 | 0.72, 103 | 0.74, 101 | 0.88, 17 |

Over 4 to 36 clients and pauses up to 0.3 s, the worst share is 0.61 with 0.75, and 0.48 with 1. Short passes cost
throughput: by the model's costs, a tenth with 20 clients, and a quarter with 6. So the limit applies only while a client's
mean batch is under 0.6 of the others'. Clinics with equal or random batch sizes pay nothing.

| Not built | Reason |
|---|---|
| Idling for a lagging client, as BFQ does | Only that gives 8 rows half a share beside one client of 64. It pays only if a pause is far shorter than a pass, which a real head's never is. |
| Ordering by start tags | A first batch of 64 rows would not wait, but small ones would wait for every large one. |
| A shorter wait for large batches | With equal rows, 64 rows wait for 64 of each other client. 7 minutes were 36 clients at 5.5 samples/s. |

A batch that was refused while it waited had stayed on its client's account, so a resend waited twice as long.

**The unexplained resends** were all in the first 15 s of ViT-Base and ResNet-50. Without an estimate, a worker's first
pass was overdue after 10 s, which 64 rows of ViT-Base exceed, and the worker refused the batches behind it. It now gets
1 s a row. This cause fits, but those runs kept no reasons. Clients now log one for each repeated request.

**Unequal servers.** With ResNet-18 and `--load 10 --warmup 30 --pause 0.08 --slow-links --reconnect 12 20`, and one
worker beside a busy loop, the worst share was 0.83 without a resend. The same run beside a second cluster and a test suite
on its five cores had 0.38 and 15 resends. All 15 were refusals behind an overdue pass.

## 400 joiners, again

The reproduction with 40 and then 400 new clients still misses its 70%: 44%, 49% and 61% on a busy machine. No batch
is resent. At 600 to 1,000 samples/s, its 12 s hold only each joiner's first step, while the 40 have left that stage.
Their own first 4 s ran at 650 to 1,220 samples/s, against 1,600 to 2,180 afterwards. A joiner's first step is
replayed at a ratio of 0.5, which protects the absent clients, and all of its rows are cached. Of the worker's time,
teacher passes took 8%, drawing replay rows 7%, selecting rows 5% and progress frames 3%. The smallest batches go
first, so the mean had 23 rows against 30. Letting small batches share a pass of up to 32 rows from the first sample (06149b5)
gained nothing beyond the noise, and [a new tail learns less from shared passes](grouped-passes.md), so it was removed. Replay was not reduced, since protection comes before throughput.

Short runs of the large tails are joiners' runs too. A ResNet-50 worker spent 74% on passes, 6% on compressing rows
for the cache, which 0.4.0 did not do, and 6% on teacher passes.

## The review

**The limit on passes costs the main job nothing.** `cutlayer bench` draws each batch's size anew, so its clients' means
are alike. With 11 clients on 2 workers, the limit ended 4% of the passes of the first 10 s, and at most 0.1% afterwards. These are three
pairs of unpaced runs, side by side on a quiet VM, with 22 clients on 4 workers and no absent clients:

| Samples/s and p99 in ms | 1 | 2 | 3 |
|---|---|---|---|
| With the limit | 3,563, 434 | 3,961, 377 | 5,265, 293 |
| Without | 3,682, 393 | 3,929, 430 | 5,258, 302 |

It stays, since the simulated worst share is 0.24 without it. But one client that sent one row every 0.3 s, such as a clinic that
predicts, cut the simulated passes of eight others from 125 rows to 71, and gained nothing. Now a client counts only while its
pause is under twice its wait. The simulation's worst share over pauses of up to 1 s fell from 0.64 to 0.60.

**Memory.** I suspected the window and the huge pages for ViT-Base's 2,476 MiB. It was neither. A replica alone peaks at 1,507 MiB
with 32 rows and 2,545 with 64, and at 2,533 without huge pages, each with 173 MiB of shared libraries. The manual's formula lacked
these intermediate values. Splitting a large batch into several passes would bound them, and was not built. In float32, a ResNet-18
worker takes 700 to 870 MiB even with two clients, against 420 in 0.4.0; I did not find out why.

**400 joiners.** The cause is replay and caching, and it ends with the joiners' first steps. Samples/s of 40 and then 400 clients:

| | Busy machine | Quiet VM |
|---|---|---|
| Seconds 4 to 16 | 1,347, about 1,080 | 1,186, 945 |
| The same with `replay.ratio = 0` | 1,261, 1,271 | 1,247, 1,423 and 1,445, 1,701 |
| Seconds 16 to 28 | 1,347, about 1,270 | 1,205, 1,355 |

The other five runs on the VM exceeded my timeout of 80 or 90 s. On the busy machine, intervals of 4 s had 765, 885, 966 and then 1,383.
The 40 clients replay almost nothing, and 400 joiners half a row for each live row, which alone allows about two thirds of the rate.

**Large tails miss 90% of their best rate**, with 80% and 73% on a VM without bfloat16. There a whole run computes 30 rows
for each client of ResNet-50 and 10 of ViT-Base, so it holds only joiners' first steps, the smallest first.

The manual's table before this one had single runs on five busy cores with bfloat16, on 3 servers (the reference model on one):

| Model | Release | Samples/s | Worst client's fair share | Repeated uploads | Largest worker, MiB |
|---|---|---|---|---|---|
| Reference | 0.5.0 | 1,178; 1,774; 2,771 | 0.44; 0.54; 0.94 | 0 | 396 |
| | 0.4.0 | 1,176; 1,926; 1,590 | 0.47; 0.29; 0.27 | 0 | 405 |
| ResNet-18 | 0.5.0 | 430; 620; 556 | 0.38; 0.54; 0.84 | 0 | 781 |
| | 0.4.0 | none; 449; 413 | none; 0.21; 0.24 | 0 | 668 |
| ResNet-50 | 0.5.0 | 98; 125; 82 and 110 | 0.40; 0.85; 0.81 | 0 | 1,679 |
| | 0.4.0 | 53; 69; 33 | 0.23; 0.34; 0.00 | 3,388 | 2,144 |
| ViT-Base | 0.5.0 | 24; 16; 20 | 0.36; 0.60; 0.69 | 0 | 2,476 |
| | 0.4.0 | 21; 24; 19 | 0.49; 0.25; 0.00 | 3,408 | 2,908 |

## The first measurements

These were at ten times the saturating load, as medians of three VMs of 8 cores, with 3 servers of one worker.

| Samples/s and worst share | Reference | ResNet-18 | ResNet-50 | ViT-Base |
|---|---|---|---|---|
| Flow control | 3,170, 0.81 | 499, 0.70 | 67, 0.90 | 19, 0.73 |
| 0.4.0 | 3,800, 0.26 | 524, 0.21 | 76, 0.03 | 24, 0.06 |

Clients of 0.4.0 got at least 0.69 of their share with `submit_step`, 0.57 with `train_step` and 0.96 with `predict`.

The tail's passes changed while those figures and the manual's on separate machines were taken, and none is from the final code. All had the
first rule for trimming, and progress frames every 0.2 s.

| Runs | Shared passes | A direct convolution, since removed | Other |
|---|---|---|---|
| One machine: reference | After 320,000 samples, so none | Yes | |
| One machine: the other models | From the first sample | Yes | |
| Separate machines: ResNet-50 | No | No | The lag in the client's own rows |
| Separate machines: the other models | From the first sample | No | |

## Related faults of the worker

| Fault | Fix |
|---|---|
| A hung node held its clients, since its workers sent progress frames. | The node sends its workers a status ten times a second, and frames need it. Failover takes 1.1 s. The same message refuses waiting batches without a majority. |
| A server without a majority rejected batches by old limits. A client that had left could download files. | Both now follow a linearizable read, as errors about state already did. Valid batches pay nothing. |
| A batch sent after a leave stayed in memory. | TLS decrypts it before any check can run. So workers report who has sent batches, and the node replaces a worker that names a client that has left. |
| A step that was cancelled during its pass stayed in the sum. | The cancellation takes effect after the step is recorded. |
| A leave killed workers after 90 s, during other clients' slow steps. | A replaced worker runs while it has requests, for at most 8 minutes from the leave. |
