# etcd as the commit log

## The problem

A commit is one compare-and-swap of (epoch, number, digest, coordinator), 10 to 100 times a second.
It must be linearizable, and must work again within about a second of losing a minority, because no
step may take over 2 s. [disk-loss.md](disk-loss.md) covers members that lose their disks.

Figures marked *prototype* come from scripts written before the product. The others were measured
with `tests/etcd_harness.py`: etcd 3.4.23 on loopback with mutual TLS, on a 32-core AMD EPYC virtual
machine with a load average of 25 to 45 from other jobs. They are upper bounds, and differences under
25% mean nothing.

## Why etcd

The Raft libraries on PyPI were read, not run. pysyncobj and raftos do not fsync their logs or votes.
raftify can make itself leader without an election, and has no crash tests. Writing our own would put
the least tested code under the strongest promise. etcd costs a second program, so a single server
uses an embedded log behind the same interface, and one contract test runs against both.

## Which client

Prototype, swaps through a follower, p50/p99 in ms:

| Members | JSON gateway on aiohttp | aetcd (gRPC) | etcd-client-py |
|---|---|---|---|
| 3 | 6.3/13.2 | 4.8/12.1 | 4.5/11.2 |
| 9 | 8.5/21.1 | 6.9/19.0 | 6.6/26.3 |

The gateway costs 1.5 ms. It was chosen because neither library's client does mutual TLS, each has one
maintainer, and aiohttp is a dependency anyway.

## No reads

3.4.23 can return a stale linearizable read after a pause. In the prototype, 3 of 20 writes that timed
out and then read as absent committed later. So `EtcdLog` has one operation: a transaction with a put
in it, which etcd sends through the Raft log whichever branch it takes. A read is a swap of a record
for itself. The range at the end of the same transaction is the result. An absent key stands for the
initial record, so a new cluster needs no first write that could race.

etcd's database has no checksums, so the value carries one. A member that returns a bad value counts
as failed.

## Failover

A proposal that was forwarded to a dead leader is never answered; etcd's own timeout is about 6 s, and
a paused member never answers at all (prototype). Options:

| Option | Verdict |
|---|---|
| A 150 ms deadline, then the next member (the prototype) | A cluster whose commits take over 150 ms never commits. Four paused members of nine cost 600 ms more. |
| Ask etcd to fail fast without a leader | Not built: a proposal that waits in a leaderless member is forwarded at the moment of the election, which beats polling. |
| **Keep the attempt open, and every 100 ms resend to the same member and to the next** | Chosen. Slow commits still finish, within 1.5 s. |

Resending is safe because records never repeat. Its price: a result other than `new` does not prove
that the register never held `new`. The simulation applies swaps twice for that reason.

The member that answered is preferred for 5 s, and then the local one is tried again. The interval
is now twice the median of the last 9 swaps, within 100 to 400 ms: see [scale.md](scale.md).

Heartbeat and election timeout of 50 and 500 ms stopped writes for at most 860 ms, and 30 and 300 ms
for at most 681 ms (prototype). 40 and 400 ms leave more of the 2 s to the rest of the failover.

| Median / worst, in ms | 3 members | 5 | 9 |
|---|---|---|---|
| Swap through the leader (p50 / p99 of 300) | 7.8 / 20 | 15.0 / 49 | 13.3 / 33 |
| Swap through a follower (p50 / p99 of 300) | 9.3 / 28 | 16.3 / 81 | 14.3 / 42 |
| First swap after killing the largest minority, with the leader (10 runs) | 635 / 764 | 555 / 664 | 447 / 647 |
| The same, paused (10 runs) | 556 / 735 | 469 / 610 | 430 / 568 |
| New cluster, until every member is ready (5 runs) | 404 / 522 | 832 / 1,123 | 1,468 / 1,904 |
| All killed and restarted, until a swap (5 runs) | 451 / 662 | 559 / 686 | 1,106 / 1,251 |

The embedded log takes 0.6 ms (p99 1.9 ms).

## Leadership

The coordinator pulls etcd's leadership to its own member. On loopback that gains 1.0 to 1.5 ms, which
is inside the noise; between machines it saves one round trip per commit.

That rule alone would pin the leadership to a coordinator with a slow disk, and every swap waits for
the leader's disk. Swap latency cannot tell whose disk is slow. The supervisor's own fsyncs can: after
three marker updates in a row of over 0.2 s, the member hands the leadership to the peer that commits
first, at most once in 30 s.

## Growth

With defaults and 11 KB values, the 2 GiB quota filled in 72 minutes at 40 writes a second. Periodic
compaction with one minute of retention and a snapshot every 2,000 entries held the database at 61 MiB
(prototype). The product's record is under 100 bytes. The quota can still be reached after a clock jump
stops the compactor, so the supervisor compacts, defragments and disarms. Any member disarms every
NOSPACE alarm, because the member that raised one may be dead.

## The embedded log

Alternating between two slots survives a torn write, but damage to the newer slot then silently brings
back the older record, and the two cases look the same. Writing the same record to two pages under one
fsync has no such case: a power loss tears at most one sector, and later damage to one page leaves the
other. The file is rewritten at start-up, because the last process may have died between the write and
the fsync.

## Versions

At first only 3.4.23 was run. conda-forge stops at 3.4.16. 3.5.16 and 3.5.30 are Debian's packages.
3.6.14 and 3.7.1 were built from their tags with Debian's Go libraries, so their dependencies are not
those of the official binaries (bbolt 1.4.3, for example), and 3.6.14 lacks the request logging of its
gRPC proxy, which we do not use.

On each, the same 66 tests passed: `test_etcd_member`, `test_disk_identity`, `test_disk_loss`,
`test_commit_logs`, `operations/test_servers` and `bench/test_faults`. They cover what `etcd_wal.py`
assumes, and the WAL's frame format is the same in the source of 3.4.23 and 3.7.1. The three error
texts that prove lost state are still in the source of 3.6.14 and 3.7.1. A rolling upgrade of three
servers through 3.4.23, 3.5.30, 3.6.14 and 3.7.1, with steps between all restarts, discarded no member.

One flag differs: `--experimental-peer-skip-client-san-verification` lost its prefix.

| Option | Verdict |
|---|---|
| Drop the flag | Breaks servers behind NAT. |
| Set both names as `ETCD_*` variables, since unknown ones only warn | By its source, 3.6 refuses both together. |
| **Choose the name from `etcd --version`** | Chosen. It also lets the server refuse the releases that etcd's changelog advises against, such as conda-forge's. |

## TLS 1.2

The manual said that every port speaks only TLS 1.3. Our clients did, but etcd's two ports also accepted
TLS 1.2 from a holder of a server's certificate. By etcd's source at each tag, `--tls-min-version` exists
from 3.4.25 and 3.5.8, and 3.5.6 and 3.5.7 fix the *maximum* at TLS 1.2. No server could ever have
connected to those two, so they are now refused by name.

| Option for Debian's 3.4.23 | Verdict |
|---|---|
| Refuse it | Debian 12 has no other version. |
| A TLS proxy before each port | Another hop in every commit. |
| **`--cipher-suites` with one RSA suite** | Chosen. Go applies the list only below TLS 1.3, and our ECDSA certificates cannot use that suite. HTTP/2 accepts the list. |

Both ports refused TLS 1.2 and accepted TLS 1.3 on 3.4.23, 3.5.16 and 3.5.30.

## Promotions that are not stored

Before 3.5.20, etcd stores a learner's promotion only in its v2 store. 3.4 and 3.5 load the membership
from that store (`RaftCluster.Recover`), so they run correctly and are not refused. 3.6 loads it from the
database, where every server that ever rejoined would be a learner again. The changelog has further fixes
in 3.5.24 and, for removed members that return, in 3.5.26. So the manual's upgrade path passes through
3.5.26, and the supervisor now promotes its member whenever it is a learner, not only while joining. An
upgrade from an affected release to 3.6 was not run.

## False positives of the database check

The comparison of the database with the WAL ([disk-loss.md](disk-loss.md)) refused two intact members
of three in one run of `test_contract`. Its rule was that an applied entry which swaps the stored record
for another proves damage. Two of its assumptions were wrong, and each now has a test:

1. A swap can fail *before* its expected record is written. `test_contract` sends such a swap, and
   failed if bbolt had committed exactly that record at the kill. Servers expect only a record that
   they know.
2. Not every WAL entry below `consistent_index` was applied. If a deposed leader catches up from a
   snapshot, nothing overwrites its uncommitted swap. Servers can reach this state.

| Option | Verdict |
|---|---|
| Refuse only if the peers have a quorum | The damaged member leads exactly when they have none. |
| Trust only entries below the WAL's commit index | etcd does not sync that index alone, so the last swap is missed. |
| Ignore the evidence if a later entry may write the record | One late resend hides the damage. |
| **Replay the applied entries on the set of impossible values** | Chosen. |

An intact member is never refused, for these reasons:

- *The database is the result of the log up to `consistent_index`.* etcd writes the index in the bbolt
  transaction of the change (`storeTxnWrite.End` in 3.4), or between two entries (`store.Commit`).
  3.5.0 to 3.5.2 did not, and are refused.
- *The replayed entries are a suffix of that log.* They are consecutive and end at `consistent_index`.
  An entry removes earlier ones from its index on. A snapshot record removes those up to its index,
  unless one has its index and term, and etcd syncs that record before it replaces the database. The
  last entry is the applied one, because etcd syncs an entry before it applies it (`shouldWaitWALSync`,
  present in 3.4.22, 3.4.23, 3.5.8 and 3.5.30). From 3.5 the stored term must match too. Raft's log
  matching property covers the entries before it.
- *The replay assumes nothing about the callers or the first value.* At first every value is possible.
  A swap whose expected value is possible makes that value impossible and its new value possible. A torn
  or unknown request that names the key makes every value possible. By induction, the true value is
  always possible.
- *An unknown format is no evidence.* Another bbolt version or a missing key ends the check. In 0.4.0
  so did any `storageVersion`, which etcd stores from 3.6. See the next sections.

Three members were killed together and restarted under three concurrent writers, with compactions,
leadership transfers, a snapshot every 25 entries and 36 wiped members. One run in three also sent swaps
of the first kind. Each check was repeated on a copy without the latest record.

| etcd | Restarts | Checks | False positives, old / new | Damaged copies | Detected, old / new | Online comparisons / false positives |
|---|---|---|---|---|---|---|
| 3.4.23 | 130 | 396 | 30 / 0 | 366 | 366 / 366 | 2,086 / 0 |
| 3.5.16 | 82 | 249 | 22 / 0 | 224 | 223 / 221 | 1,444 / 0 |
| 3.5.30 | 80 | 247 | 16 / 0 | 222 | 222 / 222 | 1,384 / 0 |

All 68 false positives were in the runs with swaps of the first kind. The second kind was found by
reading, and only its test reproduces it. The three misses were not diagnosed. A miss is expected when
the member has received a snapshot since the swap. An absent key is detected only while the WAL holds
the swap that created it. The online verification remains for both cases.

## Wrong guess: etcd applies every logged swap

The argument above missed alarms. During one, etcd logs a transaction and then refuses it. A crash of
all servers before the next swap made each of them refuse its intact disk, and `trust-disk` too.

| Option | Verdict |
|---|---|
| Replay the alarms, and skip the swaps between their start and end | The start can be older than the WAL. And 3.4.23 refuses only some swaps: it applied the nested transaction of a verified member, and refused the one that also puts a nonce. |
| Let `trust-disk` override the check | The outage would remain, and need an operator. |
| **Use no swap from before the end of the last alarm** | Chosen. An alarm is either still in the database, or its end is later in the WAL. |

An end *after* `consistent_index` counts too, because 3.4 stores it without advancing the index. The
test crashes at all three points, and 0.4.0 fails each.

## The check on 3.6 and 3.7

3.7.5's source has the same bucket names, `consistent_index` and `term` as 3.5, so the port was to
delete the `storageVersion` condition. `shouldWaitWALSync` is gone from both releases, but they store
the term, and the check gives up unless the WAL has that very entry. Releases from 3.8 are refused
until someone runs the tests on them, so a new release cannot turn the check off unnoticed.

3.6.18 and 3.7.5 were built from their tags with Debian's Go libraries, without the gRPC proxy. On
them and on 3.5.30, the 88 tests of `tests/server/test_etcd_*.py`, `test_disk_identity.py` and
`tests/commit/test_commit_logs.py` passed. Three members were also killed together under one writer,
with a snapshot every 25 entries, and each check was repeated on a copy without the latest record:

| etcd | Checks | False positives | Damaged copies detected |
|---|---|---|---|
| 3.4.23 | 120 | 0 | 120 |
| 3.5.30 | 51 | 0 | 51 |
| 3.6.18 | 48 | 0 | 48 |
| 3.7.5 | 51 | 0 | 51 |

## Mistakes

- aiohttp's own total timeout left "exception was never retrieved" errors behind when it coincided with
  the cancellation of a resent attempt. Calls now use `asyncio.timeout`, and abandoned ones are drained.
- We expected a removed member to print "permanently removed". etcd logs that as a warning, below our
  log level, and exits with code 0. The member is replaced after three such exits, which now has a test.
- Exits were classified from all retained output, so one survived TLS error hid later damage. Only the
  fatal line counts now.
- The first supervisor restarted etcd only when it exited. A member that hung stayed hung, and the
  cluster ran without slack. It now commits a probe every 3 s.
