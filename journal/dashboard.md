# The dashboard

## The problem

Each fault was reproduced in Chromium, against three local servers.

| Fault | Cause |
|---|---|
| With text selected, or a stalled request, the page stayed "healthy" 15 s after the majority was lost. | Rendering was skipped during a selection, `fetch` had no timeout, and only a reply caused a rendering. |
| The p99 of a steady 30 s run read 99 to 217 ms, with a median of 140. The generator's was 192. | See [the p99](#the-p99). |
| In an outage the survivor was "down", dead servers kept their last version, and the banner was 385 px above the window. | The page used only `healthy`. |
| A removed clinic was "left", while one server still had its blocks. | The status had no erasure. |
| Clinics without a loss came first in descending order. "sao joao" and "João Hospital" found nothing. | Empty values were `MAX_VALUE`, and the search was one substring. |

## Old data

The page renders every second, whether or not a reply has come, and judges the age of the cluster's last status. That covers
a stalled tunnel, a hung poll and a suspended laptop with one rule. The age counts from the request, so a reply that was
delayed is old on arrival. `/metrics` answers 503 under the same rule. Rendering changes only the nodes that differ, so a
selection survives. Updating only the banner during a selection would have left "healthy" in the table.

Real data showed three more cases of the same kind:

- Absent clinics' reported AUROC stayed at 0.99 while their cached sensitivity fell by 60 points, and the first card said
  "up 0.039". Reports now show their age, and that card warns while any clinic is forgotten.
- A survivor's warning named 3 forgotten clinics beside the last known 6, since it has only its own scores. It is omitted in an outage.
- Clinics with 0.1% of the blame were listed as causes. The page now shares the rule of the status's warning.

## The p99

There were three causes.

1. A window of 2 s has too few steps, and mostly misses the rare slow rounds. It is now 60 s.
2. Prometheus's buckets are up to 150% wide, and interpolation within one errs either way. Servers now also report a sparse
   histogram with 32 buckets per doubling, whose error is at most 1.1%. The buckets of `/metrics` are unchanged.
3. The clock started at the node, after the batch had waited in the worker for credit. In the new test, a batch that waited for
   2 s was reported as 0.09 s. The worker now passes that wait on.

Both dashboards watched the same runs of `cutlayer bench --admin DIR --processes 1`, of 55 or 60 s, on three new servers, so both
have the third fix. Servers and generator shared 5 busy cores with other work. Each row is one run, in ms.

| Load | Generator p50, p99 | New p50, p99 | Old p99: median (range) |
|---|---|---|---|
| `--clients 8 --rate 1500` | 119, 274 | 80, 191 | 192 (113-284) |
| The same, `--max-pending-steps 0` | 141, 292 | 96, 213 | 209 (147-410) |
| `--clients 4 --rate 500` | 125, 444 | 93, 336 | 196 (99-683) |
| `--clients 100 --max-pending-steps 0` | 998, 2,626 | 259, 2,307 | 1,912 (491-4,839) |

The expectation that these fixes would match the generator was wrong. In the first two rows, the old median is as close as the
new value, because its short window lowered it and its buckets raised it.

A further run (`--clients 4 --rate 800 --max-pending-steps 0`) logged each of its 1,077 steps in the worker, from the request's arrival
until the worker learned of the commit. The p50 and p99 were 93 and 243 ms on the dashboard, 103 and 253 in that log, and 128 and 298 in
the generator. The old dashboard read 130 to 466. So the dashboard has the server's figure, except for 10 ms from the node to the worker.
The rest passes before a worker sees the request or after it replies, which no server can measure. On idle cores, one run of
`--clients 24 --rate 3000 --processes 4` read 38 and 66 ms on the dashboard, and 49 and 81 in the generator. The large gap in the p50 with 100 clients is unexplained: the single generator process is the suspect.

## Many clinics

The old page downloaded and rebuilt every row every 2 s. The dashboard's process now searches, sorts and sends 50 rows, compressed,
and the page asks for the trends of only those, every 30 s. Polling all clinics' history was not built: it would be over a million
points for each metric at 10,000 clinics.

Old and new alternated three times against three real servers, on the same 5 cores. Of the clinics, 600 had trained.

| Clinics | Version | First table, s | Search, ms | Each poll, KB |
|---|---|---|---|---|
| 600 | Old | 0.48-0.65 | 43-56 | 166 |
| 600 | New | 0.46-0.76 | 58-99 | 2 |
| 10,000 | Old | 2.75-5.96 | 588-755 | 2,458 |
| 10,000 | New | 0.55-0.68 | 84-96 | 2 |

A search at 600 clinics became slower, since it is now a request. A poll grows with the dashboard's first hour of points, and these were
new dashboards. A request for 50 trends took 0.3 s, with minutes of history; a full year was not tried.

The dashboard still polls the whole status every 2 s, which a server builds in time proportional to the clinics.

## The token

| Option | Verdict |
|---|---|
| A cookie | Browsers send it to every port of the host, so to other users' servers too. |
| A Unix socket | Browsers and Prometheus need a tunnel to reach it. |
| A new token at each start | Prometheus would fail after each restart. |
| `/metrics` without a token, but without clinics' series | An old scrape job would keep working, and the alert on forgetting would silently never fire. |
| One stored token, in the address's fragment and then in a header | Chosen. An old scrape job fails visibly. |

## The picture

`docs/dashboard.png` is from three servers and `microsoft/resnet-18`, split at `encoder.stages.3` with a frozen head, at 96 px. Each of
eight clinics had 640 films of the COVID-19 Radiography Database, and ran `cutlayer train --holdout 0.25`. Six trained for 6 epochs, one
left, and then one with permuted labels trained alone for 35 epochs, under the default replay. The cached sensitivity of the six fell by
57 to 64 points, so replay does not protect against a clinic that contradicts the others for that long.
[Wrong labels](wrong-labels.md) measures that on held-out films.
