# What the fixes of 0.6.0 cost in throughput

`cutlayer bench --servers 3 --clients 32 --absent-clients 16 --duration 15` ran on loopback on an otherwise idle machine with 32 cores, alternately for both commits, with each one's defaults.

| Commit | Samples/s | Seconds for the whole command |
|---|---|---|
| f175bcb (0.5.0) | 16,231, 17,152, 17,595 | 55, 44, 47 |
| 5f23a0a | 14,643, 14,087, 15,524 | 73, 70, 70 |

The median fell by 15%, and no run had a violation. The defaults differ in [the wire format](bug-int4-gradient-error.md) and in the cache's quota, which is three times as large.
The loss was not divided among the fixes, the time outside the measured 15 s was not profiled, and nothing was tuned.
