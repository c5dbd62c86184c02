# Measurements of 0.4.0

Release 0.4.0 reported these figures. Its 400 clients were all present, and its cache was still filling.
"This release" means 0.4.0 here. [The step outside the passes](step-path.md) has the runs that replaced them.

## How many servers do I need?

Three servers carry 20,000 samples/s, and nine about 80,000. Size a cluster so that its majority
alone carries your load.

| Task and load | Servers | Paced samples/s | Its p99 step latency, ms | Unpaced samples/s | Clusters measured |
|---|---|---|---|---|---|
| Reference, default | 9 | **79,700** (79,400), of 80,000 offered | **420** (425) | 92,100 (89,000) | 3 |
| Reference, default | 3 | 20,000 | 211 to 273 | 30,500 | 1 |
| Reference, dense float32 | 9 | 22,600 | 493 | 33,700 | 1 |
| ResNet-18 example | 9 | 5,200 | 1,720 to 1,880 | 9,800 | 1 |

Where three clusters were measured, the figure is their median, with the worst in brackets.

The CPU limits the default load, and the network the dense one. The dense load had a p99 of 529 ms at
25,000 samples/s, and 722 ms at 28,000. In the first 8 s after all 400 clients joined, the default
load's p99 was 600 ms. Servers without bfloat16 instructions need about a third more CPU time.

## How long does a step take?

| Situation | Gradient p50, ms | Gradient p99, ms | Step p50, ms | Step p99, ms |
|---|---|---|---|---|
| 9 servers at 20,000 samples/s | 32 | 69 (74) | 118 | 193 (205) |
| The same with clients 40 ms away | 69 | 101 to 106 | 161 | 218 to 245 |
| 9 servers at 80,000 samples/s | 60 | 196 (200) | 208 | 420 (425) |
| 5 servers in three sites 20 ms apart, at 20,000 | 35 | 89 to 103 | 200 | 308 to 341 |
| ResNet-18 on 9 servers, at 5,200 | 192 | 485 to 556 | 1,170 | 1,720 to 1,880 |

A step waits about two rounds for its commit. With the reference tail a round takes 40 to 50 ms at
20,000 samples/s, and 60 to 70 ms at 80,000. With ResNet-18 it takes 0.6 s; see also
[large tails](../docs/large-tails.md). The `gauges` of `cutlayer status --json` show each stage's duration.

## Ceilings

`python -m experiments.ceilings` measured these on the same three clusters.

| Resource of 9 servers | Ceiling, samples/s | Reached unpaced |
|---|---|---|
| Network, with 64 KiB each way for a sample | 32,000 to 33,900 | All of it, by the dense load |
| Reference tail on all 72 cores, without replay | 265,000 to 274,000 | 34% |
| ResNet-18 tail on all 72 cores, without replay | 19,600 to 19,800 | 50% |

The network's figure is scaled up from 7 or 8 of the 20 load machines. On these VMs the workers get
about 6 of a server's 8 cores. With the reference tail they spend half of that time on live batches,
and the rest on replay, the wire format and the transport.

## One machine

`python -m experiments.grpc_comparison` compares a server with a plain float32 gRPC server that has one
tail and is not durable. On 8 vCPUs of an AMD EPYC without bfloat16, with replay off, that peer served
3,500 samples/s (3,000 to 4,000 in three runs). cutlayer served 2.1 times as many (1.6 to 2.5) with the
dense load, and 2.7 times (2.4 to 2.7) with the default one.

Without bfloat16 and on loopback, this release is no faster than 0.3.0, because neither bytes nor commits
limit it there. `cutlayer bench --clients 100 --server-cpus 0-15 --duration 8` gave 11,800 samples/s
(11,000 to 14,500) against 12,000 (10,500 to 13,600), in three alternating runs.

## Method

Each cluster had 9 VMs with 8 AMD EPYC vCPUs that compute bfloat16 natively, and 20 load VMs with 2.
No VM was replaced, although they differed in speed by up to 1.7 times. Their traffic passed through
user-space tunnels, which use the servers' cores. A round trip took 3 ms, and a synced write of 1 MiB
2 to 12 ms.

```sh
# On load machine K of 20, with a twentieth of each rate:
cutlayer bench --admin DIR/admin --clients 20 --first-client $((20 * K)) --name-prefix run- \
    --rate 4000,4000,4000,4000,4000,4000,4000,4000,4000,4000,1000,1000,max --duration 7 --warmup 1 \
    --processes 2 --start-at TIME --history K.history
cutlayer bench-report *.history --json
```

A cluster's figure at 80,000 samples/s is the median of the last three such intervals, when the cache
was 72 to 86% full. At that rate some load processes were at their limit. Its p99 at 20,000 is the worse
of the two intervals. The other rows on this page come from shorter runs, while the cache was filling,
and their ranges are of successive intervals after the first. The dense load takes `--load dense` and a
task with `precision = "float32"`.

## The build of the failover runs

The [failover figures](../docs/performance.md#failures-and-slow-servers) predate the release of 0.4.0. Their build had
neither the workers' lower CPU priority nor the router's filter for brief stalls. Flow control and shared
passes came with 0.5.0.
