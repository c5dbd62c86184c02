# Simulating the commit protocol

## The problem

The rules that matter most guard against schedules that a real cluster almost never produces. One example:
a swap is delayed while a disk that acknowledged its version is wiped and recovers. A test with real
processes takes seconds and cannot be replayed. The state machines in `commit/` have no sockets, disks or
clocks, so `tests/simulation/` runs that same code on a simulated clock, as a function of one seed.

## What a schedule contains

- 1 to 9 servers, three clients and an admin, with 2 to 8 simulated seconds of faults.
- Messages are lost, delayed, duplicated and reordered. Links are cut one way or both.
- Swaps are lost, applied without an answer, applied seconds after their timeout, or applied twice.
- Processes are killed, paused or retired, one or all. A write in progress is lost, complete, or visible
  until the next power loss. Disks are slow, wiped, restored or partly damaged.
- A proposal is held back until the next epoch begins. A coordinator is deposed without hearing of it.
- Half of the faults fire directly after a chosen kind of write, swap, merge or message.
- Clients resend to several servers, change a step's payload, and resend old steps.
- Each schedule enables a random subset of the faults, and may shrink the snapshot period and the queues.

Then the faults stop, except that a minority may stay killed, paused, cut off, without etcd or with a stuck
disk. Every client must train again within 5 s, and every request must be answered. In 15% of the schedules
a majority is lost instead, and requests must be refused within 3 s.

The register answers even without a majority, which real etcd does not. So the result holds whatever etcd's
membership is during a repair. Not simulated: etcd itself, the driver in `server/`, the workers, the cache
and the real merge rules. `cutlayer bench --faults` covers those.

Durability is checked as an invariant and not by waiting for a loss: after every commit, write and recovery,
the disks that can rebuild the latest version, plus those that are lost and not yet recovered, are a majority.
A lost version needs two or three faults in the right order, and a missing copy needs one.

## Bugs found

| Bug | How it showed | Fix |
|---|---|---|
| A node with a lost disk voted, and looked healthy, once it had the version in memory. Losing the next disk then could leave no durable copy (P2). | Suspected from reading. The first 1,000 schedules missed it; 11 of 12,000 broke the durability invariant. | It votes only after the fsync (`Chain.synced_number`). |
| After a restart or a reset, a node ignored recalls of its earlier claims. Those clients waited 5 s (T5). | No check failed, as the limit was then 10 s. The slowest recovery of 10,000, 4.65 s, was traced. | It answers any such recall with a release. |
| A claim could be granted to an incarnation that was already void, and the coordinator dropped its release. Again 5 s (T5). | 1 of 10,000, after the previous fix and with the limit lowered to 5 s. | Releases are accepted from any incarnation. |
| With stuck disks on a majority, heartbeats continued and submitted steps were never answered. | Reading. The simulation had only stuck minorities; it now has this case too. | A contribution has a deadline. |

The lesson of the second and third: look at the slowest passing schedule, and keep liveness limits at the
promised values. The command prints that seed.

One failure was the check's fault. With a single link cut for good, 60 of 10,000 schedules ended with a node
that reached no coordinator. That is intended: one bad link deposes nobody, and that node's clients move.

## Planted bugs

Each replaces one expression of the production source, and `pytest tests/simulation` requires the named check
to report it. Counts are schedules in 1,000 (`python -m tests.simulation --plant NAME`).

| Bug | Check | Caught in |
|---|---|---|
| `acknowledge-before-fsync` | majority holds each version | 926 |
| `commit-with-a-minority` | majority holds each version | 913 |
| `skip-the-ledger-check` | at most once | 18 |
| `skip-the-tombstone-check` | tombstone | 35 |
| `no-epoch-raise-after-disk-loss` | majority holds each version | 9 |
| `vote-with-an-empty-disk` | majority holds each version | 61 |
| `snapshot-deletes-candidates` | majority holds each version | 505 |
| `read-without-a-barrier` | linearizable read | 170 |
| `read-from-the-known-record` | linearizable read | 89 |
| `report-an-unknown-outcome-as-not-applied` | refused is not applied | 178 |
| `acknowledge-another-incarnation` | acknowledged is committed | 204 |
| `no-deadline-for-a-contribution` | every request is answered | 13 |
| `never-resend-a-proposal` | training resumes | 84 |

The missing epoch raise was caught in only 2 of 1,000 at first. It needs a version on a bare majority, a held
swap and a lost copy at once, and a fault that arranges those three raised it to about 10. Skipping the ledger check is
rare because claims stop most duplicates earlier.

## The long run

`python -m tests.simulation --count 100000 --processes 10` takes about 5 minutes on 10 cores of a busy
AMD EPYC virtual machine.

The first run had no safety violation and one liveness failure. The simulated register had answered a swap after
5 s, although the real log gives up after 1.5 s. The model now times out too, and still applies the swap. No limit
was changed.

The second run, at commit bd5adbe: **100,000 schedules, none failed.** They held 155 million events, 2.3 million
commits, 819,000 epochs and 2.4 million merged steps. After the faults stopped, every client trained again within
a median of 0.45 simulated seconds, a p99 of 1.8 and a maximum of 4.6.

The first run's slowest schedule shows a remaining weakness. The coordinator's merge was delayed by 5 s, and
nothing committed meanwhile. A coordinator steps down when etcd does not answer it, but not when its own merge
thread is slow while its heartbeats continue.

The change to the model (bd5adbe) was reviewed by a model that had not written it: a delayed swap
still applies late, and now reports an unknown outcome at the real log's timeout. No limit changed.

The held proposal and the deposed coordinator come from the [fenced commit](commit-point.md). With them,
30,000 schedules of the swap passed, with a slowest recovery of 3.35 s.
