# Keys outside the node

## Problem

An independent check partitioned one of three servers, had a client leave, and searched the node's
memory 610 s later. It found the client's key, which decrypted all 128 rows on that server's disk.
The node had dropped the key after 45 s, but that only frees it. Copies also pass through MessagePack
and TLS buffers and the integers of Shamir's arithmetic, so connected servers were exposed as well.

**Wrong guess: keeping plaintext out of the node is enough** ([erasure](erasure.md)). On a server
that has not deleted its blocks, a key is as good as the plaintext.

## Options

| Option | Result |
|---|---|
| Overwrite keys and free memory | Not tried again. It left hundreds of copies of the activations, and `bytes` and integers cannot be overwritten. |
| Restart the node | Not tried. All servers see a tombstone at once, so each leave would stop the commits or need a rolling restart. |
| A process for the cryptography alone, with wrapped keys in the node | Not built. It needs a key exchange between servers, renewed at each replacement, and blocks would still pass through the node's event loop. |
| **The whole cache in a process that is replaced** | No copy of a key or share stays. It costs about 60 MiB a server. |

## Decisions

**One process at a time.** Starting the successor first would hide its start, but needs two live
processes and an owner for the files. Without torch, whose import alone took 1.6 s, the gap is
0.4 to 0.5 s, and workers replay throughout with the keys that they have. The old process gets 1 s to
confirm the erasure, so a leave does not wait for that gap.

**A handover file.** A successor could rebuild listed keys from the shares, but the key of a queued
block may exist nowhere else. The old process writes its state, without the departed clients, to a
file in memory. The node holds the descriptor, never reads it, and truncates it after a crash.

**The node decides when to replace.** A cache process that hangs or keeps crashing cannot then
prevent the replacement of the workers. Without a majority the replacement repeats: a refused batch,
or a key from a peer that is still reachable, enters the new processes too.

**A successor must not receive the key again.** There are three routes.

| Route | Guard |
|---|---|
| A peer that has yet to see the tombstone sends a block with its key | The callee's first message names the version that it started from, and a caller that is behind sends nothing. |
| A lagging cache process sends its keys to a new worker | The worker names its version, and gets nothing until the cache process has it. |
| A client leaves between the handover and the successor's start | That tombstone makes the successor obsolete. |

The nodes' transport was not reused for the first reason: it queues frames before it connects, and
returns replies on another connection, which could reach the caller's successor.

**One byte selects the process on the peer port.** The node peeks at it, and passes a cache
connection on before TLS. A fifth port would have changed every firewall.

**Wrong guess: a worker has its quota before its first step.** That held while one channel carried
both. Forked workers are ready before the cache process, so the first steps after a start were not
cached. A worker now collects rows under the largest quota, and seals them after its first update.

## A process that cannot start

In 0.4.0 a failed start exited with code 0, as a retirement does. The node kept the handover file,
logged an erasure twice a second and kept the last health report. Code 0 now means only that the file
was written. A search for other memory that outlives its owner found three more cases.

| Case | Fix |
|---|---|
| A worker's row file, with plaintext, waited in the inbox as a descriptor in flight. The worker's exit did not free it. | The worker passes it only when a running cache process asks. Emptying the inbox after each failure would lose the blocks of live workers. |
| A process that is blocked on a failed disk may survive SIGKILL, and the file was truncated only after the exit. | It is truncated before the kill. This has no test, and that process's own heap stays. |
| A hung node replaces nothing. | The cache process rearms `alarm(60)` on each of its messages. The kernel's timer works even if the event loop is blocked on the log's pipe. |

The node also learned of its majority only from the cache process's reads. Without that process it
replaced the workers again and again. It now reads by itself after 11 s without one. An independent
timer in the node was rejected: it could expire before the cache process's, which would then hand its
keys over.

## The two peer RPC layers stay

Nodes multiplex their calls on a lane that is always connected. Cache processes use a pool with one
call on a connection. Moving the nodes to the pool would save about 30 lines, by estimate. But a
timeout closes a pooled connection, and a call on a new one takes four round trips, so a disk report
with its 0.5 s would never succeed beyond 125 ms. The other direction fails for the reason under
"A successor must not receive the key again". Neither was built.

## Core dumps

The kernel ignores `RLIMIT_CORE` when `core_pattern` is a pipe, so each Python process clears
`PR_SET_DUMPABLE`. `exec` resets the flag, so replacements clear it again. The cost is that only root
can read `/proc/PID/io` or attach a profiler, and `cutlayer bench` has no disk figure without root.

## Measurements

Three servers of one worker ran on a 32-core virtual machine that was busy with other work. Six
clients trained while three others left, 14 s apart. No step of 1,192 failed.

| | Leave 1 | Leave 2 | Leave 3 |
|---|---|---|---|
| `leave()`, s | 0.29 | 0.29 | 0.61 |
| Until the old process exited, s | 1.22 | 1.20 | 1.24 |
| From then until the successor ran, s | 0.36 | 0.50 | 0.50 |

The gain in throughput from taking the cache's traffic off the node's event loop was not measured.

| Planted bug | Test that fails |
|---|---|
| The node reads the handover file | `test_no_key_stays_in_memory_after_a_leave_or_without_a_majority` |
| The cache process stays dumpable | `test_no_activation_stays_in_memory_after_a_leave` |
| The successor ignores the handover | `test_queued_blocks_survive_a_replacement_and_a_killed_process_is_restarted` |
| A lagging peer sends its payload | `test_a_peer_that_may_have_missed_a_leave_or_was_replaced_delivers_nothing` |
| A worker gets keys at once | `test_a_worker_gets_no_keys_from_a_version_before_its_own` |
| A worker closes its connection without a flush | `test_no_report_of_a_worker_is_lost_in_a_replacement`, but only once its reports exceeded the socket's buffer |
