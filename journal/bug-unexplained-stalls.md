# A healthy follower stalled, and a slow server did not catch up

**Found by** [the scale runs](scale.md) and [an independent check](independent-check-of-promises.md), run by a model, before 0.4.0.

**Attempts.** An independent test of the core, run by a model, put 65,481 batches through 103 faults, with up to 9 servers and 321 clients
that reconnected together. It saw no such stall, although some resends took 12 to 17 s on a starved machine.

**State.** [A worker's livelock](bug-prediction-livelocks-slow-worker.md) fits the follower's stall, and is fixed, but the link is not proven.
Without a reproduction that stall has no test.

## The slow server

It is reproduced on the scripted cluster, with 20 commits a second for 40 s. The last two columns give the pause in commits after a second
server of three stops.

| Time to apply a delta | Versions behind | Pause | Pause with the attempt |
|---|---|---|---|
| 50 ms | 1 to 4 | 0.2 s | 0.2 s |
| 70 ms | 56 | 4.0 s | 0.2 to 4.0 s |
| 200 ms | 100 to 106 | 21 s | 11 to 14 s |

**Cause.** The server applies its backlog one delta at a time, and each delta postpones the fetch that could bring a snapshot.

**Attempt.** A fetch after every 3 s of lag only halved the pause, because peers answer with deltas while their history has them. It also made
the slowest server available 98 to 100% of the time instead of 57%, so it would take batches and `status` would hide its lag. It was not
kept.

**Fix.** The snapshot is requested only when it is needed: the commit record has named no new version for one resend interval, and the node is
still applying a backlog of three or more deltas. The request is a `Fetch` for what follows version -1, which older releases answer with a snapshot too.
The pause is then under 2 s for every backlog. While commits continue, such a server still reports that it is catching up.

**Cost.** One snapshot's transfer when a cluster becomes idle with a slow server behind.

**Test.** `test_commits_resume_quickly_when_a_slow_server_is_needed_for_the_majority`.

## The role moves for no gain

Five real servers and 24 clients saturated three cores. The role moved three times in 150 s, and no step failed. `status` warned of slow
computation 52 times in 387 polls. On the scripted cluster, a coordinator that is slow for 50 to 80% of every 1.4 s moved at most four times
in 400 s, so the backoff holds there. It does not hold if bursts are over 15 s apart, because that resets it. A longer reset had been rejected,
because it would also delay the replacement of a coordinator under which nothing commits.

**Fix.** Link faults have a [backoff of their own](bug-one-followers-link-moves-the-role.md) now. The reset interval grows fourfold with each handover that
follows another within four such intervals. Ten bursts, 23 s apart, move the role twice instead of ten times.

**Cost.** The third slow coordinator within a few minutes is replaced after 8 s or more instead of 2.

**Test.** `test_role_that_slows_every_server_intermittently_moves_ever_more_rarely`.

## Throughput after a lost majority (not reproduced)

The same cluster ran 118 to 120 steps a second. After three of its five servers were killed and restarted, three times, it ran 120, 146
and 135. The original run had 1,000 machines, so this does not rule it out.
