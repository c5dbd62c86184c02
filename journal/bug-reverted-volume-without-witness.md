# A reverted volume votes if no peer remembers it (open, now reported)

**Found by** the design work on [disk loss](disk-loss.md), and confirmed by an independent test of the core, run by a model.

**Symptom.** Three real servers, with B's data on a loop device. C stops, B's image is copied, and A and B acknowledge a join and 45 steps.
Both stop, B's image is reverted, and B and C start. The clinic and its steps are gone. Another clinic trains for 15 s, and A returns.
It took the new history and called itself available. For the 48 s observed, the only warning was that its etcd member commits nothing.

**The vote cannot be prevented.** Compare two runs:

1. C stops, B's volume is copied, A and B commit, both stop, and B is reverted.
2. C stops, and A and B lose power at the moment of that copy. A never returns.

B and C start with the same bytes and receive the same messages in both, and their clocks can be equal too. In run 2 they must commit,
because a majority restarts by itself. So they commit in run 1. Only state outside the volume separates the runs. A file on a second
volume is reverted with a virtual machine, and is absent in the default layout. A hardware counter was not tried.
A record of a clean stop does not help: run 2 can end with one too.

**An attempt that gives up run 2.** Commit 4b71372, "Keep a reverted volume and a damaged etcd database from voting", made both runs wait for A, and
95c2298 removed that again. The work was to keep the runs that wait few.

| Condition for waiting | Verdict |
|---|---|
| Every start | A crash of two processes would need an operator while the third server is down. |
| A new mount ID | systemd's `ProtectSystem`, containers and `ip netns exec` give each start a new one. |
| A new boot ID | Misses a volume that is detached, reverted and attached again. |
| **A new boot ID, or a new inode of the mount's directory in `/sys/fs`** | Built. It is the same in all namespaces. |

Such a server started etcd only once the silent servers could not have formed a majority with it: 3 of 3, or 4 of 5. A server did not count as silent
if a peer that had kept running saw it fail first. Real servers on loop devices, one run each:

| Schedule | Without the wait | With it |
|---|---|---|
| Run 1 | The clinic and its 45 steps are lost. | B waits. When A returns, B rejoins, and the clinic is there. |
| One server is known to be down, and another loses power | Not run; it restarts by design. | Commits again after 7 s. |
| Run 2: two of three return from a power loss | Not run; it restarts by design. | No commit until `trust-disk` is run on both. |

**Why it was undone.** The last row is worse than the bug. A power loss that one machine does not survive is an ordinary fault, and the documents promise
that a majority then restarts by itself. The loss needs a revert, which they forbid, and a second failed server. No narrower condition exists: a reverted
volume and a rebooted one have the same bytes, and both have a new boot ID or mount. So no fix keeps that promise. The wait was not complete either:
a virtual machine that is reverted with its memory keeps its boot ID.

**Why the loss was silent.** A remembers B's write count. B's count went on from the reverted value, and soon passed it.
The alarm for a commit log that went back compares version numbers, which the new history had passed as well.

**Fix for that.** Before a process first starts etcd, it raises the write count to the time in nanoseconds, and by at least 2^28.
The marker and the reports list the last 64 skipped intervals. If A remembers a count inside one, B has voted without that state.
A then stores the finding, keeps its etcd member stopped, and raises the alarm. No version number is involved, so a rollback
of one version is no special case. A wrong clock cannot cause an alarm, because no count of B's real history lies in an interval.
With the same schedule, A refused at once.

**Rejected.** Stopping B and C too. The evidence proves the revert, but not that a batch was lost, and they have acknowledged new steps.

**Cost.** Two fields in the marker and one in the report, which earlier releases ignore. A revert that lost nothing also raises the alarm
if only an absent server remembered it. A report that arrives just after the timeout used to make B rejoin, and now raises the alarm.

**Still open.**

- A samples B's count once a second and stores it within 0.25 s, so it can miss a revert to B's last 1.25 s. It also misses one if B has been wiped since.
- A's node still fetches the new history's versions over its own.
- A receipt holds only a version number. It raises the alarm until the new history has reached that number. Afterwards, a clinic that lost
  steps gets `StepGapError`, and no alarm follows. Checking more needs the digests of old versions in the replicated state.

**Tests.** `tests/etcd/test_reverted_volume.py`. The test of the vote itself is expected to fail.
