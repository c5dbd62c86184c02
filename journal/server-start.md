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
