# Starting a server

## The problem

Training must resume within 5 s of the majority's return (T6). After a kill it took 7 to 8 s on a busy
machine, and 8.4 s on separate ones. The node imported torch, and only then started its workers, each
of which imported it again.

All figures are from a 32-core AMD EPYC virtual machine with a load average of 15 to 60 from other
jobs, and without a bytecode cache for cutlayer's own modules. CPU time and memory are reliable; wall
times are upper bounds.

| One process's start | CPU, s |
|---|---|
| Command line and NumPy | 0.3 |
| `import torch` | 1.7 (1.5 with the garbage collector off) |
| cutlayer, aiohttp and the rest | 0.3 |
| Building a replica and its first step | 0.04 |

## Options

| Option | Verdict |
|---|---|
| Start the workers before the node's imports | Not built. It hides the second import only where cores are idle, and saves no CPU time or memory. |
| `multiprocessing`'s fork server, or a template process of our own | Not built. One more process that can die or hang, whose death takes all workers with it, and the workers would no longer be the node's children. |
| **Fork the first workers from the node, right after its imports** | Chosen. The node has no thread, open file, key or device yet. Each worker waits for its options and descriptors on a socket. A replacement is executed anew and uses the same socket protocol. |

A fork copies the random generators, so every replica would have drawn the same dropout masks. Workers
reseed torch and NumPy. The crash points of the fault benchmark wrap `os.fsync` in the node, and forked
workers inherited those wrappers; they now act only in the node.

## Results

| | Before | After |
|---|---|---|
| CPU time of a server with 8 workers, 9 s after its start (4 runs) | 24.8-28.0 s | 4.9-5.3 s |
| Its proportional set size, with etcd | 1,616-1,637 MiB | 466-478 MiB |
| Last client resumes after a kill of 2 of 3 (2 alternating runs of 2 kills) | 5.6-7.0 s | 4.3-6.5 s |

The last row is `python -m experiments.faults.refusal --fault kill-majority --rate 1000 --server-cpus 26-31`.
Its ranges overlap; the load average reached 52 in the slowest run. At a load average near 20,
on 2081358, the last client resumed after 3.5-3.7 s.

## What remains

From the start of the process: 2.8-3.6 s of imports, 0.2-0.6 s until etcd starts, 0.2-0.5 s until the
server is available, and up to 1 s of the clients' backoff.

The delay before etcd is one round of disk reports, which waits 0.5 s for a peer that is down. It was
kept, since any one peer may be the only one that remembers a rollback. Starting etcd before the
imports would hide about 1 s, but its supervisor needs the peer connections, so the node would start in
two stages, with threads and keys before the fork. That was not built.

## A worker that hangs during its start

The stall detector watched only workers that had sent a first message. The supervisor now waits 60 s for
that message, and then replaces the worker. The timeout doubles each time in a row, so that a tail that
takes minutes to load still starts.

## The first start

With an empty Numba cache, importing the server compiled about 40 kernels one after another, in 30 s of CPU time on a busy
machine. The slowest was `choose_gradient_scale` with 5.9 s. Now the first cache miss defers all further kernels, and forks
compile them into the cache. On 5 busy cores, an admin's first command returned 14 s after the server's start, where the
imports alone had taken 38 s beside other jobs. Each is one run.

One subprocess for each module was not built: each would import torch, and two modules hold two thirds of the time.
Compiling at installation does not help where an image is built on another CPU.

A review found two faults. Without a writable cache directory, the forks' code was lost and the server compiled it again, so
it now forks only with a cache. A kernel's cache key had only its own file, although a dozen kernels include code of `bfloat16.py`;
an upgrade that changed only that file would have run the old code. The process has one thread at the fork.

## First passes

The first pass of each batch size takes 8 to 13 ms longer with the reference tail, which doubles it: oneDNN generates
code, and the heap grows. Since [leading layers run for each batch](grouped-passes.md), a new total size of a shared pass costs 4 to 14 ms.

| Option | Verdict |
|---|---|
| Passes of 16 to 256 rows while a new worker is idle | Removed. The p99 of the first 10 s was 1.06, 1.14 and 1.32 times that of the next, against 1.24 to 1.33 without. That is within the noise, and the builds differed in their passes too. It also needed a way to stop at the first batch. |
| **Batches of 8 to 64 rows before the worker serves, for at most 0.3 s** | Chosen. It moves about 80 ms of each worker out of the first steps. A large tail now warms up on 8 rows instead of 32. Its effect on a cluster's p99 was not measured. |

The rest of a new cluster's first seconds is intended work: no shared passes for 320,000 samples, and
[joiners' replay and cached rows](flow-control.md#400-joiners-again).
