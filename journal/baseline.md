# The baseline

The first complete version is commit `4c75c1508844afafee954fa20b116dae4554dab4`, tagged `baseline`.
It has no replay cache.

```sh
cutlayer bench --servers 3 --clients 400 --replay-ratio 0 --rate 20000,max --duration 15
```

One VM of 32 vCPUs (AMD EPYC Zen 3), 25 for the servers, three runs, no violations:

| Offered | Samples/s | p50 ms | p99 ms |
|---|---|---|---|
| 20,000 | 14,975, 13,617, 16,453 | 798, 859, 722 | 1,210, 1,486, 1,256 |
| Unpaced | 15,354, 14,060, 16,761 | | 1,218, 1,383, 1,321 |

That is below the design peak of 20,000. The 32 vCPUs act like about 17 cores: one pass of 32 rows
takes 14.0 ms alone and 24.7 ms with 30 running. A sample cost the servers 1.5 ms and the load
generator 0.39 ms, which caps this machine at 17,000.

## Reaching 20,000 on one machine

Later commits, replay off, 3 servers, 400 clients, unpaced:

| Machine | Cores | Samples/s |
|---|---|---|
| Zen 3, 32 vCPUs | 25 for the servers, 7 for the load | 17,037, 17,569, 16,873 |
| Zen 5, 32 vCPUs | 24 and 8 | 19,617, 18,603, 17,995, 19,477 |
| Zen 5 | Unpinned, 30 workers, 16 load processes | 20,233 |
| Zen 5 | Unpinned, 24 workers, 10 load processes (now the default) | 21,182, 20,230, 20,080, 19,949 |
| Zen 5, replay on with an empty cache | 24 and 8 | 14,369 |

With a fixed split the load generator saturated while the coordinator's workers had idle time. The
peak is reached with no margin, and only with replay off. The next item in the profile is
`safetensors.torch.save`: 11% of a load process and 4% of a worker.
