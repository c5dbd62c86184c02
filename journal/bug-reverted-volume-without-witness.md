# A reverted volume votes if no peer remembers it

**Found by** the design work on [disk loss](disk-loss.md), and confirmed by an independent test of the core, run by a model.

**Symptom.** Three real servers, with B's data on a loop device. C stops, B's image is copied, and A and B acknowledge a join and 45 steps.
Both stop, B's image is reverted, and B and C start. The clinic and its steps are gone. Another clinic trains for 15 s, and A returns.
It took the new history and called itself available. For the 48 s observed, the only warning was that its etcd member commits nothing.

**The first verdict was that the vote cannot be prevented.** Compare two runs:

1. C stops, B's volume is copied, A and B commit, both stop, and B is reverted.
2. C stops, and A and B lose power at the moment of that copy. A never returns.

B and C start with the same bytes and receive the same messages in both, and their clocks can be equal too. In run 2 they must commit,
because a majority restarts by itself. So they commit in run 1. Only state outside the volume separates the runs. A file on a second
volume is reverted with a virtual machine, and is absent in the default layout. A hardware counter was not tried.
A record of a clean stop does not help: run 2 can end with one too.

**Fix.** That proof rests on "in run 2 they must commit", which is a choice and no requirement: a fault may cost time, but not an acknowledged batch.
So both runs now wait for A, and the work was to keep the runs that wait few.

| Condition for waiting | Verdict |
|---|---|
| Every start | A crash of two processes would need an operator while the third server is down. |
| A new mount ID | systemd's `ProtectSystem`, containers and `ip netns exec` give each start a new one. |
| A new boot ID | Misses a volume that is detached, reverted and attached again. |
| **A new boot ID, or a new inode of the mount's directory in `/sys/fs`** | Chosen. It is the same in all namespaces. |

Such a server starts etcd once the silent servers could not have formed a majority with it. Then every majority that it was part of has a
reporting member, which remembers its write count. That alone would stop a cluster in which one server is down for repair and another reboots.
So a peer also reports, from memory, which servers were already silent when it last saw the asking one, and those do not count.
A peer that was cut off from both at once reports none.

With real servers on loop devices, the schedule above lost the clinic and its 45 steps before the change. After it, B waited and `status` named A.
When A returned, B rejoined, and the clinic was there. A reboot with one server known to be down committed again after 7 s.

**Cost of the fix.** If a bare majority of an odd cluster returns from a power loss, or two of three machines fail together and one returns,
it waits for one more server or for `trust-disk`. The marker has one more field and the report two, which earlier releases ignore.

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

- A virtual machine that is reverted with its memory keeps its boot ID, and its etcd may simply continue. To the machine and to a stale peer that is a pause,
  so only a peer's confirmation of every vote could stop it, and then a majority would not tolerate a failure. Btrfs and ZFS have no directory for the device in sysfs, so only a reboot counts there.
- A server that a peer saw fail can return and commit with the later reverted one while that peer is cut off from both.
- A samples B's count once a second and stores it within 0.25 s, so it can miss a revert to B's last 1.25 s. It also misses one if B has been wiped since.
- A's node still fetches the new history's versions over its own.
- A receipt holds only a version number. It raises the alarm until the new history has reached that number. Afterwards, a clinic that lost
  steps gets `StepGapError`, and no alarm follows. Checking more needs the digests of old versions in the replicated state.

**Tests.** `tests/etcd/test_reverted_volume.py`. The one with a reverted memory is expected to fail.
