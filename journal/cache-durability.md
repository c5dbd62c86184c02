# Keeping absent clinics' rows

## Problem

An absent clinic's rows cannot be replaced, so they must survive any minority of lost disks (P10).
Two runs of release 0.3.0 on three servers lost them, with no warning.

1. Three disks were wiped one after another, each after a healthy status. 1,600 of 25,600 rows
   remained. Healthy meant only that a server took batches, and repair was paced at 10 MiB/s.
2. A clinic trained while server C was down, and then A lost its disk. All 128 rows were lost. The
   key had shares on A and B only, and B dropped the key after 45 s without a majority.

[The entry on erasure](erasure.md) called the second loss the price of erasure. That was a wrong
guess.

## A share for a server that is down

B and C together must rebuild the key, although C has heard nothing of the clinic. B alone must not,
and neither must B together with what C keeps after an erasure. So C needs a secret from before the
outage that it can destroy later.

| Option | Verdict |
|---|---|
| Give B a second share, or let it keep the key in memory | B cannot tell a lost majority from a partition behind which the clinic leaves. Breaks P7. |
| List a block only when all servers have its share | Nothing is cached during an outage, and the rows are lost all the same. |
| Deal spare keys while all servers are up | Correct until the pool is empty. It needs as many spares as clinics may join in one outage, a commit to assign each, and their repair. Not built. |
| Encrypt C's share to its TLS key | B's disk and C's server directory rebuild the key after a leave. Breaks P7. |
| **Encrypt C's share to a key that C replaces at each erasure** | Any number of clinics, and one 40-byte file a server. |

Each server commits a public *escrow key*, and keeps the private key among its share files. The
command that lists a block carries a *sealed share* (HPKE with X25519) for each server outside the
majority that confirmed. So every server has a share of every listed key, as a file or in the
version. A sealed share takes 101 bytes, and a key has at most a minority of them. Sealing takes
0.1 ms, or 1.7 ms on 9 servers if the share must first be derived.

Old versions stay on disks that are off, so assume that sealed shares are never deleted. Before a
server confirms an erasure, it commits a new escrow key, stores the remaining clients' sealed shares
as files, and overwrites the old private key. A peer that knows the new key also knows the tombstone,
and seals nothing of that client to it.

The costs: a leave takes one more commit. Erasure now rests on X25519 as well as AES. And a copy of
`cache/shares` counts as a share even of keys that were created after the copy, up to the next
rotation. Every solution has the last property, since C's disk is such a copy.

## Replies that outlive their disk

A listing rests on replies that say "fsynced", and may commit long after them. In between, a holder
may lose its disk and become healthy again, or expire the unlisted files after 120 s. A verdict of
loss has the same flaw, since the servers answer at different times.

A new disk needs a new escrow key anyway, and a server now also rotates before it expires files.
Both commands name the escrow revision from before their requests, and change nothing at another.

One window remains. A server that restarts with its escrow key but without its newest files (an old
copy of the disk) does not void a listing that is still in flight. It fetches that block within
seconds of the listing, and until then the block has one copy fewer. A rotation at every start would
close the window, but versions that servers commit by themselves at each start would hide a small
rollback of all disks from the clients' receipts. The simulation leaves this case out.
[A later fix](bug-block-listed-with-one-copy-too-few.md) closed the window.

## What cannot be survived

**Claim.** Let S be the servers whose disks hold anything secret that their server directories do
not give. If the servers outside S are a majority, no design recovers the rows and also keeps P7.

**Proof.** Take the moment before the last disk was lost, and continue differently: S is cut off,
and the clinic leaves through the other servers. They are a majority, so the leave must complete.
P7 says that the disks of S now reveal nothing, even together with newly initialized disks of the
others, which anyone with the server directories can create. The servers in S received the same
messages in both runs, so their disks are equal, and so is their memory once the deadline of P7 has
passed. A procedure that recovers the rows in the first run therefore recovers them in the second.

On three servers that leaves two sequences: a second disk is lost before the first is repaired; or
one disk is lost while another server has never reached the cluster. `status` names the exposed
clinics before either can happen, as soon as it can know: a server that is down may have lost its
disk unnoticed.

## Lost, not unlisted

Unlisting was final, and the surviving share was expired 120 s later. But a server may have started
on an unmounted volume, and a replaced machine still has its disk. A block that no server can supply
is now marked as lost. Its files stay, every server looks for it every 10 s, and `status` reports it
until it returns or the clinic's new rows evict it. A timeout before unlisting was rejected: no value
is right, and keeping lost blocks within the quota costs nothing.

## Healthy

A server is healthy once it has a committed escrow key, has every listed block and share, and has
decrypted the blocks that it found at its start. They are written in place, so a crash during a
repair leaves a partial file, which used to count as a copy. Blocks that are listed later get 5 s to
arrive, or health would flap under load. A repairing server still takes batches.

## The speed of repair

Repair has no rate limit now, only a window of requests. Three local servers with one worker each
held 419 MiB, while four clients trained without pauses. The 32-core machine was overloaded by other
work, so the figures are noisy. The windows were run alternately.

| Window | MiB/s | Training during the repair, relative to the 3 s after it |
|---|---|---|
| 1 | 26, 28, 40 | 83%, 85%, 86% |
| **4** | 78, 64, 99 | 103%, 100%, 105% |
| 16 | 46, 97, 86 | 72%, 81%, 87% |

Release 0.3.0 fetched 7.6 MiB/s in an earlier run without training. So removing the limit gains about 4 times by
itself, and the window of 4 another 2.5. Without training, a wiped server was healthy with 419 MiB
7 to 8 s after it was killed. Links that training saturates were not measured.

## The simulation

`tests/simulation/cache` runs the production cache and `merge_round` on virtual time and real files,
above an atomic commit. It crashes servers in the middle of writes, cuts the peer and the log
connections separately, delays messages and commands by minutes, and wipes, rolls back and damages
disks as soon as the health reports allow. The checker reads only the disks for its two main
invariants. It does not model a missing fsync, a paused process or freed memory.

It found two faults in the first version of the health rule, both through the 5 s for blocks in
transit. A damaged block got them if the verification found it while a share was still missing
(9 of 160 schedules). A block got them if it was listed between a wiped server's first read and its
new escrow key, so that its share was sealed to the lost key (2 of 160, with rows lost). After both
fixes, 1,000 schedules passed, with 36,000 commits and over 6,000 wiped disks.

Each of the 12 bugs in `planted_bugs.py` is caught. Four were missed in 30 schedules at first. They
needed a direct check of each health report, and two compound faults: a crash with a listing in
flight, and a leave during a partition of a minute.

That claim was weaker than it read. The test searched up to 200 seeds for each planted bug, while the
unmodified code ran 8, and five bugs passed all 8. Each bug now has one seed, and the unmodified code
runs every one of them, 14 schedules in all.
