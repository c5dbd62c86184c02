# A damaged etcd database passed the check if its log had no evidence

**Found by** the design work on [the database check](etcd.md#false-positives-of-the-database-check), by reasoning, and by 3 misses in 224 damaged copies.

**Symptom.** A member received the last swap in a Raft snapshot, or an alarm ended after it. Its database then lost that revision, and the check before
etcd's start accepted it. As leader it could copy the older commit record to a lagging member. The acceptance is reproduced with real members; the copy is not.

**Cause.** The only evidence was the write-ahead log, which lacks such swaps or cannot tell whether they were refused.

**Fix.** Once a second the supervisor reads the record's revision from its own member, and then the Raft index, and stores both in the disk marker
if the revision has risen. A database that claims to have applied that index must hold that revision or a later one. This cannot refuse an intact
database: one that is merely behind has a lower index. The marker had been rejected as evidence because it lags, but the log covers exactly the recent swaps.

**Rejected.** Letting a member with a later record accuse the majority: a damaged minority can hold a record that the others refused.

**Cost.** Two local calls a second, and one more write of the marker each second while versions commit. Earlier releases ignore the field.

**Still open.** A crash within that second, together with damage to just that revision. The member can vote from the moment it has stored the snapshot,
and etcd offers no hook before it.

A second attempt looked for other evidence on the disk of a real etcd 3.4.23 member that had just received a snapshot:

| Evidence | Result |
|---|---|
| The WAL's snapshot record | It has only the Raft index and term. |
| The `.snap` file | It adds the members and the cluster's version, but no key and no revision. |
| A gap in the database's revisions | Found with 200 writes after the lost swap, but not with 0 or 20: the swap is then on the last page, and the history only ends earlier. That is the usual case while versions commit. |
| The WAL's writes after the snapshot | Not built. A crash can precede the first one, and a barrier's empty value identifies no revision. |
| Refusing any snapshot that is newer than the marker | Not built. It refuses an intact member too, and a bare majority would not restart after a power loss. |

**Tests.** `test_offline_check_finds_a_lost_swap_that_the_wal_cannot_prove` in `tests/etcd/test_damage.py`. Its case with an outdated marker is expected to fail.
