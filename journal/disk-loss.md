# Servers that lose their disks

## The problem

Raft assumes that a disk keeps what it has synced. In the prototype, one wiped or rolled-back disk of
three lost an acknowledged write in 7 of 7 tries: stop B, commit on L and A, stop L, wipe A, start A and
B. They elect a leader without the write, and when L returns the members diverge without an error.

`test_the_same_schedule_loses_the_record_if_the_copy_votes` reproduces the loss by trusting the copy.
`test_lost_disk_forms_no_quorum_with_a_stale_member` runs the same schedule with the protection on.

The two possible mistakes cost differently. Missing a restore loses data. Taking a normal restart for a
restore is harmless on one server, but a cause that hits all of them, such as a reboot, stops the cluster.

## Telling a copy from the original

These options were reasoned about; only the last was built.

| Identity | Why not |
|---|---|
| Device and inode number | Device numbers change at a reboot. ext4 hands a deleted inode number out again. |
| Change time of a fixed file | `chown -R`, which container platforms run at every mount, and a hard-link backup would condemn every disk at once. |
| Creation time of a fixed file | `rsync` skips a file that has not changed, and `cp -a` over it keeps the inode. |
| **A marker that is replaced as the WAL grows, and holds its own creation time** | Chosen. A new file has another creation time, and old content in the current file names an earlier one. |

Python 3.11 has no `st_birthtime` on Linux, so the code calls `statx`. The remaining gap is an in-place
overwrite from a copy taken after the marker's last write, which is 0.25 s at most. Closing it would put
two more fsyncs on every commit.

Peers remember each marker's write count, which catches block-level snapshots. It cannot replace the
file identity: in the schedule above, B was down and remembers nothing. A restarting server asks a
majority before it starts etcd. That costs no availability, as etcd needs the same majority.

## Damage

etcd treats a truncated or partly zeroed last WAL segment as a torn write, drops the rest, and starts.
That is a rollback without any copy. So the marker records the length and CRC-32 of the segment's complete
frames, after an fsync of our own. A power loss therefore never invalidates it.

A crash loop is only a suspicion. A port in use, a full disk and a signal are recognized and never count.
For anything else the data is discarded after three crashes, and only if the others commit without it;
otherwise etcd is started again, so a cause that affects all servers destroys nothing.

The first plan for silent damage to the database was `--experimental-initial-corrupt-check`. It ends
whichever member starts later, healthy or not. Instead each member compares its keys at one revision with
its peers', and gives way only to a majority.

## A damaged member that answers

`test_damaged_member_is_replaced[change_value_in_database]` failed once: the member was never replaced.

**The first guess was a real bug, but not the failure that we reproduced.** The comparison took a peer
that did not answer for a peer that agreed, and tried again only after 60 s. With one injected failure
the damaged member counts as healthy. But in 90 runs of the test's schedule on 0.3.0, all 3 members that
were kept were *intact*. The test killed etcd as soon as the value appeared in the database file. bbolt
writes pages before it commits them, so the test could damage an uncommitted page, and etcd replayed the
value from its WAL. The test now waits for a later transaction's pages. Its timeout and assertions are
unchanged, and the member was replaced in 90 of 90 runs.
The original failure left no evidence that tells the two causes apart.

**Such a member could vote and answer.** Its Raft votes are right, because they depend on the WAL, which
has checksums. Its answers were not. Raft replicates a transaction, and every member evaluates it on its
own database. On 0.3.0, with record 20 committed:

| Damage to one member's database | Result |
|---|---|
| The value | The record's checksum rejects the answer. |
| One byte of the key, in all revisions | A swap returns the initial record. |
| One byte of the key, in the latest revision | A swap returns record 19, with a valid checksum. |
| The latest revisions are missing, as after a lost page write | The same. |
| The same, and the peers have compacted that revision | No comparison succeeds, so the member stays for good. |

| Option | Verdict |
|---|---|
| Compare sooner and more often | Leaves a window: other servers reach a member as soon as it listens. |
| Compare at the member's own revision | A shortened history agrees with the peers at every revision that it has. |
| Check the database before etcd starts | Needs a parser of bbolt, and a shortened history is a valid database. |
| A majority confirms every swap | Right, but 5.3 to 6.7 ms a swap. |
| **A majority confirms every answer, except those of the local process once it is verified** | Chosen: 3.4 to 3.9 ms, against 3.2 to 3.9 ms for 0.3.0. |

These are medians of 400 swaps in three alternating runs, on three members of etcd 3.4.23 on loopback, on
a shared 32-core virtual machine. The first swap after killing the leader took 437 to 740 ms, against 415
to 631 ms (9 kills each).

A confirmed transaction also writes a nonce, and a majority must hold the same keys at its revision. The
supervisor's probe, every 3 s, is such a transaction. A verified process may answer alone because etcd
finds a key's latest revision in an index in memory, and the value has a checksum. The peers are read
with serializable reads and a backoff, so that a confirmation does not depend on ReadIndex after an
election. To prove damage, the supervisor takes a peer's confirmed revision and reads it locally.

The price is that a restarted intact member and a damaged one commit nothing while the third server is
down. That is two failures of three.

## A damaged member that leads

That left a gap, found by reasoning. An unverified member can win an election and send its database as a
snapshot to a member that is far behind, and then two agree. A damaged key or value is visible in every
answer, but a shortened history is not. `test_shortened_history_is_not_copied_to_a_lagging_member`
reproduced it with one damaged disk of three: the register went back from record 20 to 19.

| Option | Verdict |
|---|---|
| An unverified member may not lead | After a restart of all servers nobody is verified. |
| A member that received a snapshot is no witness | An intact member and a lagging one, which are a majority, could not commit. |
| The marker remembers the latest record | It lags by 0.25 s, and the latest revisions are the ones at stake. |
| A new epoch adopts a stored candidate, as in Paxos | A second consensus protocol on top of the first. |
| **Compare the database with the member's own WAL before etcd starts** | Chosen, although it needs the parser of bbolt that we had rejected. |

A shortened history is a valid database, but it contradicts the WAL. The database names the last entry
that it has applied. If an entry up to that one swaps the database's record for another, the database is
wrong, because records never repeat. Entries that a later leader overwrote do not count. The check needs
no peer and no new stored value, so it also covers data of 0.3.0. This first rule had false
positives: [etcd.md](etcd.md#false-positives-of-the-database-check) has the corrected one.

The WAL can lack the swap in two cases, which we only reasoned about. A member that received it in a
snapshot was not among the majority that logged it, and that majority needs no snapshot until thousands
of entries later. etcd purges a segment later still. By then either another swap has followed, or the
entries were probes, and compaction has removed the earlier records. A register that goes back by more
than one version raises the alarm.

## Rejoining

Prove a quorum through a peer, remove the old member, add a learner, promote it. 3.4.23 promotes a learner
that has received nothing, so the supervisor compares revisions first, and the server is ready only after
a write through its own member.

**A trap in the standard procedure**, found by reading etcd's join code and not reproduced: a joining
member takes the ID that the first peer to answer lists for its URL. A peer that missed the removal lists
the old voter's ID, and the empty member then votes under it. Checking the peers first is a race. Instead
the URL is unique for each disk, `https://INDEX.DISK_ID@HOST:PORT`, so a stale list does not match and
etcd exits. The index also identifies a learner that never started, which has no name, even at an old
address.

**Does a smaller membership weaken the quorum?** With k of 2m+1 members removed, a record may be on fewer
than m+1 machines. But only failed machines are removed, and they count as failed until they have applied
the whole log. With k + f ≤ m failures in all, the m+1 or more that remain are a majority of the 2m+1-k
voters, so Raft still has every record. Versions need a majority of the configured machines in any case.
Two alternatives were rejected. Removing one member at a time lets a server that dies in mid-repair block
the next. Adding the new voter before removing the old raises the quorum, and a crash in that window stops
a cluster that has an intact majority.

etcd admits one learner. Removing a learner is always safe, so a server that is kept waiting removes it.
The first timeout was a flat 10 s, but a joining etcd waits 10 s for each paused peer, so two joiners of a
large cluster could have removed each other for ever. The timeout now grows with the minority.

A machine that was replaced and then resumed would have removed its successor's member, found in review.
Membership changes now need disk reports from a majority, which peers send only to the current address.

Time from the start of the wiped servers until all are ready, median / worst of 5, on the busy machine of
[etcd.md](etcd.md): 1 of 3 in 0.57 / 0.62 s; 2 of 5 in 3.2 / 3.4 s; 4 of 9 in 6.1 / 7.9 s. The prototype
took 3.5, 9.1 and 24.7 s with etcd's strict reconfiguration check, and 3.2 to 6.0 s for 2 of 5 without it.

## Forming a cluster

"Start as new when all peers are empty" deadlocks: the first server to start is no longer empty, and a slow
one cannot tell itself from a wiped one. So every empty disk has a random ID. Server 0 records the IDs of
all of them as the founders, after two equal rounds of reports, which prove that all were empty at one
instant. A disk that finds its ID among any peer's founders starts as a founder, however late. A wiped disk
has a new ID, and must join.

## Random crashes

A script killed random subsets of the supervisors during bootstrap, and wiped one of them.

- **2 of 60 bootstraps of three servers never finished.** etcd creates its WAL before it saves the initial
  membership. Killed in between, it restarts with no members and waits for ever. The window was assumed to
  be too short to matter. Such a member has never voted, so its directory is now deleted and it starts
  again. After that, 100 of 100 finished, the slowest in 2.7 s.
- Under continuous swaps, 120 rounds of kills with wiped and restored disks lost no record: 55 lost disks
  and 3,298 commits on three servers, 83 and 3,312 on five.

## A rollback to the first moments of a disk

The rollback test failed once in a full test run. A member asked its peers before starting only if its
marker had a WAL watermark, and that copy was taken before the first watermark was written. So etcd
started on the rolled-back data, and was replaced only because it panicked. The first guess, that
start-up raised the write count past the remembered one, was wrong. Every start now asks a majority
first, and the test has a case without a watermark, which failed before the fix.
