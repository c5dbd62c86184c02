# Transport

## Problem

A step moves 2 MiB each way over mutual TLS, through hospital proxies, and its reply is held until
a commit. The client must tell a held reply and a slow link from a paused server.

## Protocol (prototype results)

Server CPU ms for one 2 MiB echo, one core, tuned malloc. Differences under 25% were noise.

| Candidate | ms | Sees the client certificate |
|---|---|---|
| Own protocol on asyncio with MemoryBIO | 3.8 | yes |
| granian | 3.8 | no |
| asyncio BufferedProtocol | 4.2 | yes |
| aiohttp on uvloop | 4.7 | yes |
| grpcio | 5.1 | yes |
| uvicorn | 5.8 | no |

aiohttp was chosen: it is within noise of the best, and `curl` can be a client. glibc's malloc
thresholds mattered more than any of these: 1,352 against 2,092 samples/s a core. One
single-threaded process a core beat three torch threads by a factor of two per core.

## Progress

| Option | Verdict |
|---|---|
| A probe on a new connection after each silence | Under overload every step would add a TLS handshake. Kept only for real silence. |
| HTTP 1xx replies | aiohttp's client swallows them without any way to observe them. |
| TCP_INFO at the client | Linux only, and a paused server's kernel still acknowledges. |
| Frames in a streamed body | Chosen. The server sends one every 0.2 s while the upload advances or the batch is in progress. |

## The reply

The same frames let the gradient travel during the commit, with the acknowledgement last. The plain
reply, which waits for the commit, stays for `curl`. Alternated within one run on 9 servers at 30,000 samples/s:

| The gradient is sent | p50 ms | p99 ms |
|---|---|---|
| During the commit | 276, 267, 307 | 608, 509, 629 |
| After it | 281, 320, 327 | 583, 732, 698 |

The medians favour streaming by 44 and 90 ms, about one download, but the ranges overlap. On a slow
link the gain is the whole commit, so the library streams.

## Connections

SO_REUSEPORT hashes connections to workers, stuck ones included, and leaves them uneven. The node
accepts instead and passes each socket to its least loaded responsive worker.

Between nodes there are three connections a pair (control, bulk, calls), so that a heartbeat never
waits behind a delta or a cache block.

## TCP congestion control

The VMs default to BBR. 9 servers of 8 cores, 20 load machines, replay off, one run each:

| Offered samples/s | p99 with BBR | p99 with cubic |
|---|---|---|
| 28,000 | 600 ms | 504 ms |
| 32,000 | 644 ms | 532 ms |
| unpaced | 690 ms at 35,475 | 648 ms at 34,840 |

All later runs use cubic, Linux's own default. The servers do not set it on their sockets: on a
lossy rural link BBR may be the better one, and the choice is the operator's.

## Where a worker's CPU goes

py-spy on a saturated worker: the tail 50-55%, socket calls 14%, TLS 11%, copies in safetensors,
aiohttp and framing 9%. Replies are now written in 256 KiB pieces, which removed one whole copy;
that gain (about 1% in the profile) is below what a throughput run can resolve.

[step-cpu-time.md](step-cpu-time.md) has a later and finer profile.

Profiling with native stacks pauses the worker so often that its node calls it stalled and its
clients reconnect: that first profile showed 19% in TLS handshakes and was discarded.
