# Erasure

## Problem

A clinic's cached activations must be gone within 10 minutes of its request, while a server may be
off for a week. Deleting files cannot do that. A key on each server's disk cannot either. So blocks
are encrypted, and each server stores one Shamir share of the key, with a majority as the threshold.

## Who creates a key

Two servers can admit a client's first rows at the same time.

| Option | Verdict |
|---|---|
| Commit the key's ID first; the loser drops its block | One more commit, a lost block, and a special case when a key is lost |
| One key per block | No race, but four times the shares, and a share to fsync and destroy with every block. Rebuilding a key takes 1.3 to 2.5 ms on 9 servers. |
| **Each block names its key; a server reuses the client's newest or creates one** | A race makes two valid keys, and one expires with its blocks. A lost key is simply replaced. |

The key travels with each block, so a server that stores a block needs no other message.

## Reissuing a share

Splitting the key again gives a new polynomial, whose shares do not combine with the old ones. All
servers would have to switch together, or keep generations, and a crash in between could leave no
majority of either. pycryptodome has no call that evaluates the old polynomial at another point, but
`combine` evaluates it at 0, and subtraction in GF(2^128) is XOR. Passing `(x_i XOR x_j, y_i)`
returns share j. So a share never changes: after each of three disks is lost in turn, the files are
identical (`test_successive_disk_losses_keep_the_same_shares`).

A server asks each peer once for all the keys that it lacks. After a restart of 3 servers with 1,000
clients, all keys were back before the workers had started.

## When a leave is confirmed

With N servers and a threshold of `N // 2 + 1`, the same number of erasures leaves fewer than the
threshold, for even N too. For even N one erasure fewer would do, but a leave needs a majority to
commit anyway.

Confirmations are commands in the version, not replies to a call. So `audit` can answer on any
server, years later, and the server that took the request may crash without losing anything.

A confirmation is only true if nothing is written after it. All writes and deletions run on one
thread in the order in which the event loop decided them, and a write is refused after the
tombstone. A restarted server may have an older version, so it writes nothing until a fresh read of
the commit log. Files are named by a hash of their owner, so an erasure also finds blocks and shares
that were never listed.

Shares are not written by the usual temporary file and rename, since a crash would leave a copy
under a name that no erasure looks for. They carry a checksum instead.

## How long a server without a majority keeps its keys

Dropping at once would force a rebuild after every brief outage, and would lose the one copy that
can reissue a share when a key has only a bare majority of them. 45 s is inside T10's 60 s. Measured
on 3 servers: 41 s after the other two were killed.

## The cost in availability

A block that was listed while a minority was off has shares on a bare majority until that minority
returns. If one of those disks is lost before then, and the others restart or go 45 s without a
majority, the key is gone. That takes more than a minority failing at once, and it is the same
arithmetic that makes erasure work.

That was wrong: one lost disk was enough, and [sealed shares](cache-durability.md) now survive it.

## Plaintext in freed memory

An independent check searched the servers' memory after a leave, and found the departed client's
float32 uploads and int8 rows in the workers and the node. Dropping a reference only frees a buffer,
and the raised trim threshold keeps freed buffers in the heap.

| Option | Result |
|---|---|
| Overwrite all free memory after a leave: `malloc_trim`, then allocate and zero every free chunk | 2,600 matches stayed in the node and 102,000 in the worker |
| And zero each new connection's buffer (commit `e3605bb`, reverted by the next) | 800-9,600 stayed in the worker, and up to 2,600 in the node |
| `M_PERTURB` for good | Not tried. It would write every buffer of every step twice more. |
| **Replace the workers, and keep plaintext out of the node's heap** | None stays |

**Wrong guess: the plaintext is in free memory.** A walk of the heap found every remaining match in a
chunk that was in use. Lasting buffers are allocated over freed plaintext and never fill up: judging by
their sizes and headers, MKL's work buffers, a TLS buffer and the unused end of an encoded delta. No
pass can know which bytes of those are unused, and a custom tail or a GPU's allocator would add more.
A process's exit covers them all, and costs a step nothing.

The successor starts first, so a server with one worker keeps serving. The old worker's replies ask
its clients to reconnect, and it stays until the node has the rows that a quota still lacks. aiohttp's
`pre_shutdown` was avoided, since it also marks connections that are in the middle of an upload.

The node cannot be replaced as cheaply, so it no longer has plaintext in its heap. Rows come through
a sparse file in memory, are encrypted from its mapping, and their pages are discarded. A block's
integrity is checked by decrypting into one buffer, which is then overwritten. Sealing the rows with
a one-time key instead would have passed the search, but left that key beside its ciphertext.

A batch sent after the leave does not trigger another replacement, or a departed client could restart
the workers at will.

## Checking the checks

| Planted bug | Result |
|---|---|
| Shares unlinked without the overwrite | `experiments.erasure` recovers 32 of 32 rows through its hard links |
| The node copies a block's rows to its heap, or leaves a checked row there | `test_no_activation_stays_in_memory_after_a_leave` fails for each |
| A leave confirmed by 2 of 4 servers | `test_leave_on_four_servers_needs_three_erasures` fails |
| A block listed after 2 of 5 fsyncs | `test_block_is_listed_only_after_a_majority_has_stored_it` fails |
| A key declared lost before every server answered | `test_block_is_unlisted_only_when_every_server_lacks_it` fails |

## Malformed requests in the log

The ceiling benchmark's echo client was once still running when a real server took its port, and the
server's log grew by 1.5 MB of those bytes: aiohttp logs a parser's error with the data that caused it.
A client that understates `Content-Length` would have put its activations into the log, which no leave
erases. Such errors are now answered with 400 and not logged.

## What replacing the processes costs

In one run of release 0.3.0 or earlier, with 3 servers of 2 workers at 2,000 samples/s on a busy 32-core AMD EPYC
virtual machine, replacing the workers took 8 s. No step failed, and the p99 was 222 ms meanwhile, against 150
before and 187 after. In three leaves under load with release 0.4.0, the cache process exited 1.2 s after the call,
and its successor ran 0.4 to 0.5 s later. It took about 60 MiB.

## The evidence up to 0.5.0

### Marker activations

```sh
python -m experiments.erasure --servers 5 --seed 0
```

A client sends 32 rows of random markers. A recovery that shares no code with the server then reads
every file and log of every server, tries every combination of shares on every block, and searches
for the markers in the clear. It also holds hard links to the shares, so a share that was only
unlinked would still count.

| Rows recovered, of 32 | 5 servers | 4 servers |
|---|---|---|
| Before the leave | 32 | 32 |
| After a leave with the largest minority off | 0 | 0 |
| After that minority returned | 0 | 0 |
| With its disks restored from before the leave, and after it started on them | 0 | 0 |
| Another client's, at the end | 32 | 32 |
| **Seconds** | | |
| `leave()` | 0.34 | 0.42 |
| From starting the minority until it has erased and confirmed | 5.2 | 4.7 |

No file held a key, and a resent and a new step were both refused. This table is from release 0.4.0 or earlier, and
`tests/server/cache/test_erasure.py` repeats the search in every test run. The servers ran on one 32-core
AMD EPYC virtual machine that was busy with other work.

### Memory

```sh
pytest tests/server/cache/test_memory_erasure.py tests/server/cache/test_failure.py
```

A client trains on marked activations, which another client's steps replay. The test searches all
writable memory of a server's processes for the markers, as float32, as int8 and as compressed rows. Before the leave it
finds them in the worker and not in the node; afterwards it finds none.

A second test searches three servers for a client's key and each of its shares. It finds them in the
worker and the cache process, never in the node, and nowhere after a leave or on a server that has
lost the majority. A third prevents the cache process from starting, and finds no key in the node's
files in memory. These tests need root.

### What never leaves the clinic

```sh
pytest tests/server/test_privacy.py
```

With two seeds, this runs `train`, `evaluate`, `predict` and `doctor` on marked PNG and DICOM files,
and records everything that they send before TLS encrypts it. The markers are the pixels, the head's
inputs, its convolution weights at every step, file names and patient names. None appears in that
traffic, or in the server's files, log, status, metrics, export or backup. A control that copies
weights into the activations is detected. The test finds copies, not inversion: see
[security](../docs/security.md) for what activations reveal.
