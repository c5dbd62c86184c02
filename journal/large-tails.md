# Large tails in the node

## Problem

In release 0.3.0 one `Linear(4096, 4096)` took 32 s a step, a server with a 400 MB tail took 6-10 GB,
a restore stalled workers, and the failure timeout grew with the state, to 26 s at 1 GiB. The
ResNet-18 example spent 2.6-3.2 s of each step waiting for its commit.

The floor of a round for that example, on 9 servers with links of 350 MB/s: 68 MB of contributions
reach the coordinator in 0.2 s, a relayed delta takes 0.05 s and its fsync 0.08 s, and the bound on
disk writes allows 17 MB every 0.51 s. The merge, at 0.7 s of CPU, was the largest part.

## Arithmetic

Newton-Schulz on `r` rows of `n` columns costs about `3r + 29r²/n` operations a parameter: 3,200 for
512x4608, and 131,000 for 4096x4096. In shards of 128 rows it costs 490 and 500, and never more than
4,100. A shard is also decoded, orthogonalized and encoded by one thread, with no temporary of the
tail's size. Two Numba loops quantize and add blocks. They release the GIL and use no fast math, and
a test compares their bytes with those of code compiled for a generic CPU.

| CPU ms on a busy Zen 5 machine, one run each | `encode_sum` | `compute_update` | `apply_update` |
|---|---|---|---|
| ResNet-18, before | 20 | 724 | 37 |
| ResNet-18, after | 9 | 361; 198 in one thread | 14 |
| Reference tail, before | 0.72 | 7.7 | 0.85 |
| Reference tail, after | 0.37 | 7.7 | 0.42 |

The outer columns are the gain of the loops and the format, and the middle one mostly that of the
shards. Half of the remaining 198 ms is Newton-Schulz.

**bfloat16 failed.** The Gram form accumulates factors of up to 480 and was not tried in 8 bits of
precision. The textbook iteration has five times as many wide products. With native bfloat16 it took
16.4 ms for 128x4608 against 10.1, and 2.3 ms for 128x768 against 2.5, although OpenBLAS was limited
to AVX2.

## A smaller delta

| Option | Delta, bytes a parameter | State | |
|---|---|---|---|
| Gradient and step in int8 (0.3.0) | 2.06 | 9.03 | Every node advances a float32 momentum. |
| **The new momentum in int8, the step in int4** | 1.56 | 5.56 | Nodes keep both as views of the delta. |
| Both in int4 | 1.06 | 5.06 | Loses accuracy; see below. |
| The step only | 0.53 | 4.53 | Not built: a failover would lose the optimizer's state. |
| The momentum and each shard's transform | 1.1-1.4 | | Not built: every node would repeat a matrix product exactly. |

Rounded to the nearest level, a momentum of four levels decays to 3.6 and is four again. It is
therefore dithered, with the step count as the seed.

Accuracy was measured in one process: the pretrained ResNet-18 tail behind a frozen head, 60 rounds
of 64 samples merged one round late, `learning_rate = 2e-3`. The films are the 781 frontal ones of
ieee8023/covid-chestxray-dataset, with 14 targets from its metadata and folds by patient. Mean
held-out AUROC of three folds:

| Rows in a shard | Momentum | Step | Real films | Synthetic images |
|---|---|---|---|---|
| All 512 (0.3.0) | float32 | int8 | .782, .756, .789 | .897, .890, .907 |
| All 512 | int8 | int4 | .782, .757, .790 | .897, .891, .907 |
| 128 | int8 | int8 | .787, .769, .794 | .900, .898, .914 |
| **128** | **int8** | **int4** | .787, .771, .794 | .901, .897, .913 |
| 128 | int4 | int4 | .787, .772, .791 | .898, .892, .909 |

The chosen format changes nothing. The shards' gain is probably that of a longer step, since a
gradient of low rank fills more of a small shard's singular values; the rate was not tuned for each
row. Longer runs and transformers were not compared.

The digest of version 0 covers its tensors, so version 0 keeps the old format, and the first update
converts any old state. A data directory of 0.3.0 with 58 deltas exported the same weights under the
new code and trained on, and its backup restored.

## The event loop

Threads alone are not enough, because MessagePack, base64, `readexactly`, `bytes.join` of views and
`safetensors.torch.save` all copy with the GIL held. The last held it for 0.74 s for 400 MB, and
`save_file` for 0.02 s. Tensors are now views of the frame that brought them, and are encoded as
separate parts with the same bytes as before. A contribution is summed and quantized in one pass over
the workers' slots. A worker gets its reference into the ring of weights before a thread has written
them, and waits on a counter, so no acknowledgement waits for that copy.

**Wrong guess: 0.6 s is then enough for any tail.** With 5 servers of a 100 MB tail on 32 cores at a
load of 160, nodes suspected each other and discarded steps 11 times in a minute. The longest
iterations of their loops took 0.6 s: 0.1-0.2 s of CPU, mostly in the kernel while reading 8 MB from
each connection, and the rest in the run queue. A connection now gives 2 MB an iteration, and a large
state has a failure timeout of 1.2 s.

**Wrong guess: a restore blocks the worker's loop.** Once the copies were gone, its longest iteration
was 0.05 s, and it still counted as stalled: its heartbeats queued behind the backup. Any chunk of a
message now counts as one.

## Memory

The ring of weights had eight copies of the tail, and has two above 48 MiB. A version shrank from
2.25 to 1.39 times the tail. Three leaks remained: a local variable kept the first version, each
connection kept its last frame, and 1.3 GB that building a 341 MB tail had freed stayed in the heaps.
Fixing those took a server with a 100 MB tail from 1.31 to 0.82 GB when idle, and from 2.9 to 1.9 GB
under load (one run each).

## Three rounds for each commit

On 9 separate servers, followers then still waited 1.6-2.4 s for a commit, with rounds of 0.5-1.0 s.

- The coordinator waited until each node had some contribution queued. A node that had missed one
  round always had, so it stayed a round late. Nodes now announce the sequence number that they
  flush, and the round waits for that.
- The request to flush at the swap made a node send a second contribution in each round.

In a scripted cluster with 0.3 s of transit and 0.3 s of fsync, a flush took 0.86 s to commit. The
announcement alone gave 0.60 and 0.81 s in turn, and both changes under 0.65 s.

On 9 separate servers that wait then stretched the rounds to 1.3-1.5 s, and the p99 step latency
stayed at 3.1-4.1 s. About half of a round was the transit of 68 MB to the coordinator. Muon's
contributions of a large tail are therefore int4. In the experiment above that gave .787, .770, .791
on the films and .900, .897, .912 on synthetic images: 0.001 less. Adam's stay int8, because it would
notice small gradients rounded to zero; that was not measured.

A worker without a free slot holds its steps until the next commit, which comes after the node's
flush. Slots now take up to 512 MiB a worker instead of 32, touched only when used. Above 128 MiB a
tail still has three, and can lose a round that way.

## Before and after, on a cluster

`python -m experiments.large_tails resnet18 --servers 5 --clients 15`, with the data in memory. The
commits before and at `1736b23`, which has the arithmetic, the delta and the event loop's changes,
ran side by side on 6 cores each of one machine, three times. The workers were the limit of both,
at 49-86 samples/s.

| | Round, s | Merge, ms | Wait for the commit, s | Coordinator's node, cores | Memory, GB |
|---|---|---|---|---|---|
| Before | 2.18, 1.59, 1.83 | 690, 565, 504 | 6.9, 3.4, 2.9 | 0.69, 0.70, 0.66 | 1.80, 1.77, 1.83 |
| After | 0.92, 0.91, 0.71 | 349, 236, 230 | 1.8, 1.1, 1.1 | 0.55, 0.51, 0.48 | 1.36, 1.34, 1.30 |

A follower's node took 0.21-0.28 cores in both: a round costs half, and there are twice as many.

## Sharding over the nodes

Built in `4856d77`, and removed by the next commit. An idle peer got a shard's direction in int8 and
returned it orthogonalized. The coordinator computed the other shards, and any that took over 0.25 s,
so a round needed no helper. ResNet-18 on 9 servers with busy workers, on 10 cores for each variant:

| | Round, s | Merge, ms | Wait for the commit, s |
|---|---|---|---|
| Coordinator alone | 0.87, 0.94, 1.03 | 468, 389, 460 | 2.9, 1.2, 1.6 |
| Sharded | 1.25, 1.16, 1.06 | 856, not recorded, 705 | 5.5, 1.5, 1.8 |

After the shards of 128 rows only 100 ms of CPU are left to distribute, 5 ms a shard, and quantizing
and sending a shard twice probably costs as much. Separate machines have more cores and slower links; they
were not tried. Nor was sending each contribution's shards straight to their owners, which would
unload the coordinator's link, but needs a second exchange to agree on the round's contributions.

## Measurements for release 0.4.0

```sh
python -m experiments.large_tails resnet18 --operations --clients 9 --max-pending-steps 4 \
    --duration 20 --warmup 6 --processes 1     # or resnet50, wide, vit
```

Each cluster had 3 servers of one worker on loopback, and shared 6 vCPUs (8 for the ViT) of an AMD
EPYC without native bfloat16 with its load. Five clusters shared one disk. The load is unpaced, so the
latencies are mostly the workers' queues; [performance](../docs/performance.md) has separate machines.

Contributions were in int8. The ranges are of three runs. Those of the ViT are of two, because its third did not end in 170 s.

| | ResNet-18, last stage | ResNet-50, last stage | `Linear(5000, 5000)` | ViT-Base, 17 tokens |
|---|---|---|---|---|
| Tail, MB | 34 | 60 | 100 | 341 |
| Samples/s | 75-119 | 50-61 | 248-311 | 12-16 |
| Round, s | 0.47-0.55 | 1.0-1.4 | 1.2-1.4 | 7.0-7.6 |
| Merge, s | 0.14-0.15 | 0.31-0.38 | 0.26-0.31 | 1.1-1.5 |
| Gradient latency p50, s | 2.2-3.9 | 3.7-4.4 | 0.8-1.0 | 15 |
| Gradient latency p99, s | 5.7-6.3 | 9.4-12.4 | 2.6-3.4 | 19-21 |
| Step latency p50, s | 2.7-4.4 | 4.8-5.9 | 2.4-3.1 | 22-24 |
| Step latency p99, s | 6.2-6.9 | 11.6-13.0 | 4.8-6.2 | 30-34 |
| A server's memory when idle, GB | 0.5 | 0.6 | 0.8 | 1.8 |
| Its peak under load, GB | 1.0-1.1 | 1.6-1.7 | 1.9 | 4.7 |
| `cutlayer backup`, s | 1.0-1.3 | 1.1-1.4 | 1.5-5.5 | 3.5-3.6 |
| `cutlayer restore`, s | 1.3-2.2 | 1.5-5.5 | 2.6-7.6 | 5.1-5.5 |
| Replacing a paused coordinator, s | 1.1-1.3 | 1.1-1.2 | 1.2 | 1.2 |
| From a start with an empty disk to serving, under load, s | 6-8 | 8-10 | 8-13 | 18-19 |

No run had a violation or a stalled worker. The coordinator's node used 0.8-1.1 cores, and a
follower's 0.2-0.6.

The merge's duration depends on the tail's shape. These are seconds to compute the update of a 100 MB
tail from nine contributions, on 6 vCPUs:

| One matrix of 5000x5000 | One of 128x195,312 | 43 of 768x768 | 382 of 256x256 | 1,526 of 128x128 |
|---|---|---|---|---|
| 0.15 | 0.3-0.4 | 0.6-0.8 | 1.7-2.3 | 3.4-4.2 |
